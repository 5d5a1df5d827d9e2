# An abandoned position was accepted once all members were lost

## Found

By the model that built the timelines, by argument, and reproduced on processes: roll every node back, lose the three members, and run
`recover --placement`. A checkpoint of the abandoned history then resumed.

## Cause

Only the members knew the timelines. A rebuilt service had to accept every unknown one, or it would refuse all valid checkpoints.

## Fix

Each store saves the list at its start, when its timestamps jump, and once a minute. The recovery continues the most recent list.

If the members are lost before they serve from the copy, no list knows of the rollback. But no commit or resolved timestamp is above the
stores' saved timestamps, so the time from there to the recovery is recorded as an outage. That is skipped for `--restored`, whose gap covers
every key and can be accepted.

The first version also skipped it if any store was lost, and so accepted every abandoned position. But a majority confirms each resolved
timestamp, and a store now also saves those of its neighbors' rounds. So the outage is recorded if any region keeps its majority. A valid
position in it is from a feed whose regions are all lost. It [stops at the gap](position-of-lost-stores-refused.md).
If no region keeps its majority, nothing serves before `recover --lost`, whose gap stops every such feed and backup.

## Cost

One request and one small file for each store and minute.

## The first 3 s

If no member has served from the copy for the 100 ms until a store saves the list, timestamps from the first 3 s after the copy pass.

The recovery cannot know of the rollback. In run 1, the cluster is idle, a feed gets a checkpoint 900 ms after the stores' last sync, and every
node fails. In run 2, the feed also gets a write before that checkpoint, and the stores return to copies of that sync. The members are lost
in both, the disks and checkpoints are equal, and run 1 must keep its checkpoint. So only [the digest in a checkpoint](position-just-after-copy.md#feeds),
or the operator's `--restored`, can tell them apart. A more frequent sync would only shorten the interval.

If no region keeps its majority, not even a digest can. A survivor that was merely behind has the same disk as one that was rolled back, and lacks the
same changes. Its valid position must not be refused, so both stop at the gap over every key, and no consumer continues with abandoned data.

## Tests

`operations/abandoned_position_after_loss_of_members`, `abandoned_position_is_refused_after_a_recovery_without_a_survivor` and
`position_is_refused_after_a_rollback_that_no_member_has_seen`.
