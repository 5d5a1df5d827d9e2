# Separate machines

## Power loss (commit 7ae2d39)

Nine stores and three placement members on two-core virtual machines in three zones, and one four-core
load machine. The network's round trip was about 3 ms, through tunnels that use the machines' own cores.
60,000 regions, so 20,000 replicas per store. A power loss kills the processes without closing their
connections, and drops every write that was not synced. `deploy/machines/run.sh` started the nodes.

Each run had two loads at once: `torpor bench` at 5,500 operations/s, which reads every written row back,
and `torpor-faults record` with 24 clients on contended keys, checked afterwards. One run each.

| Fault, restarted after 4 to 5 s | Acknowledged and lost | Violations | Errors in `bench` | Worst lag |
| --- | --- | --- | --- | --- |
| One store | 0 | 0 | 0 | Within the next row's figure |
| A zone: three stores and the first placement leader | 0 | 0 | 0 | 1.68 s in `bench`, 1.36 s in the recorder |
| Every store, then every placement member a moment later | 0 | 0 | 26 of 237,000 timed out | 9.2 s, the length of the outage |

The recorder had 7,581 and 5,137 acknowledged transactions, and 53 and 43 that committed without an
acknowledgement. No node logged a warning, and none took its own disk for an old one.

## Remora's load per store

At 16,500 operations/s, which is 1,833 per store: no error, 256 µs of server CPU per operation without
the tunnels, read p50 / p99 10.7 / 45 ms, transaction 23 / 106 ms, lag p99 309 ms. One run. The single load
machine carried all the traffic through its tunnel, so the latencies are upper bounds.

A first run passed `--ranges 300000` to a cluster of 60,000 regions. Four fifths of the load then fell
on the last region, and the run says nothing about the cluster, except that it split that region.

## A feed for many load machines

Every load process followed the whole feed, so 60 of them would have cost the stores 60 feeds. One consumer for all
would need about a whole core, and could not match another process's writes. Independent benchmarks on slices of the
keys would keep every check, but flatten the skew. `--partition-feed` keeps the global distribution: a process writes only
the shipments of the slice that it follows, at that slice's share of the rate. The cost is a weaker check of reads
outside the slice.

## Rehearsals on 30 stores

Two-core stores with 20,000 replicas each, at 55,000 operations/s of the Remora mix. A store used 0.42 cores. Its
machine's tunnels used another 0.9, for 6,900 packets a second in each direction. The round trip of a refused connection
was 2.5 ms at p50 but 20 to 30 ms at p99, so a read's two round trips cannot meet 30 ms there.

The settings were changed every 12 s within a run. Each figure is the median of eight seconds, from one run.

| Three load machines | Machine CPU | Packets sent | Read p50 / p99, ms | Transaction p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Unchanged | 78% | 6,880 | 18 / 61 | 34 / 186 |
| The worker takes a batch every 2 ms | 70% | 6,220 | 20 / 67 | 35 / 188 |
| Every 4 ms | 68% | 5,330 | 21 / 63 | 37 / 237 |
| Every 6 ms | 60% | 4,580 | 23 / 58 | 39 / 240 |
| Every 4 ms, and the socket threads too | 66% | 4,710 | 23 / 64 | 39 / 257 |
| Every 4 ms, and a sync every 8 ms | 65% | 5,290 | 20 / 60 | 39 / 234 |
| Unchanged, at nice -15 | 78% | 6,650 | 20 / 68 | 35 / 198 |

| Six load machines, 32 connections per store | Machine CPU | Packets sent | Read p99 with BBR, CUBIC | Transaction p99 with BBR, CUBIC |
| --- | --- | --- | --- | --- |
| Unchanged | 77% | 7,250 | 101, 96 | 313, 309 |
| A peer link writes at most every 3 ms | 77% | 6,200 | 118, 80 | 385, 269 |
| **Every 6 ms** | 71% | 5,090 | 85, 70 | 263, 233 |
| Also a sync every 4 ms, and 4 ms to the members | 72% | 5,120 | 80, 71 | 276, 254 |
| Every 9 ms, the same, and the worker every 2 ms | 62% | 4,600 | 83, 72 | 343, 296 |

- **The interval per link was kept,** as `peer_send_interval`. Pacing the worker saves as many packets, but a read waits
  for it three times: 3 ms raised an unloaded read from 4.5 to 10 ms, although on another mix. It is off by default,
  because no signal that a store has tells expensive packets from cheap ones.
- CUBIC was slightly better than the machines' BBR, but ran second each time. It is a host setting, and was left alone.
- With 8,000 reads a second on one store, a client that holds a small batch for up to 6 ms had a read p99 of 84 and
  109 ms, against 106 and 126 ms. It was not kept: the gain was near the noise. The run with 300 stores suggests another try.
- Three more changes came from arithmetic, and none was measured by itself. A member has up to four peer threads: its one
  used 30% of a core for ten stores. A coordinator's miss loads a few routes instead of 256. The refresh of the
  topology slows with the node count, since its reply would have added 6 KB/s to each idle store of 1,000.
- The benchmark retried conflicts without a backoff, unlike the client.

| Fault at full load | Worst lag |
| --- | --- |
| A store cut off, or a power loss | 1.2 and 1.3 s |
| The timestamp leader stopped | 0.6 s |
| A zone stopped | 2.6 s, and 2.2 s at its return |
| A zone stopped just as another zone's store restarted | 7.7 s, and 6.8 s at its return |

Mistakes in the rehearsals:

- A search for the leader's gauge matched its help text, and stopped all three members for 8 s. Nothing was lost.
- Two `stale_read` violations named range 200000, which had never been preloaded. A split had raised the region count,
  and with it the default of `--ranges`.
- A preload with 9,216 commits in flight on 30 one-core stores failed. They gathered at the slowest store, which
  received 14,000 retries a second and gave its own process 16% of the core. **This was the failure of the large run, and I
  took it for a wrong setting.**
- The skew of the mix grows with the rate, so a tenth of the cluster has far less load on its hottest store.
  I tested a hot key, but not a hot range of accounts. 30 stores also have a tenth of the connections, and of the size reports.

## Plan of the run with 300 stores

Three members of 8 cores, 300 stores of 2, 60 load machines of 4 and one of 4 for the recorder: 868 cores, or 14.5
core-hours a minute. The limit is 23 minutes, 335 core-hours. Every node gets `--memory 4GiB --peer-send-interval 6ms`,
and every `bench` gets `--partition-feed --ranges 2000000 --seed 500 --preload 200GB`.

| Minutes | Step, through `deploy/machines/run.sh` |
| --- | --- |
| 5 | Start the machines |
| 1 | `sample`, `start`, `init --regions 2000000` |
| 5 | `bench --threads 1 --timeout 60s --idle 20s --rate 137500 --duration 25s`: the preload, and a quarter of the load |
| 3 | `bench --reuse-preload --threads 2 --rate 550000 --warm-up 20s --duration 60s` |
| 5 | The same for 190 s beside `torpor-faults record`, with the five faults about 25 s apart and the zone last |
| 2 | Kill and remove one store, and time its repair. Run `torpor backup` for 20 s |

Fetch the samples, the ends of the nodes' logs, the reports and the recorder's verdict after each step.

## The run with 300 stores

It took 26 minutes and 374 core-hours. [journal/large-clusters.md](large-clusters.md) has the figures.

1. The preload took 250 s instead of 100. Its size reports flooded the placement service: one leader saw 12.5 million
   reports for 316,000 updates. The stale sizes started 41,000 moves, and the scheduler's passes took a core under the
   member's lock. Stores were without timestamps 5,380 times, and that member resigned 11 times. A quarter of the load had a p99
   of seconds, and the next run failed in its own preload. The service was stable after `--balancing off`, but it had
   last changed its leader two minutes before, so that does not show which part was the cause.
2. The full load collapsed within 4 s. Retries multiplied the requests at the busiest stores about 20 times.
3. Half of the load was served, but the hottest range of accounts held the resolved timestamp from the twelfth second on.
4. The full load with less skew collapsed too, more slowly. So the average store is at its limit, not only the hottest.
5. Half of the load with less skew was stable, and took the five faults. The zone's loss ended as attempt 2 did.

No fix could be confirmed at this size, because the rest of the budget was needed for the next run.

## Plan of the run with 930 stores

Starting 1,000 machines takes about 11 minutes and 190 core-hours, and 320 remain. So: three members of 8 cores, 930
stores of one and 30 load machines of 3, which is 963 machines and 17.4 core-hours a minute, for at most 18 minutes.
Every node gets `--memory 2GiB --peer-send-interval 6ms`. A run on 30 stores with the same 30 consumers comes first.

| Minutes | Step |
| --- | --- |
| 12 | Start the machines and copy the binary |
| 1 | `sample`, `start`, `init --regions 6200000` |
| 3 | One `bench --workload sparse.toml --preload 1MB --idle 40s --rate 150000 --duration 45s`. Stop a store 22 s into the load |
| 1 | Fetch the members, the load machines and 90 stores. The other stores summarize their own samples |

One-key operations are chosen because there is one attempt, and the Remora mix overloaded its hottest stores on two cores.

## The run with 930 stores

It took 18 minutes and 318 core-hours, of which starting the machines and copying the binary took 223.

- `torpor init` for 6,200,000 regions had logged 75 MB of keys when my limit of 70 s ended it. Each member was receiving 18,000 packets
  a second from the waiting stores, and both of its client threads were busy. I had not tried this size locally, on a machine
  that was already overloaded. Running `init` before starting the stores is not possible, so the stores should poll less
  often. The remaining four minutes allowed 1,860,000 regions, 20 s of idling and 22 s of load.
- There was no time to fetch 930 machines. Each store printed a summary, of which only the last 24 characters arrived.
  That cut off the idle CPU time and the bytes sent.
- A first run for comparison failed in its preload (above), and a second one on a workload with 200 million rows.

All runs together took 756 core-hours, 64 of them for rehearsals.
