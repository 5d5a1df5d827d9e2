# Routing around slow nodes

**Problem.** On 30 separate stores, 100 ms of delay at the timestamp leader raised the read p99 from 0.1 to 5.9 s, and 200 ms at
one store raised the transaction p99 to 8.8 s. Every rule was a timeout that such a node meets: 200 ms for a leader's
heartbeats, 150 ms for a store's member, and 250 ms or more for a client. Nothing below was measured on separate machines.

## Placement members

Members use the stores' rule: a link or disk is slow if nothing took under 90 ms for 2 s. A busy queue drains sooner than that.
Leadership moves only if the link between the other two is under 45 ms, so that equal links near the threshold cause no transfer.

Simulated time, with exponential jitter that gives round trips a p99 of 80 ms:

| Fault of the leader | Result |
| --- | --- |
| It sends 100, 150 or 200 ms late (20 seeds each) | Another leader within 2.34, 2.64 and 1.02 s, and no further election in 60 s |
| Its syncs take that long | 2.41, 2.45 and 0.64 s |
| All three send 0 to 150 ms late, or sync in 150 ms | No election in 10 minutes |
| Paused (200 seeds) | A timestamp at a follower after 399 ms at the median, 467 ms at p95, 538 ms at most |
| Cut off | 401, 470 and 512 ms |
| Killed, with the refusal after 60 ms | 178, 245 and 283 ms |

A failover takes five round trips after the timeout, which went from 350 to 300 ms. 250 ms was not tried: it would leave 200 ms
for a pause of the leader. In the cluster simulator, the longest wait at any store is 290 ms, and 21 ms after a kill.

- **The first transfer kept serving**, like the hand-over at a stop, and one seed of 20 still had the slow leader after 3 s. By the code,
  a later entry can reach the third member before the successor's vote request, and under load it always does. Now the leader resigns
  with the transfer and abstains, and a member that refuses a shorter log campaigns at once. The test appends during the transfer.
- **The resignation for late acknowledgements was absolute**, so no leader was stable with every round trip above 200 ms. It now
  needs a faster third link too.
- Followers exchange a message every 100 ms instead of 500 ms, for that link's round trip. The idle service sends 132 messages/s, from 116.

## Clients

Latency alone cannot tell a slow store from a busy one, and moving load off a busy one spreads an overload. A ping waits for no worker, so
only late pings count. A router has no background task, so a ping accompanies a request and is dropped with it.

The first version missed a store with 200 ms of delay. Its reads take 400 ms and time out, so there was no slow reply to count, and one
read a second kept paying 250 ms as a probe. Timeouts now count as slow replies.

**The reads of 1.1 s after a freeze were not the router's**, although its timeouts were the suspect. A follower had sent its request for a
read index to the frozen leader. Once a new leader answered, the read got the long timeout for a live leader, and was never sent again.
In the first phase of the scripted freeze, the last request ended 975 ms after the election without the resend, and 11 ms with it.

One write could also take several probes of a frozen leader in a row, and end 838 ms after the election. It now polls a follower meanwhile.

Three stores, 20,000 regions, 10,000 operations/s, one store frozen for 4 s. The cluster and the load shared five cores of a machine with a
load average of 25 to 30, and the p99 of a normal second varied from 6 to 64 ms. The runs alternated. The new build also has the
list elections and other changes to stores.

| | Failed | Longest read, ms | Longest transaction, ms | Read p99 in the second of the return, ms |
| --- | --- | --- | --- | --- |
| Before | 0, 0 | 1,360, 1,155 | 1,114, 1,499 | 133, 98 |
| After | 0, 0, 0 | 885, 700, 709 | 733, 514, 569 | 110, 162, 102 |

**So the ramp showed no gain here, and the p99 still more than doubles for one second.** In the mock, a resumed store that refuses reads gets
under 1% of them. Two causes are untested: the resumed process works through its backlog on the shared cores, and leaders choose it to
confirm their own reads as soon as it acknowledges a round.

At 30,000 operations/s these cores are saturated without a fault. 1,801 requests failed as `overloaded` before, and 10,366 after, in one
run each at load averages of 21 and 31. Most failed 1 to 2 s after the return. The difference was not investigated.

Of seeds 0 to 999, those with a stall above 1.5 s were 54 before these changes, and 85, 74 and 64 in three variants of them, the last of
which was kept. It is unknown how much of that is noise. The variant that loaded one range at a time failed seed 305, in which
a majority waits for a snapshot.

## `ok-to-stop`

It trusted the store's own report. A restart within 2.5 s did not reset the store's healthy time, the report's slowest replica
comes from a sample, and a replica that does not exist yet reports nothing. Reports now carry the incarnation, and each store names the
neighbors on which its leaders have a lagging voter. Without the second part, the script gets an approval after an outage of 100 ms.
An awake voter lags only if it is unreachable, or has made no progress for 300 ms: under load, some voter is always behind.

## Feeds

A feed loaded the routes of one range in each request, four at a time. One request for the span of many ranges was rejected, since sparse
ranges would load every region between them. A request now names up to 256 ranges.

| Start with 10,000 ranges, 20,000 regions | Before | After |
| --- | --- | --- |
| Mock, 20 ms for each call | 89.7 s | 0.40 s |
| A `Feed` call, six stores at 5,500 operations/s on the busy machine | 3.95, 4.69, 5.55 s | 0.29, 0.36, 0.29 s |

**The lag of 4.2 s at a reconnected store was not reproduced.** The lag counts from the end of the fault:

| Attempt | One range in each load | Batched |
| --- | --- | --- |
| Mock: partitions of 0.5 to 8 s that lose the loads in progress | 0.95 s | 0.95 s |
| Simulator: the feed's store is cut off or paused for 2 to 12 s, during splits and moves | 1.17 s (4 seeds) | 1.14 s (16 seeds) |
| Real processes: it is frozen for 2, 4 and 7 s, during 20 splits and moves a second | 0.68 s | 0.60 s |

A real partition was not tried. A store's polls and route loads share the bulk connection with snapshots, which would matter on a slow link.
