# A checkpoint or backup of an original that outlived the start of its copy was accepted

## Found

By a model's independent test of disaster recovery. All nodes are copied while they run, the copies start in another network, and the
original stops afterwards. The copy accepted the original's last checkpoint and backup, and so skipped its own earlier writes.
The released binary does the same.

## Cause

A timestamp was refused only inside an outage. This position has the timeline from before the copy, and a timestamp after the outage.

## Fix

A position is refused if an outage lies between its timeline and its timestamp. A valid one never has that form: a feed confirms the
timeline before it passes an outage, and a backup or an export asks for it after its timestamp. A named feed's consumer now asks again
if the stored checkpoint is later than its first answer.

That rule alone would refuse valid checkpoints of the released version, which keep the timeline of the feed's start. So it applies
only from the first timeline that this version starts. A new command and a new image chunk of placement format 4 record that one.
A checkpoint without any timeline is still refused only inside an outage.

## Tests

`abandoned_position_after_rollback.py` and `position_that_has_missed_an_outage_is_refused_unless_an_older_version_ran`.
