# The consumers of many shards stalled between distant zones

## Found

By a model's independent test of the placement service. With no load and no fault, 64 consumers at a round trip of 40 or 100 ms stopped
for good. With 128 unnamed feeds, a change of the placement leader gave up to 8 s of lag.

## Cause

All requests about feeds shared one queue of each member, with 4 in flight, and expired after 1 s. That serves 4 requests in each round trip,
and each consumer sends 2 reports and up to 5 acknowledgements a second. A consumer without a confirmed report pauses after 5 s. After a
failover, every feed's history check waited in the same queue, and the leader accepted only 64 of them.

Raised bounds had a smaller form of it, found by arithmetic: a batch closes after 100 ms, and two slots served about 8 a second.

## Fix

Reports, acknowledgements and history checks each have a queue with 1,024 requests and 1 MiB in flight. The requests of starting consumers have 256,
since their results are large, and operators' requests keep their 4. Beyond the first 4, the requests wait up to 25 ms and leave together, so they
share a frame, a step of the leader and a sync. The leader queues 2,048, which is half of the entries at which it stops renewing the timestamp bound.

A merged request with a list of results was rejected: it needs a new encoding, so it would not help before finalization. A leader of 0.3.0 still
drops what exceeds its 64, and the members send that again after 250 ms.

## Measured

One run each unless stated, on 9 cores shared with builds (load averages of 70 to 170), at a round trip of 100 ms.

| Case | Proxy | Worst lag |
| --- | --- | --- |
| 64 shards | One thread | 0.7 s |
| 256 shards | A process for each port | 0.9 s |
| 256 shards, and the placement leader is paused | A process for each port | 1.8 s |
| 128 unnamed feeds, and the leader is paused | A process for each port | 1.6 s, and 26 expired requests. 0.3.0: 2.7 s, and 9,578 |
| The same | One thread | 2.2 s at the lowest load, 3.7 s and 18.4 s, and three runs lost their leader before the pause. 0.3.0: 13.7 s, and one such run |
| 256 shards | One thread | 186 consumers timed out at their start |

The proxy with one Python thread carries every link, the consumers' polls too, beside a reader thread for each consumer. In a failing run, that thread
was runnable all the time, and got 37% of a core. The last two rows pass with no other change than a faster proxy.

## The script still failed at 0.4.0

It failed two of three runs, and once three consumers exited. The cause is that proxy. Five runs of 0.4.0 on a shared machine also timed an HTTP request through the proxy, which should take 100 ms:

| Cores | Proxy | Slowest HTTP request | Its thread ran, and waited for a core | Worst lag | Exits |
| --- | --- | --- | --- | --- | --- |
| 6 | One thread | 0.13 s and 0.16 s | 12 s and 10 s; 14 s and 12 s | 0.7 s | 0 |
| 2, with four busy loops | One thread | 1.7 s and 8.0 s | 10 s and 35 s; 9 s and 32 s | 3.6 s and 43 s | 0 and 33 |
| The same | A process for each port | 0.14 s | | 0.7 s | 0 |

The nodes used under half a core in every run. The one exit that the script printed was a timeout of a request to a member. The script now uses the processes.

## Tests

`many_consumers` in the placement crate's `service` tests, and `stress/many_shards_stall_between_distant_zones`.
