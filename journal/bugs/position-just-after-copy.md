# A position from just after a copy of running nodes was accepted

## Found

By the model that built the timelines, by argument. Reproduced on processes in 4 of 4 runs: pause and copy every node, resume, write a
key, and take a backup and an export at once. After a rollback, the incremental backup and a feed from the export's checkpoint succeeded.

## Cause

The copy's timestamp bound is up to 250 ms ahead. After a mere crash, a position below that bound is valid.

## Fix

After its last read, a backup or an export waits for a timestamp 250 ms later, and stores it with the current timeline. Every copy
from before that read has a lower bound, so its timeline ends below that timestamp, and the position is refused. The rule needs no
outage, so it also holds if the clocks were set back.

The cost is 250 ms for each backup and export. An export's checkpoint has the new prefix `cp2-`, and the manifest an optional field.
A second design asked the leader to commit a higher bound at once. It would cost one sync, but needs another kind of request, and was not run.

Tests: `operations/position_just_after_copy`, and `position_with_a_bound_above_the_end_of_its_timeline_is_refused`.

An interrupted backup was left out at first. It now takes such a timestamp whenever it saves its progress. That takes a tenth of its time at
most, since it saves about every 2.5 s. `interrupted_backups_are_refused_and_resume_at_their_timestamp` checks the saved bound.

## Feeds

For a feed, that evidence would have to become durable before each resolved event. By the first method that adds 250 ms of lag to every feed. By the
second, it puts a commit of the placement service into each round of each feed. Neither was built. Neither helps
[if the members are lost too](abandoned-position-after-loss-of-members.md#the-first-3-s), where the interval is 3 s, also for backups and exports.

The disks are equal after a crash and after a rollback, so the evidence must describe what the consumer has received. The last commit timestamp
is not enough, by a counterexample: the copy has a commit at 101 in one region, and lacks one at 100 that was in progress in another.

So a checkpoint holds a digest of its last 4 s: a sum over the commit timestamps and their change counts, and a hash of the feed's keys and filter.
If an outage starts within 4 s after it, a second feed reads that interval again, and a different sum refuses the position. That applies to a resume,
`feed seek`, `feed create --from`, an incremental backup, and a running feed that has lost its subscriptions. A backup or an export reads the interval
once to get its digest. A valid position is never refused: the digest states a fact of its history, and any doubt accepts it.

`operations/checkpoint_just_after_copy` had 8 of 8 abandoned positions accepted before, and has none now.

At first, an ordered feed's replay had no timeout. A model's independent test of this fix found two regressions after a plain crash of every node: a feed of
25 MB/s stalled for 9 to 10 s, and `feed seek` failed while a region had no majority. Every replay now ends after 1.5 s, and then accepts the position as before
the digest. So a busy feed gains nothing. Letting the stores compute the sum is untried. `operations/seek_beside_stalled_region` fails without the timeout.

### Cost

- The checkpoint of a feed with recent changes has about 28 more characters, and earlier versions refuse it. `Checkpoint` has a new field.
- A feed keeps up to 24 KiB of totals, and replays 4 s of changes when it continues from just before an outage.
- Each backup and export takes up to 2 s longer.
- A named feed's consumer is refused only after it has fenced its predecessor. A replay before the start would have to fit in the caller's timeout.

## What this fix left

[Proofs](../checkpoint-proofs.md) have since closed these cases, and replaced the timeout.

[The manual](../internals/placement.md#timelines) lists the positions whose digest is missing or cannot be compared. That includes a named feed's own checkpoint once the copy is older than the retention. A running feed also does not verify
the changes that it has received above its resolved timestamp. And a feed without recent changes has no digest, so it misses a write that only the copy commits.

`position_between_a_copy_of_running_nodes_and_their_bound_is_refused` expected that failure until then.
