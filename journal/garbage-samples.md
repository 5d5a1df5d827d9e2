# Finding each file's garbage from a durable sample

## Problem

The collector counted every new version as garbage, kept one key range for all of it, and stored nothing. So a store without
any garbage rewrote 1.34 times its tables when the retention passed, and a store with 97% garbage kept 99% of its bytes after
one restart. The newer version is usually in another file, so no file knows its own garbage.

## Options

| Option | Verdict |
| --- | --- |
| A table properties collector, as in TiKV | RocksDB's C interface cannot create one. It would also see only the versions within one file |
| Look up what every flushed version replaces | Exact, but a seek takes 25 to 35 µs, several times the rest of a write |
| Count new versions for each file's range, and read the range when they are many | Reads appended data again, and misses a few small values that replace large ones |
| Keep a sum for each file | An ordinary compaction renames the file, and may or may not drop its garbage |
| Keep sampled keys of replaced versions | Chosen. A key outlasts compactions, and one lookup shows whether its version is still there |

Only the last was built.

## Choice

A flush stores usually 64 to 2,048 of its versions as probes, in the same atomic flush. The collector looks up their predecessors, and
keeps each with a probability proportional to the bytes that it stands for. A hash of the key decides, since a fixed stride
would alias with rows that alternate, such as a status and an event. Removed deletions and ranges are sampled while they are
visited. Data of 0.2.0 is read once, and the daily scrub replaces the samples of what it reads, which repairs a missed estimate.

Each sample counts for the deepest file that covers its key. The worst file's samples are looked up again before its range is
compacted, because ordinary compactions do not report what they drop.

The threshold is a quarter of the range's table bytes. Leveled compaction leaves about a tenth under uniform overwrites, so a
lower one would compact continuously. An idle store has no ordinary compactions and pays only once, so it uses a 32nd. Both
values are reasoned and not tuned.

In one run each on three stores, 369 MB of tables without garbage caused 16 KB of writes, and 2.9% of the overwritten store remained
after a restart.

## Deletions behind a stopped feed

[Span points](named-feeds.md) first dropped only overwritten versions, because three rules depend on collected deletions. All
three now take the points of their keys: an absent key in an old read set, a replica that may have missed a deletion, and a chunk
that the receiver's point has passed. A pull carries the receiver's span points, or the sender's chunks would be refused until
its own arrived. The index of deletions is in time order and keeps the stopped feed's entries, so a pass reads only the intervals
by which some point has risen, and those of newly stored deletions.

## Mistakes

The rewrite lost the call that flushes a buffer with expired deletions. The existing test for that failed at once.

A collection test kept 1 MB for good on a loaded machine. The first guess was tombstones: above the last level, a dropped version
becomes one, and has no sample. That gap was real, and files now count theirs, but twelve copies of the test on two cores still
failed 9 times in 48. Behind a slow flush the buffer had grown far beyond a file's size, with the same 64 probes, so a whole file
could get none. Probes now follow the file size, and a store that has shrunk to a quarter surveys the rest. With both, none of 96
runs failed.
