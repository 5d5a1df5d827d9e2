# Reads of data that exceeds the memory

## Gets

A table file had one filter and one index, and a cache miss read them whole: 330 to 530 KB for one row. Both now have partitions
of 4 KiB, and only their top level was pinned, until [long keys](bugs/long-keys-exceed-store-memory.md) ended that.

`cargo run --release -p torpor-rocksdb --example cold_gets` uses the engine's share of `--memory 256MB`, and evicts the files
from the page cache before each round of 20,000 uniform gets. These are the bytes per get of the second and third rounds.

| Table files | Blocks of 4 KiB: requested; from the disk | Blocks of 8 KiB, as now |
| --- | --- | --- |
| 0.48 GB | 2,090, 2,080; 5,671, 5,652 | 4,678, 4,655; 7,159, 7,115 |
| 4.8 GB | 7,047, 6,998; 8,910, 8,885 | 9,279, 9,228; 10,798, 10,795 |

On three stores with 3 million rows, restarted with `--memory 32MB`, a get fell from 332 to 6.9 KB, with blocks of 4 KiB.
Partitions cost CPU time, which [other changes](state-engine.md#tuning-after-partitioned-filters) have regained.

The cost still rises from the size at which all filters fit. It is bounded by one filter partition for each level, one index
partition and one block.

**A wrong guess.** The first version kept level 0 pinned, as before. The old code then read only 2.5 KB per get at 4.9 GB, and the
new code did not finish 20,000 gets in minutes. A load in key order moves files down without rewriting them, and their readers
stay pinned. So the old code held every filter in memory, outside its budget, until a restart. Nothing is pinned by level now,
and the example restarts the engine.

Opening a file reads all its partitions, so the fixed limit of 4,096 open files is gone.

## Scans over deleted rows

After `delete --prefix` of 7 million rows, a scan with limit 1 took 7.6 s.

| Option | Verdict |
| --- | --- |
| Range tombstones, as in CockroachDB | The feed promises an event for each key, and a queue's single deletions would gain nothing |
| A count of live rows for each region | Applying an entry does not read the old value. It also fails for a region with one live row |
| Remember what a scan has stepped over | The first scan stays slow, and every write must check the remembered ranges |
| Find the runs of deleted rows after each flush | Chosen. A flush cuts a range before it stores a put there, so writes pay nothing |

One deletion in 64 is a seed, from which the flush thread reads in both directions up to a live row. Scattered deletions so cost
two seeks for 64. The ranges are only in memory, since a wrong one would hide a row, and a start rebuilds them from the index of
deletions. A replayed put in the buffer can be older than a skipped deletion, so such a row is looked up.

The same scan now takes less than 0.05 s, in one run.

A scan still visits the deletions in the write buffer, runs below 128 rows, and a range whose newest deletion is after its timestamp.
