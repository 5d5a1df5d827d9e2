# Balancing among disks of different sizes

**Problem.** The scheduler knew only whether a disk was full. A store of 120 MB that joined a zone with 360 MB of data was
filled to its limit, and 22 of 60 regions then refused writes. A full store with an equal share also stayed full.

A store now reports what it uses and what it can still add. Their sum, its capacity, excludes other programs' files.

| Option | Result |
| --- | --- |
| Shares in proportion to capacity | Not built. A disk of twice the size would get twice the requests and replicas, even in an empty cluster. The small store above would get none |
| Equal shares, and a threshold at which a store sheds | Not built. The small store would sit at the threshold, with no room for growth or for a repair |
| Capacity as the directory's bytes plus the free bytes | Rejected on paper. The directory counts a move at once, the disk only after a flush, and a deletion later still. A receiver would overshoot by its write buffer |
| **Equal shares, each capped at a fill level** | Chosen. The level is half, or the zone's own used fraction if that is higher |

The shares come from the disks' own bytes, and become weights for the directory's counts and sizes. So no ratio between
logical and physical bytes is needed. A log or garbage does not follow the replicas, though. So a store receives no balancing
move beyond half of the way from the level to its capacity, and has a weight of 0 beyond three quarters.

A repair stops at 95%: a full target would stop the writes of all its regions, to add a third copy to a few.

With real processes, the case above ends with 0 of 60 regions refusing. The mock stores' tests cover a small store, a zone that
is 69% full, a disk that another program fills at 100 MB/s, and a drain. Compaction's temporary space was not tested.
