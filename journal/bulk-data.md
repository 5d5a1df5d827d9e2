# Bulk data: import, export, backup and restore

The goal is 100 MB/s in 256-byte rows (390,000 rows/s), in memory that does not depend on the size. Unless stated, a figure here
is one run of `torpor bench scenario bulk` at 1 GB, on 32 cores with a load average of 38 to 126 from other work.
Differences below a factor of two may be noise.

## Everything runs in the client, on ordinary requests

Imported and deleted rows must appear in the feed, so they have to be transactions. A restore could ingest files into
the engine instead, but would then need its own replication, recovery and interaction with splits. It uses the
import's writer. Ingestion was not built, so its gain is unmeasured; the stores spend about 60 CPU-seconds on a
restored GB, and the client 6.

## Parallel writes that keep each key's order

Rows are collected in windows of 32 MiB, sorted, and cut at region boundaries. A batch waits for the batches in flight
whose key interval it overlaps. So a repeated key ends with its last value, with no set of keys in memory.

| Version | Import in key order | Stores' CPU |
| --- | --- | --- |
| One writer, before regions split by size | 68 MB/s | 53 s |
| One writer, with splits by size | 22 MB/s | 104 s |
| Six lanes, and a split before each window | 55 and 69 MB/s; 77 at 2 GB | 90 and 94 s |

The wrong guess was that automatic splits would spread a sorted import. They split behind it: every write still goes
to the last region, which one thread applies, and which is also measured, split and handed to another leader again
and again. In a 410 MB import there were 14 splits, 24 measurements and 9 leader transfers.

Now windows with disjoint key ranges run in separate lanes, and each starts its own region. The two changes were
measured only together. A repeated `Split` makes a boundary permanent, so the loader polls with `Locate` instead, and
the regions can merge after their data is deleted.

## The third replica falls behind

Import ran at anything from 21 to 159 MB/s on the shared machine. The stores' counters showed one cause that was not the machine's
load. A commit waits for two replicas, so the third falls behind, and needs a snapshot once its leader suspects it or hands over.
If that snapshot skips a split, the child needs one too. A sorted import splits its last region several times a second, so that
store never rejoins: in the worst run it applied 4 of 56 splits, and pulled all the data as snapshots.

| Import of 1.5 GB, load average 29 to 68 | Seconds | Snapshot data |
| --- | --- | --- |
| No pacing | 22.3, 14.2 | 470 MB, 168 MB |
| Each batch waits for a fresh read at every replica, for 3 s at most | 26.1, 16.1 | 1,618 MB, 31 MB |

The first version's timeout was too short: it gave up on a store at the moment when that needed the pause. It now waits 10 s for a
store that answers a probe. That version was not compared by itself, so **a gain in speed is not shown**. It stays because regions
otherwise have two copies during an import.

Holding back a return of leadership while any follower lags (commit 23818dd, removed by the next) would avoid the snapshot after a
hand-over. Two scripted tests showed its cost: a follower that is stuck then blocks every change of the preferred leader. Keeping more
than one round of entries at followers was not tried.

## Fresh memory

Half of the stores' samples in the first GB were the kernel clearing pages. On this virtual machine the first touch of a huge page
runs at 240 MB/s, a second touch at 8,300 MB/s, and small pages at 1,300 MB/s. An import also filled the row cache, 1.6 GB in each
store, with rows that nobody had read. A write of 128 keys or more now only updates rows that are cached. Clearing pages fell from
over half of the samples to a fifth or less, and `record_write` left the profile, in runs at different machine loads.

That rule also kept the benchmark's preload out of the cache, and the simple mix then cost 38 µs per operation instead of 31. On that
suspicion a bulk write now takes free space in the cache, and evicts nothing. Three alternating runs on a quiet machine
gave 48.7, 45.7 and 46.4 µs at 2dfee09, and 36.1, 36.3 and 34.8 µs at bd2c0ed. Other commits lie between the two, and the machine is
not the one that measured 31 and 38. The figures below were measured before this change.

## At 10 GB

On a quiet machine, in one run: import 91 MB/s, export 341, backup 346, restore 105. Import and restore use the same writer, and 85
and 81 CPU-seconds of the stores for each GB, so the 32 cores are a quarter busy. The limit was not isolated. The candidates are the
one thread of each store that flushes (a third of its samples, with RocksDB's half), the one disk under three logs and three
engines, and the size measurement of each new region (14%). An import makes a region of each 25 MB window, and a restore of each
chunk of up to 50 MB.

## `--if-absent` and repeated keys

A plain condition of absence would keep a key's *first* value if its rows are in different windows. Each transaction
has its own commit timestamp, so the import remembers its own, and overwrites exactly those versions. A read set over
the batch's range would be cheaper to validate, but any concurrent write between its keys would make it conflict.

## Reading a snapshot

Six tasks each read a *segment* of up to 48 MiB, and the results are consumed in key order. So an export is sorted, and
a backup's progress is one key. The number of regions in a segment follows the sizes just seen.

One region is read serially: with all data in a single region, export ran at 73 MB/s and backup at 47. With regions of
the split size they reached 138 to 222 and 161 to 312 MB/s. Over 30,000 nearly empty regions, `scan` took 1.1 and
1.3 s and `export` 0.54 and 0.58 s, so the router's scan was left unchanged.

`delete --prefix` scans serially and reads values that it does not need: 24 to 46 MB/s, or about 100,000 to 180,000
keys/s. It has no speed goal.

## Holding history

A named feed holds back collection, but one left by a killed export would do so for ever. With `max_hold` it is a
lease: the running command replaces its feed every minute, with a `max_hold` of the snapshot's age plus one hour.
Holding history between backups is opt-in, because a single backup would otherwise grow the stores' disks unasked.

## Input

`csv_core` accepts any input. In `a,"1⏎b,"2"` a missing quote silently joins two rows, and an unclosed quote takes the
rest of the file into memory. So the reader compares each record with its source text, and bounds its length.

Rewriting sample files as spreadsheets and editors save them found no silent misread in CSV, JSON Lines, `txn` input
or workload files. It found two in `--split-keys` files: CR line ends gave one long key, and trailing spaces became
part of a key. Both are fixed.

A second pass found a JSON Lines file with CR line ends refused as "trailing characters", which now names the cause. `--retain 7`
meant seven seconds, so a retention now needs a unit.

## Resuming on what is really there

A restore that was interrupted, partly deleted with `delete --prefix` and run again reported success with 27% of the rows
missing: it trusted its chunk count. An incremental backup likewise trusted its manifest, and extended a base without
one chunk. The backup now verifies every file first. Comparing sizes alone would be cheaper, but misses a flipped bit.

| Option for the restore | Result |
| --- | --- |
| Always start over | Loses resumption, overwrites other writers' rows, and leaves their extra keys |
| Compare the cluster with the backup at the end | Needs a merge of all incremental chunks, whose memory grows with their number |
| Compare a row count or a digest | An increment has no old values, so neither can be computed from the backup |
| Follow the feed, skipping the restore's own origin | Chosen. It also sees writes during a run, and the stores filter it |

The feed needs history, so a restore holds it for 30 days. A writer that passes `--origin restore` is not seen.

## Recognizing a restore's own writes

A restore's feed skipped the origin `restore`. So it missed a `delete --origin restore`, and a delayed transaction of an earlier
run, which can put a snapshot's value over an increment's. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Refuse that origin from users | It breaks programs, and does not tell two runs apart |
| A random origin for each run | `--skip-origin restore` would stop working |
| Read the whole feed, and compare transaction IDs | Every restored byte returns to the command |
| A random prefix for each run's transaction IDs, which the stores skip | Chosen. No visible property changes |

A write of an earlier run must be no error, since a killed run leaves some in flight. The first version repeated the incremental
layers after one. That could not stop a suspended run that continued after another had completed: it overwrote the application's
rows. A condition on the marker would make every batch a transaction across regions. Instead each batch has its own range as its
read set, at a timestamp at which its run held the marker. A late batch then conflicts, and the repetition was removed.
A restore of 410 MB on 8 cores took 6.03, 6.07 and 6.02 s without the read sets, and 6.07, 5.89 and 6.35 s with them.
