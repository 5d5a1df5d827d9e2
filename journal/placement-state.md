# Placement state: directory, copysets, decision table and checkpoints

**Problem.** One thread issues timestamps and also holds 6 million regions and 5 million decision
records. Creating regions, a checkpoint or a snapshot must not stall it. The figures come from the
`measure_scale` example on an overloaded 32-core machine. Options without numbers were not built.

## Directory

A map with one record per region needs 6 million inserts at creation, so creation would have to be a
resumable job on every member. Instead the staged key pages are the boundaries, and a cycle of copysets gives
the stores: 44 bytes per region, and creation takes 2 to 3 ms on the leader. The initial regions never
change, which also lets a store fetch them late. Splits, merges and moves can go into a second map of changed
ranges that is searched first, paged and copied on write like the decision table, and can adjust the
region count of each copyset. [changing-directory.md](changing-directory.md) describes what was built instead.

## Copysets

Seven layers with the zone offsets (0, l, 2l mod 7) give exactly 14 neighbors with equal zones, and at most 18
with zones of 333, 334 and 333. Eight layers have no such offsets. Uneven zones took three tries. The test
allows a store to deviate from its zone's mean by 5% plus 2 replicas:

| Rounding of a position in a smaller zone | Result |
| --- | --- |
| A different fraction every 7 passes | Zones of 10, 7 and 13, 100 regions: 15 replicas against a mean of 10 |
| The less loaded of the two nearest stores | Zones of 333, 334 and 333, 20,000 regions: 68 against 60 |
| The extra replicas go round robin, corrected for the layer's offset | Passes for 3 to 1,000 stores and 10 to 300,000 regions |

## Decision table and images

Sorted pages behind `Arc` make an image one pointer per page, and chunks are encoded one per sync on the
member's own thread. That needs no background task, and the simulator runs the same code. A commit and its
finalization cost 0.6 to 0.7 µs per member, test driver included, and 87 bytes of log, checkpoints included: 43 MB/s at
500,000/s, about twice the design's estimate.

Starting a checkpoint takes under 0.5 ms with 6 million regions, and 5 to 8 ms with 5 million decision records.
The longest step under that load is 8 ms on two members and 16 ms on the third, in the apply of an entry. The cause
of the 16 ms is unknown. A wrong guess was that the page count explains it: pages of 1,024 records instead of
256 gave 10 to 17 ms, and 33.5 s against 29.8 s for the run.
