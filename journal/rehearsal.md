# The rehearsal on 30 stores

Hot spots and client connections shrink with a cluster, which hides the failures of a large one. The rehearsal keeps both: 3 members
of 4 cores, 30 stores of 2 and 12 load machines of 4, with the commands of [deploy/machines](../deploy/machines).
The load machines are in no zone's partition. Version 0.2.0 served 99.2%, with a lag of 2.0 s while a zone was cut off.

**Question for separate machines:** with the event loop, homes and cached route pages, do 360 cold clients get 99.5% of their
operations served, with a lag of at most 1.5 s, while a store is paused, the timestamp leader is killed, and a zone is cut off and
returns? One machine cannot answer it: packets cost a tenth there, and the stores do not saturate one by one.

## The first run (commit 8052d491)

Yes, narrowly. The load ran for 170 s. A store was paused at 60 s for 12 s, the leader was killed at 86 s for 10 s, and a zone was
cut off at 110 s for 25 s. The clients reached their full rate in their second second.

- All but 93 of the 37,522 errors were refusals at contended keys: 140 a second without a fault, and 400 with the zone cut off.
- While the zone was cut off, each load machine dialed 1,200 times a second, and sent 13,400 packets a second instead of 8,700.
- The three stores with the hottest key sent 9,000 to 11,000 packets a second, twice the median.
- Gathering the hot regions took 70 s, in which the read p99 was two to three times as high as afterwards.

**Question for the next runs:** what do the fixes of these findings gain, and does the final build still pass?

## All four runs

It does not. Each run had a new cluster, and none had a violation. The second and the last build also had changes that were merged soon after.

| Build | Round trip p50, p99, ms | Served | Read p50, p99, ms | Transaction p50, p99 | Lag, s: store paused | Leader killed | Zone cut off |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8052d491 | 2.7, 21 | 99.60% | 35, 338 | 54, 1,630 | 0.8 | 0.4 | 0.9 |
| 1e052d7e | 2.9, 29 | 99.64% | 38, 254 | 50, 1,516 | 0.8 | 0.4 | 1.1 |
| 0ab5dc0a | 3.4, 46 | **94.8%** | 70, 2,146 | 74, 3,391 | 0.8 | 1.4 | **19.9** |
| bf7d71ca | 2.8, 97 | **96.9%** | 60, 3,572 | 68, 4,030 | 1.0 | 0.9 | **6.8** |

In the second run, a load machine dialed 230 times a second while the zone was cut off, and sent 9,200 packets.

**Question after the two failed runs:** is the later build worse, or were the machines? The builds alternated in one more cluster, with a
round trip of 3.3 to 4.1 ms, and 40 to 96 ms at p99. These runs had 66 s of load and only the zone's fault, for 19 s.

| Build, in order | Served | Worst lag, s | Read p50 before the fault, ms |
| --- | --- | --- | --- |
| 1e052d7e | 97.6% | 2.8 | 68 |
| bf7d71ca | 86.5% | 13.1 | 117 |
| 38d4b547 | 90.3% | 13.6 | 87 |
| 1e052d7e | 95.5% | 6.8 | 80 |
| bf7d71ca | 98.8% | 1.5 | 89 |

The build that had passed fails there too, and the last build has both the best and the worst result. So the machines explain the failures, and these
runs neither show nor exclude a regression. **The two passes had no margin.**

### How it collapses

The stores of the hottest region are at 70 to 90% CPU without a fault. In the third run, its two survivors then received 19,000 and 30,000 requests a second, for
about 17,000 that were offered, and served about 200. They refused the rest as unavailable or overloaded, and one forwarded or received 12,600
peer frames a second. A refusal costs as many packets as an answer. By the code, a client sheds only first tries, and only after `overloaded`. A read that
is refused as unavailable goes to every replica, and then through a proxy to the one that is cut off.

Not built, in the order of their expected gain:

1. Shed and budget the tries for each region in the client, whatever the refusal.
2. Let a store give up its other hot regions while its machine is saturated. The scheduler's costs are estimates, and ignore that one machine
   needed three times the CPU time of another for the same load.
3. Give a region more replicas for reads. One key's 14,000 reads a second otherwise fall on two machines.

## 21 stores beside 0.2.0

**Question:** does a store now stay under 4,500 packets a second and 55% CPU, at half the median latencies of 0.2.0?

No. The Remora mix ran at 38,500/s in one cluster. Each row is one run of 18 s after a warm-up, in their order, with the median store's figures.
The longer tick is a working copy of the change that became 60cd87cc.

| Build | Round trip p50, p99, ms | Packets/s | CPU, % | Read p50, p99, ms | Transaction p50, p99 | Busiest member's packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| Longer tick | 4.1, 81 | 5,390 | 63 | 25, 416 | 82, 1,221 | 4,980 |
| 0.2.0 | 3.4, 67 | 5,730 | 65 | 41, 385 | 97, 1,004 | 7,500 |
| 38d4b547 | 3.2, 29 | 5,150 | 64 | 20, 168 | 50, 293 | 5,080 |
| Longer tick | 3.4, 43 | 5,480 | 64 | 21, 167 | 60, 373 | 6,800 |

A store wrote 2,000 times a second to clients and 1,700 times to stores, with a tick of 2.3 or of 3.2 ms. About 1,000 further packets were bare acknowledgements.

## Before the run with 300 stores

Fix the collapse first, and require the rehearsal to pass in three clusters. The [run with 75 stores](placement-relays.md#75-stores-commit-1e052d7e-with-the-changes-above)
had milder hot spots than 300 will have. A load machine sent 11,000 packets a second for 5,700 operations, so 550,000 need about 90 of them.

## With the collapse fixed

**Question for separate machines:** with [relief for saturated machines](saturated-machines.md) and the client's budget of tries, does the whole rehearsal serve 99% with
a lag under 3 s, and does a history pass its check through a power loss? That is the condition for the run with 300 stores.

Not yet (commit 2f8f1702). Nothing collapsed, but it served 98.97%, and the lag reached 4.5 s at the start and 5.5 s at the zone's loss. The round trip was 3.9 to 4.7 ms, and 30 to 200 ms at p99.

| Finding | Change |
| --- | --- |
| Two machines were 85% busy with almost no requests. They had been found slow, and led nothing. With the zone cut off, no store counted as slow, so each won over 7,000 elections, at 1,400 a second. The others won their 3,300 in one second | A slow store ranks last while a zone is missing |
| The hottest regions began on those machines, and relief waited 13 s | It no longer waits for a region to have been hot for 8 s |
| A new placement leader knew no shed loads, and could refill those machines | No planner moves load to a busy machine |
| The clients spaced their requests to stores that only waited for locks, which lengthened the turns at contended keys | They space them only above 150 ms of delay, and never within a transaction |
| The history failed its check: a key had outlasted its deadline | The check gave a deadline to a *delete* in a commit with a TTL, which only a long history can show. That history had not been kept, but each of the next three had two or three such deletes, and no overdue put. `run.sh` now keeps one that fails |

**Question for the next run:** does the rehearsal pass with these changes?

No (commit 0576e892 with d2b264c1). The lag stayed under 2.0 s, and the history passed, but it served 98.80%. Hosts stole up to 55% of a store's CPU time, and the round trip was 3.4 to 5.9 ms, and 64 to 123 ms at p99.
Nearly all failures were at contended keys, half of them on one store. It had been the least busy, received the hottest accounts and nine other regions within 20 s, and was then 91% busy.
A cooldown kept those regions there for a minute. Now a saturated store passes a region on after 7 s, the prediction uses the square root instead of the 0.4th power, and
no move to a home starts toward a busy machine.

**Question for the next run:** does that bring the rehearsal over 99%?

Yes (commit 2bb1dbde): **99.67% were served, the worst lag was 1.1 s**, and the history passed its check through a power loss. Read p50 and p99 were 38 and 289 ms, and those of
transactions 48 and 1,794 ms. But these machines were faster too, with a round trip of 1.9 to 2.2 ms, and 13 to 24 ms at p99. So the run does not show what the last change gains by itself.
