# The engine's bytes and CPU time per operation

## Problem

The engine took 25 of the 75 µs of an operation of the Remora mix, on all three stores together. A prototype without
failure handling took 9, and the aim was 11. Two attempts to [tune it](state-engine.md) had gained nothing. A model of a
400 GB store wrote 15.9 table bytes per user byte, where the aim was 6.

**The bytes meet their aim for the first 60 hours of the model. The CPU time misses it.** The last section says why.

## Method

- `cargo run --release -p torpor-rocksdb --example remora_mix` makes the calls of one store of three, with the benchmark's
  keys, 3 million hot and 8 million cold rows. It omits the hand-off of a miss to another thread.
- `--example scaled_store` runs 36 hours of a 400 GB store, with every size divided by 256.
- A copy of that with 3,000 hot regions, 150,000 transactions a second and a scale of 64 stood for three minutes at the peak.
  It counted the *rewrites* of each version, and the mean number of *runs* that a read consults.

Unless a table says otherwise, each row is one run on two cores of a machine at a load average of 75 to 105, with the files
in tmpfs. Byte counts repeat within a few percent there, and times within about 15%.

## CPU time

3.15 million transactions, in µs per operation. The rows are consecutive, and each includes the earlier ones.

| Change | Write | Retry lookup | Hot gets, validation | Cold gets | Scans | Flush, compaction | Total | Table bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, with a base level of 512 MiB | 2.6 | 0.3 | 3.4 | 3.3 | 2.9 | 11.3 | 23.8 | 1,787 |
| Row cache in rings, new buffer, ingested flushes | 2.5 | 0.7 | 3.6 | 3.7 | 3.0 | 9.0 | 22.3 | 1,337 |
| Boundaries of fixed length, the buffer's filter, no hopeless cache searches, the memtable's memory for rows | 2.2 | 0.1 | 3.0 | 2.0 | 2.6 | 8.6 | 18.4 | 1,385 |
| Overwrites in place, 8 files in level 0, a level ratio of 5, a base level of 1 GiB | 2.8 | 0.1 | 3.0 | 2.3 | 3.2 | 5.7 | 17.1 | 908 |

On an otherwise idle machine of 32 cores with a disk, at 150,000 transactions a second for 35 s, in three alternating runs:

| Build | Write | Retry lookup | Hot gets, validation | Cold gets | Scans | Flush, compaction | Total | Table bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, medians | 2.6 | 0.3 | 3.6 | 4.6 | 4.1 | 11.4 | 29.3, 25.7, 27.3 | 1,653, 1,504, 1,553 |
| Now, medians | 1.8 | 0.2 | 2.5 | 2.2 | 3.1 | 7.7 | **21.6, 17.4, 17.4** | 1,246, 1,285, 1,234 |

The scaled model ran beside the first of the new build's runs. `--example bulk_paths` ran beside each. These are its medians,
in µs of CPU time with the background work:

| Build | Imported row | Value of 256 KiB | Scan of 10: buffered; flushed | Row of a long scan | Replayed change |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 2.6 | 479 | 13.1; 14.7 | 0.52; 0.47 | 3.5; 3.3 |
| Now | 1.4 | 321 | 11.4; 14.5 | 0.19; 0.44 | 2.8; **4.0** |

**A replay of flushed changes is a fifth slower,** probably because each page reads its blocks again instead of caching them.

- **The write buffer.** A batch is encoded into one allocation. Each version and retry record appends 32 bytes to a leaf of at
  most 512 entries, which only a scan or the flush sorts. A lookup compares hashes. A reader copies one leaf's references, so no
  lock is held during a scan or a flush.
- **The row cache.** Buckets of one cache line point into two rings. An event, which is written once, gets a tag and no copy.
- **Flushes.** A buffer of 8 MiB or more becomes a table file directly. The earlier objections are met: the summary is durable
  first and the region records last, the flush of the metadata waits while level 0 is full, a full disk falls back to the
  memtable, and `posix_fadvise` keeps the file in the page cache.
- **Misses.** A worker's search of the block cache did most of a read's work before it missed, and another thread repeated
  it. While most searches miss, only one read in 16 searches.

### Wrong guesses and options that lost

| Option | Result |
| --- | --- |
| The new buffer would halve the cost of a write | It gained nothing at first. The search for the partition took 13 dependent cache misses and a `memcmp`, and an absent retry record read a whole leaf. The flush did gain, as it no longer builds B-trees |
| Abbreviated keys in each entry, as in the prototype | Not built. A leaf spans regions, so 16 bytes behind its common prefix do not reach the row |
| One structure for buffer and cache | Not built. Each flush would empty the cache, and events evicted the prototype's hot rows |
| A ring without overwrites in place | 19% of the validations missed a cache of 2.5 GB with 1 GB of hot rows, and 15% with them. Each write pays one more cache miss |
| Workers read the page cache with `RWF_NOWAIT` | Not built. RocksDB holds a mutex while another thread opens a table, so a worker could wait for the disk |
| Tiered compaction | Not built. It compacts no single key range, which the collector needs |

## Levels

Three minutes at the peak. A rewrite costs about 2.4 µs per operation, and a run about 0.75.

| Flush every | Files in level 0 | Base level | Ratio | Rewrites | Runs | Table bytes per user byte |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s | 4 | 128 MB | 10 | 8.4 | 3.4 | 4.8 |
| 2 s | 4 | 512 MiB | 10 | 5.8 | 3.8 | 3.6 |
| 2 s, as in 0.4.0 with 10 GiB | 4 | 1.7 GB | 10 | 6.4 | 3.4 | 4.0 |
| 2 s | 4 | 512 MiB | 4 | 5.0 | 4.2 | 3.2 |
| 2 s | 8 | 512 MiB | 10 | 4.4 | 5.2 | 2.9 |
| 4 s | 4 | 512 MiB | 10 | 4.5 | 3.7 | 2.9 |
| 4 s | 4 | 1 GB | 5 | 3.7 | 3.6 | 2.5 |
| **4 s** | **8** | **1 GB** | **4** | **2.8** | **5.0** | **2.1** |
| 4 s | 8 | 1.7 GB | 3 | 2.1 | 5.2 | 1.7 |
| 4 s, fixed level sizes | 8 | 2 GB | 5 | 1.9 | 5.8 | 1.7 |

The marked row is nearest to the choice, whose ratio is 5. The last two give a large store more levels.
Only a longer interval gains without adding runs. So a store with 8 GiB or more now truncates its log at 512 MiB. A replay of
240 MiB took 2.3 s from the start to `/readyz`, on two cores. A 400 GB store's log has at most 300 s, which is about 300 MB.

Hours 24 to 36 of the 400 GB store, which has about 430 GB before compression:

| Options | Bytes written per user byte | Garbage, GB |
| --- | --- | --- |
| 0.4.0: a flush every 20 s, a base level of 2.5 GiB | 15.9 | |
| A base level of 256 MiB | 11.5 | |
| Every 240 s, 512 MiB, and a written range is compacted at 100% garbage instead of 25% | 5.0 | 13 |
| The same with a ratio of 5; with fixed level sizes | 5.0; 6.0 | 14; 13 |
| Every 300 s, 8 files, a ratio of 5 and 1 GB; 2 GB | 5.5; 4.9 | 13; 21 |
| With a ratio of 4 and 1.6 GB; with fixed level sizes and 2 GB | 6.2; 6.2 | 12; 15 |
| **1 GiB, and no written range is compacted below a sixth of garbage** | **4.7** | **33** |

On the idle machine, with the final options, the last row was 4.75 and 33. It rises to 5.5 after 60 hours and to 6.3 after 72, and is 6.0 after 84. The model never deletes events, so
the overwritten statuses lie between ever more of them.

### The log

At 1,500 transactions a second, 1.0 MB/s of records took 5.1 MB/s at the device, in 481 syncs a second, and 6.1 MB/s in 750.
**That is now more than the tables' 3.7 MB/s, and is unchanged.** Each sync writes at least one page of 4 KiB for 1 to 2 KB of
records, so even without the zeros and the inode it would stay above 3 MB/s. Only fewer syncs would help, and each write would
wait for them. At the peak a batch has many pages, and an operation logs about 550 bytes on the three stores, by an earlier profile.

## Data that is read once

An export of 120 MB emptied a block cache of 25 MB, since each of its pages added 512 KiB.

| Option | Verdict |
| --- | --- |
| RocksDB's LRU cache, which protects blocks that were hit | A replay hits its blocks several times, and each lookup takes a mutex |
| Fill only the first 32 KiB of a page | Small regions still fill the cache |
| A flag in the request | Old clients and gRPC programs would lack it |
| Only gets and scans without a requested timestamp fill the cache | Chosen. A transaction's scan has a timestamp too, so a short one fills the cache once it is repeated within half the cache's size |

Two readers had relied on the cache. A backup and a sharded scan looked up each row's partition hash, and now get it from the
scan. A replay read versions in time order, and now reads a page's versions in key order.

## What limits it now

- **RocksDB's seeks.** A cold get takes 20 µs and a scan 80, mostly in dependent cache misses of each run's index and filter.
  Gets and scans together cost 8 µs per operation. Reused iterators and a cache of scans' flushed rows each gained 0.3 in the
  prototype, and were not built.
- **Rewrites against runs.** By the costs above, every row of the peak's table comes to at least 9 µs. The prototype's 9 in
  total were measured over 30 s, with a fifth of the data. Only a cheaper table reader would allow more runs.
