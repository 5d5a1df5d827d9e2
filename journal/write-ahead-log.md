# The write-ahead log

## Problem

All Raft groups of a node share one log. Recovery must cut off a torn tail, but must never drop
synced data silently, since a replica that forgets an acknowledged entry can lose a write.
`raft-engine` does one or the other depending on its mode, so the log is our own.

## Telling a torn tail from corruption

One batch is written for each sync, and only after the previous sync returned. So any valid header
after an invalid batch proves corruption. The hard case is the last synced batch.

| Option | Outcome |
| --- | --- |
| Drop an invalid last batch | A flipped bit silently loses acknowledged writes. Rejected |
| Sync a commit record after each batch | Exact, but two syncs for each commit. Rejected |
| Look for a single-bit CRC syndrome over the batch | A torn 8 MiB batch matches one with probability 2^26 / 2^32 = 1.6%, and the node would refuse to start. Used only for the 16-byte header |
| Call a batch torn if it has an all-zero sector | Fails for values that contain zeros. Used with a correction: the header counts the zero sectors that the batch should have |
| Write an unsynced marker after each sync | Survives a process kill, and a power loss once the kernel has written it back. Used; its cost is within the noise below |

The marker occupies the slot of the next header. With a slot of its own, a power loss could drop the
marker and keep the next batch, which would look like corruption.

Header checksums cover the offset and a random salt of the segment. Otherwise a value that contains
a header could turn a torn tail into a refusal to start.

Numbered segments show a gap, but not the loss of the first or the last file, so a manifest lists
them, with the length of each closed one. It changes twice for each checkpoint.

What remains is in the crate documentation: mainly, a last segment that was truncated looks like a
torn one. The recovered position is then lower, which the witnesses detect.

## Prewriting

`cargo run --release -p torpor-log --example measure_log`: 256-byte records, ext4, a 32-core virtual
machine shared with compilers. Each cell is the range of the mean time of `sync` (checksum, write,
`fdatasync`, marker) in µs, over three runs. The first five rows ran alternately, and the last one
ran two minutes later.

| Records for each sync | 1 | 16 | 64 | 256 | 4,096 |
| --- | --- | --- | --- | --- | --- |
| Plain append | 244-296 | 354-392 | 418-440 | 468-584 | 1,170-1,975 |
| A: steps of 64 batches, at most 256 KiB, batches up to 32 KiB, written by page | 154-250 | 146-208 | 253-284 | 377-739 | 1,019-1,202 |
| A without the marker | 152-170 | 158-207 | 225-279 | 639-793 | 1,282-1,968 |
| A in 256 KiB writes, rounded up to 256 KiB | 129-190 | 149-197 | 164-225 | 481-651 | 1,044-2,624 |
| Every batch size, steps up to 4 MiB | 157-189 | 154-214 | 209-273 | 351-558 | 2,951-5,947 |
| **Chosen: A in one write** | 154-232 | 177-230 | 234-236 | 473-580 | 1,194-1,581 |

Except in the 4 MiB row, all rows run the same appending code at 256 and 4,096 records, so those
columns show the noise.

- Prewriting saves 20% to 50% of a small sync. It costs tail latency: at 16 records the p99 is 1.1 ms
  against 0.6-0.7 ms, because one sync in 64 writes the next step.
- Steps of 4 MiB raise the p99 to 8-21 ms at 256 records, and double the mean at 4,096.
- The step follows the batch size, so an idle node reserves less than 16 KiB. Fixed 256 KiB steps had
  a better p99 (0.3-0.5 ms up to 16 records), and are the first thing to try if that tail matters.
- A wrong guess: that one large write of zeros would create large page cache folios and slow the later
  syncs. Writing page by page was no faster.
- Recycling segments would save writing the zeros. It was not built, because the rule for the last
  batch needs a torn write to expose zeros, not old batches.

In batches of 16 or more, `append` takes 10-28 ns for each record and recovery 57-126 ns (from the
page cache). In a batch of 4,096, a record costs 0.3-0.4 µs including the sync.

## Tests

24,000 seeded crashes, at any file operation including those of recovery, lose no synced record.
Every single-bit flip in the synced data of a three-segment log is reported, with and without the
marker. Each of 13 mutations (a sync, a directory sync or a recovery rule removed) fails a test.
Rewriting the last batch during recovery guards against pages that Linux marks clean after a failed
sync. The in-memory disk does not model that, so no test depends on it.
