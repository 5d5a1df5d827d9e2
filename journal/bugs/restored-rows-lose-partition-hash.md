# Restored rows lost their partition hashes

**Found by** a model's independent test of the backup tools, and a model's review of the code.

**Symptom.** A feed by transaction whose shards differed in their initial scans never delivered 100 of 200 rows after a restore. 52 of 100 expiries
went to another shard than their puts.

**Cause.** No read returned a version's hash, so a snapshot had none, and a restored row got that of its batch. The changes of an increment had
theirs, and the restore dropped it.

**Fix.** From cluster version 6 on, a backup reads with `ScanWithPartitionHashes`. The hashes go into a skippable zstd frame before the rows, so the
format stays 2, and 0.3.0 still restores such a backup. A restore commits one transaction for each distinct hash of a batch. For a backup without
hashes it warns. A feed by transaction with an unfinished scan is then omitted, unless its shards have one position, and refuses old checkpoints,
which can be ahead of that.

**Options.** Keeping only the remainder of the hash for the backup's own feeds would keep the batches large, but a feed that is created later would
have a row and its next change in different shards. A hash for each mutation would change every stored version.

**Cost.** Rows that were written singly are restored singly. These are single runs with 100,000 rows of 100 bytes, on four cores of a busy machine.
The new build had less optimization in its client and server crates.

| Operation | 0.3.0 | Now |
| --- | --- | --- |
| Restore of rows from single puts | 1.0 s | 4.0 s |
| Their backup, whose values compress to nothing | 0.2 s, 112 kB | 0.5 s, 512 kB |
| Restore of imported rows | 1.1 s | 1.0 s |

**Test.** `rows_of_a_snapshot_and_of_an_increment_keep_their_shards`, `scan_by_transaction_is_omitted_if_its_shards_differ_and_rows_lack_their_hashes`
and `partition_hashes_are_optional_and_leave_the_frame_of_format_2_readable`.
