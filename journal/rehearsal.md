# The rehearsal on 30 stores

Hot spots and client connections shrink with a cluster, which hides the failures of a large one. The rehearsal keeps both: 3 members
of 4 cores, 30 stores of 2 and 12 load machines of 4, with the commands of [the manual](../docs/benchmark.md#separate-machines).
The load machines are in no zone's partition. Version 0.2.0 served 99.2%, with a lag of 2.0 s while a zone was cut off.

**Question for separate machines:** with the event loop, homes and cached route pages, do 360 cold clients get 99.5% of their
operations served, with a lag of at most 1.5 s, while a store is paused, the timestamp leader is killed, and a zone is cut off and
returns? One machine cannot answer it: packets cost a tenth there, and the stores do not saturate one by one.

**Question for one machine of 32 free cores:** do 300 stores start, fail over and restart, and do 10 million idle regions on 30
stores serve from their start? An idle store takes 0.02 cores, so 300 do not fit on the four cores that were free.
