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

## Open

A feed's checkpoint has no such evidence. The evidence must become durable after the delivered changes, so a feed would have to
hold every resolved event, and the changes behind it. By this method that adds 250 ms of lag to every feed. By the second, it puts a
commit of the placement service into each round of each feed, which then stops wherever its consumer cannot reach that service. Neither was built for feeds.
A digest of the delivered changes needs no wait, but a resumed feed can have other keys or filters, and the history can be collected.

`position_between_a_copy_of_running_nodes_and_their_bound_is_refused` expects that failure.
