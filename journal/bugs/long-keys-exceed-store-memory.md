# Overwrites of the longest keys take a store above its memory

**Mostly fixed in 0.5.0.** Releases 0.3.0 and 0.4.0 have it.

**Found by** a model's independent test of the feeds' memory.

**How it shows.** Transactions of 10 puts overwrite 3,000 keys of 4,096 bytes, padded with zeros. A store with `--memory 256MB` (244 MiB) reaches 780 MiB after 1,500 of
them, and 2,218 after 4,000. Keys padded with text reach 261 after 4,000. The same bytes in the values need 100.

**Cause.** In a profile of the page faults, about 70% were in the index builders of RocksDB's compactions.

1. Escaping doubles such a key to 8 KiB. That exceeds a data block and an index partition, so each version gets a block and a partition of its own.
2. Versions of one row differ only in their last bytes, so their separators cannot be shortened.
3. A table's builder keeps every separator uncompressed, and several times: with and without a sequence number, as its partition's key, and in the top-level index.
4. Only compressed data blocks count toward the end of a file. Those keys compress so well that the largest file had 2.6 MB after 1,500 transactions.

The top-level index of a finished table is then pinned in the block cache.

## Attempts

Each changes only RocksDB's options, and so no format. One run each, on a saturated machine.

| Options | Transactions | Highest peak, MiB |
| --- | --- | --- |
| Unchanged, in the test that found it | 4,000 | 2,218 |
| `block_size=9216` | 4,000 | 1,175 |
| `block_size` and `metadata_block_size` of 16 KiB | 4,000 | 292 |
| `target_file_size_is_upper_bound`, which counts the index toward a file's size | 4,000 | 352 |
| That, with `block_size=9216` | 4,000 | 295 |
| That option, without `pin_top_level_index_and_filter` | 4,000 | 199 |
| The same | 10,000 | 495, and 9 refusals |
| The same, with text keys | 6,000 | 161 |

None was kept then, since none bounds the memory, and each costs every store something:

- Larger blocks enlarge every cold read, and only divide the growth.
- Without pinning, every read of a table needs further cache lookups. That cost was not measured.
- With the upper bound, RocksDB 11.8 logs a warning for each output file, and its `LOG` is rotated only at a start. Rotation by size keeps a closed logger if a full disk refuses
  the new file. The level `Error` hides the write stalls, for which `full_disk.rs` waits.

The peak at 10,000 transactions was not profiled. From RocksDB's source, the likely cause is a compaction within level 0. It is chosen while level 0 is below a twentieth of the
base level, and never cuts its output. The table of a replica's snapshot is not cut either, and `reserve_memory` does not count its index.

## Fix

One rule: an index counts toward the size that ends its table, uncompressed.

| Table | What ends it |
| --- | --- |
| A compaction's output | `target_file_size_is_upper_bound`. The engine writes `LOG` itself, and drops the warning for each file |
| The output of a compaction within level 0 | `max_compaction_bytes`, now at most two buffers. Indexes are no longer compressed, so the input's size includes them |
| A flush | The buffer's size includes `estimate_table_index_bytes` of each entry |
| A replica's snapshot | `reserve_memory` adds the same estimate, and a table above the limit goes through the buffer |

No index is pinned any more, a pack is at least four times as long as its key, and a file has at most half the size of a buffer.

**A second cause.** The test then passed with 202 MiB, but a run of 8,000 transactions still passed 244. Halving the files changed
nothing. The memory rose by a quarter of the replaced versions' size, because each garbage sample keeps its key. A sample now
stands for at least 128 times the length of its key.

**A third.** That run still reached 285 MiB. Each version had a block of its own and took 10 KB of the disk, so the store had
424 files, and RocksDB keeps several copies of each file's first and last key. A block now has 9 KiB, more than the longest
escaped key. The run then ended with 46 files, and with 223, 238 and 180 MiB.

## Open

That peak was still rising, from 177 MiB after 4,000 transactions. The likely cause is a compaction within level 0: its input
has distinct rows and short index keys, and its output has neighboring versions and whole keys. No longer run was made.

**Tests.** `indexes_of_overwritten_long_keys_stay_within_the_memory`, and `tests/processes/limits/long_keys_exceed_store_memory.py`.
