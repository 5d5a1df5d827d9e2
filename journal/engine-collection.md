# Collecting old data in the engine

## Problem

Disk use must level off under overwrites, idle data must be reclaimed, and no read may change. The
difficulty is that versions arrive in any order and more than once, so a newer file can hold an older
version.

## Choice

- **Overwritten versions** go in a compaction filter, which costs nothing extra.
- **Deletions** cannot go there, since an older version can be in any other file or in the write
  buffer. A flush lists them in a time-ordered index. The collector removes each together with its
  row's older versions in one batch, and waits while a buffer holds one of them. Using that method for
  overwrites too would cost a 30 µs seek for each version.
- **Index packs** expire by bucket: whole files are dropped, and a filter takes the rest.
- **Idle data** is compacted once a third of all versions can be garbage. The estimate counts every
  expired version, so append-only data is also rewritten, at geometrically growing intervals. The
  estimate is not persisted. [Samples](garbage-samples.md) have since replaced it.
- **The point** is stored in the marker file before anything uses it. Storing it in RocksDB would need
  a flush of the write buffer every few seconds.
- **Range deletion** rewrites the packs that overlap the range, so reads need no list of deleted ranges.

With 30,000 overwrites a second of 100,000 incompressible 256-byte rows, 10 s of retention and 128 MiB of
memory, the directory stayed between 138 and 219 MiB from second 15 to second 60, and was 29 MiB 25 s after
the last write. The process peaked at 65 MiB. This was one run.

## Mistakes

- The first filter dropped any version behind a newer one at or below the point. The model test lost a
  row: RocksDB also shows a filter the keys under a range tombstone, so a removed version replaced one that
  was written after the range deletion. Point deletions would only make that rarer. Each version now
  records its flush number, and replaces only versions that were flushed no later than itself. An older
  version that arrives in a later flush therefore stays until its row is written again.
- A manual compaction flushes the memtables at any moment, also in the middle of a buffer. The summary
  was written last, so a crash could have reused a flush number. It is now first.
- RocksDB opens an older state without an error when the end of its MANIFEST is damaged. The marker
  file's flush number turns that into a refusal.

## A manual compaction skipped garbage

Two collection tests timed out in about one run of twenty on a loaded machine. The manifest of a failed run showed why. An
ordinary compaction had started before the point rose, and its last output file was newer than the start of the manual
one, which skips such files. The collector then took the garbage as gone. It now waits up to 10 s for running compactions.
Forcing the bottom level instead would rewrite it twice. The collector also no longer counts as idle while its estimate
says that a compaction is due.

## Deletes did not free a full disk

Three stores with `disk_capacity = '200MB'` and 5 s of retention were filled with 100 KB values, and every key was deleted.
After 91 s the engine still had 209 of its 219 MB, and writes were refused. There were three causes.

- The collector sees only flushed deletions. 2,178 of them fill neither the write buffer nor the 1 MiB of log that starts
  a checkpoint, and a full store takes nothing else. The collector now flushes a buffer that holds an expired deletion.
- A compaction needed a third of all versions to be garbage. So deleting 7% of the rows, or moving them to a new store,
  freed nothing. Counting bytes instead does not help: a flush knows the size of a new version, and not that of the one
  which it replaces. On a full disk any garbage now starts a compaction. The estimate also keeps the bounds of its rows, so
  that a deleted prefix does not rewrite the whole store.
- A restart forgot the estimate. It now starts as an unknown amount in all rows, which counts only on a full disk.

With these changes the same run took writes again 9 s after the last delete, with at most 1 MB left. Each figure is one run.

A compaction that runs out of space stops the store, and would do so again after each restart. So the new rule applies only
if the disk has room for level 0 and one compaction. Lowering RocksDB's `max_compaction_bytes` to half of the memory budget
would widen that on small disks. It was tried and removed: it changes every ordinary compaction, whose cost was not measured,
and a test that closes the engine once the files have shrunk then caught a manual compaction halfway.
