# A directory of 0.1.0 has no seals until its first start

[The work on seals](retiring-old-disks.md) noted that an old or empty engine beside a current log is then not detected.

An empty engine is refused, since it lacks its marker, and so is [an empty log](bug-member-starts-with-unmounted-log.md). An old engine is
refused if the log continues any region beyond its record. The remaining case has no fix. Take a region that was written and checkpointed
after the copy, and has been idle since. The log says nothing about it, and 0.1.0 wrote nothing that ties a log to a flush. So the files
could as well be those of a store that never received those writes, and that store must start.

Two bounds were considered. The number of the first segment does not bound the flush number, because an interrupted checkpoint adds a
segment without a flush. A second reading found that too strong: each start interrupts at most one checkpoint, and the log lists
its starts, so a weaker bound exists. But full buffers and range deletions raise the flush number too, and each such flush or restart
hides one missing checkpoint. So some old engine always equals a current one. File times do not survive a copy.
The case needs an operator to mix two copies just before the upgrade.

Making such a store wait for every neighbor would not help. It could still vote for the replica that missed the same writes.

The process test `unsealed_old_engine` shows the loss, and is expected to fail.
