# The rehearsal on 30 stores

Hot spots and client connections shrink with a cluster, which hides the failures of a large one. The rehearsal keeps both: 3 members
of 4 cores, 30 stores of 2 and 12 load machines of 4, with the commands of [the manual](../docs/benchmark.md#separate-machines).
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

**Question for 21 stores:** beside 0.2.0 in one cluster, does a store now stay under 4,500 packets a second and 55% CPU, at half the median latencies?

**Question after two failed runs:** is the later build worse, or were the machines? The builds alternate in one cluster.
