# The state engine: a write buffer, a row cache and packed indexes in front of RocksDB

[engine-costs.md](engine-costs.md) has since replaced the buffer, the row cache and the flush.

## Problem

Under the Remora mix each store of three takes 150,000 transactions and 133,000 reads a second. The
first engine used one RocksDB key for each version, change index entry and retry record, and one seek
for each get. It needed 102 to 115 µs of CPU per transaction, reads included, which is 16 cores a store.
The aim was 5 to 8 µs for a write with its compaction, and 1 µs for a hot get. **Both are missed.**

## Method

`cargo run --release -p torpor-rocksdb --example remora_mix` preloads 3 million hot and 2 million cold
rows, runs a fixed number of transactions from four threads with 4 GiB of memory, checks the reads, and
waits for compaction to end. Times are CPU time. The 32-core virtual machine ran other jobs throughout
(load average 24 to 160), so no run reached the full rate and wall times mean little. Runs that are
compared ran side by side unless marked. Each alternative ran once: take differences under 5% as noise.

## Roofline

The first estimate counted bytes: 670 bytes per transaction, about 1.1 µs of lz4 and 2.5 µs for each
rewrite, so 14 µs with reads. It was wrong. A pointer chase over 1 GiB measured **520 ns per dependent
cache miss** here, and 355 ns with huge pages, so the unit of cost is the miss. A row cache hit has three
(set, row list, value), which is already 1 µs. A buffered write has about 18 by a count of the code, and
a RocksDB seek costs 25 to 35 µs, spread over filters, index searches and block reads.

## Result

Three pairs of runs of 2.25 million transactions, in µs:

| | Plain | Now |
| --- | --- | --- |
| `write`, per transaction | 23.2-26.9 | 7.1-7.6 |
| Flush and compaction, per transaction | 16.8-18.1 | 11.0-11.5 |
| `get_outcome` of an absent record | 16.6-18.9 | 2.2-2.4 |
| Hot get, misses included | 49-57 | 7.1-7.5 |
| Cold get | 62-70 | 27-29 |
| Reverse scan of 10 events | 71-81 | 67-71 |
| Everything, per transaction | 102-115 | 33.5-34.8 |
| Bytes written per transaction | 1,580 | 965 |

Longer runs cost more: 47 µs and 1,700 bytes over 27 million transactions, at a higher machine load.

- **Write buffer.** Sorted partitions with a lock each. RocksDB gets the keys in order from one thread.
- **Packs.** The change index is derived at the flush. It and the retry records take one RocksDB key
  for each 4 KiB. A new transaction's first try is later than any flushed one, so `get_outcome` reads
  no file. A client with a fast clock defeats that shortcut, which costs time only.
- **Row cache.** It holds each key's newest version. Nearly all of a hot get's cost is the misses: the
  Zipf tail is long, and a larger cache gained nothing because most misses are first reads.

The three were built together. The rows of the table separate them roughly, but none was run alone.

## Alternatives

Commit 2f7ba49 has these behind environment variables, and the next commit removes them. It predates the
collection methods of the `Engine` trait. Figures are µs per transaction in total.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Ingest files in place of memtable writes | 37.8 | 36.5 | No: not atomic across families, and no write stalls |
| The same, without reading the file back | 57.8 | 74.5 | No: `SstFileWriter` drops its file from the page cache |
| Tiered compaction of 8 runs, 9 million transactions | 36.6, 1,150 bytes | 37.8, 931 bytes | No |
| The same, 27 million | 47.4, 1,700 bytes | 45.1, 1,273 bytes | No: slower scans (189 against 153 µs), later collection |
| Tiered with 4 runs in place of 8 (consecutive runs) | 37.8 | 38.2 | No |
| Flush every 768 MiB in place of 256 (tiered, consecutive runs) | 37.8, 931 bytes | 32.2, 748 bytes | Needs 1.5 GiB buffers, so 12 GiB of memory |
| Index restart interval 16 | 35.7 | 34.6 | Yes, also smaller |
| Indexes and filters outside the block cache | 35.4 | 31.4 | No: unbounded memory. Only level 0 is pinned |
| `get_cached` never tries the block cache | 35.4 | 32.4 | No: 13% of hot gets miss in place of 9%, each a thread hand-off |
| Read the buffer's arena sequentially before the flush | 38.8 | 38.9 | No |
| jemalloc with `thp:always` | 40.0 | 38.9 | No |
| mimalloc in place of glibc with huge pages | 45.2 | 37.7 | The binary uses jemalloc, which was not compared side by side |

Tiered compaction is the first thing to retry if the disk's bandwidth becomes the limit.

## What limits it now

- One thread flushes. The slowest flush of 256 MiB took 2.8 to 3.9 s, and the full rate produces that much
  every 2.6 s, so writes can block. Handing a buffer to RocksDB while the previous memtable is still being
  written would overlap the two halves, at the price of a second memtable.
- RocksDB seeks are half of the total. An unsorted buffer with a hash index was not built: by a count
  of cache misses it would save about 4 µs, and scans would have to sort.
- Catch-up took 11 µs per change. A sparse range pays two seeks for each group of the index in its
  interval (1.4 ms for 30 changes in 9 s), and a step for each of its buffered versions.

## Scans

A scan of buffered rows searched the partition's tree twice for each row, under a new lock. It now copies chunks of 16
to 1,024 rows in one pass. A page no longer clones each key, which allocated, and a forward scan of flushed rows steps
through a row in one loop. [performance-of-0.1.0.md](performance-of-0.1.0.md#corners) has their combined result.

## Tuning after partitioned filters

The aim was to halve the cost of flushes, compactions and row cache misses. **It is missed: the kept changes only pay for the
[partitions](cold-reads.md).** Each row is one run of `remora_mix --txn-per-s 500000 --duration-s 4 --memory-mib 2400` on two cores
of a busy machine, in µs of CPU. Commit 50823733 has the variants behind environment variables, and 8dfbb5c1 removes them.

| Build | Hot get | Cold get | Scan | Background, per transaction | Bytes written | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Whole filters | 8.7 | 44 | 96 | 14.4 | 1,012 | |
| Partitions | 10.8 | 56 | 103 | 14.4 | 1,008 | Yes |
| Also a Bloom filter in each partition of the buffer | 9.4 | 47 | 104 | 14.8 | 1,009 | Yes, and in each row below |
| Index restart interval 2 instead of 16 | 9.2 | 45 | 101 | 15.0 | 1,012 | As 4 |
| Blocks of 8 KiB | 8.8 | 43 | 96 | 13.0 | 977 | Yes |
| Buffer partitions of 192 versions | 8.9 | 44 | 93 | 19.7 | 1,519 | No |
| Level 0 uncompressed | 9.3 | 49 | 105 | 13.9 | 1,391 | No |
| 8 files in level 0 | 10.3 | 55 | 121 | 10.9 | 700 | No: the reads lose what compaction gains |
| LZ4 acceleration 4 | 9.8 | 52 | 112 | 22.5 | 2,077 | No |

Three alternating runs of the first and the final build show no difference beyond the noise, so the gain of the larger blocks is
less than the tenth that one run suggested. Runs with about 1,450 bytes or more probably include another compaction, and so say
little about their variant.

| Build | Hot get | Cold get | Scan | Background | Bytes written |
| --- | --- | --- | --- | --- | --- |
| First | 9.5, 9.3, 9.8 | 47, 46, 51 | 101, 99, 124 | 15.6, 15.1, 20.5 | 1,009, 1,009, 1,453 |
| Final | 9.4, 9.7, 9.7 | 46, 47, 47 | 106, 108, 110 | 19.5, 14.5, 14.3 | 1,456, 972, 980 |

In a profile, the thread that fills the memtable has a fifth of the background time, and LZ4 a quarter. Table files without the
memtable could save only part of that fifth, and had gained 1.3 µs above, so they were not built again. Larger flushes were not
measured again either.
