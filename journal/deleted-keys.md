# Three ways for a deleted key to return

## Problem

Once a deletion is collected, nothing hides an older copy of its row. A check of the released binary found 36 of 300
deleted keys alive after a region had moved away and back. A reading of `import.rs` found a second way, and the search
for its root a third. The simulator cannot find the first two: its engine has no row cache, and its tasks are atomic.

## The row cache

`delete_range` evicted each row and then applied the range deletion, so a get in between cached the row again. The
contract said that nothing reads the range, but the prefetch of a commit with an outdated route did.

| Option | Verdict |
| --- | --- |
| Check the route before the prefetch | Fixes one caller, and keeps a contract that nothing enforces |
| Refuse fills while a deletion runs | Needs shared state on the read path |
| Clear the whole cache afterwards | Every move would empty it |
| Apply first, and then evict through a cursor opened before | Chosen. It is the same work in another order, and the fill permits already void a read that overlaps an eviction |

The collector had the same order, where it could only leave a deletion cached. Both now use one function.

## A chunk and the collection point

A snapshot sends a key's newest version first, so a deletion and the value below it can be in two chunks. The import
compared the point and then wrote, and the collector could remove the deletion in between. `write_unless_collected` makes
that one step. It compares with the point that filtered the chunk and not with the request's, which needs less state.

That did not close the hole. Recovery replays a logged chunk whatever the point is. If a checkpoint had truncated the
first chunk, and the deletion was collected before the crash, the second chunk brought the value back.

| Option | Verdict |
| --- | --- |
| Skip a replayed chunk below the point | Loses rows that were never flushed |
| Never end a chunk within a key | A hot key's history has no bound |
| Send the oldest version first | An abandoned pull would leave values without their deletions |
| Repeat the key's last deletion at the start of the next chunk | Chosen. Each chunk is safe by itself, for one more marker |

The cursor carries the deletion's timestamp, since searching for it would be quadratic in a key's history. The comparison
is still needed, for a delayed chunk that was read before the deletion committed.

## The test

`tests/model/moves.rs` moves regions between two real engines. With the old order of evictions it fails in its first
0.2 s. Its first three versions passed without the repeated deletion: retry records filled most chunks, and steady commits
overwrote a wrong row before the next comparison. With commits in bursts and a comparison after each move, seed 10 fails.
The default seeds rely on a direct assertion about each exported chunk.

## A pull that the log overtakes

A script confirmed one more way. A follower starts a pull, and then catches up through the log of a new leader. The old
leader still answers checks but gets no entries, so it later serves a version whose deletion the follower has collected.
The check of the collection point passes, because the source takes on the follower's point without having the deletion.

Filtering each chunk by the replica's complete timestamp, as recovery does, was the first idea. It leaves a chunk whose
task is already queued, and one that covers keys which a split has taken away. So an applied write or change now abandons
the pull, and that revokes its tasks under a lock. The worker waits for at most one chunk's write, and only in this case.

## An engine copy from before a range deletion

A range is deleted after its checkpoint, so no log record repeats the deletion, and the seals had already advanced. On the
binary: copy `engine/` in that interval, delete a key elsewhere, move the region back after the retention, and restore the
copy. The store started, and returned the key.

| Option | Verdict |
| --- | --- |
| Log a deletion before each creation | Replay would delete the rows of a newer engine |
| Hold the range until the next checkpoint | Costs a region that returns a second checkpoint |
| Advance the seals between the deletion and the end of the hold | Chosen. The store refuses the copy |

## A chunk that is older than the engine's record

A crash between a checkpoint's flush and its truncation replays old chunks. They were filtered by the region's complete
timestamp, which one old lock holds below every key's history. The filter now exempts only the keys that a lock writes.

A region that had since been merged had no record at all, so its whole chunk was written into the target's range. Finding
the record by key needs an index of overlapping ranges at every start. Instead, the chunks of a region with a tombstone
wait in memory until the log shows which came first. Dropping those of an interrupted pull looked safe and is not: the
next pull would start without a checkpoint, and a second crash would replay both.
