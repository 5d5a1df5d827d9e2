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
  estimate is not persisted.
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
