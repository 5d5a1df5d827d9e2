# A directory of 0.1.0 has no seals until its first start

[The work on seals](../retiring-old-disks.md) noted that an old or empty engine beside a current log is then not detected.

An empty engine is refused, since it lacks its marker, and so is [an empty log](member-starts-with-unmounted-log.md). An old engine is
refused if the log continues any region beyond its record. The remaining case cannot be detected locally. Take a region that was written and checkpointed
after the copy, and has been idle since. The log says nothing about it, and 0.1.0 wrote nothing that ties a log to a flush. So the files
could as well be those of a store that never received those writes, and that store must start.

Two bounds were considered. The number of the first segment does not bound the flush number, because an interrupted checkpoint adds a
segment without a flush. A second reading found that too strong: each start interrupts at most one checkpoint, and the log lists
its starts, so a weaker bound exists. But full buffers and range deletions raise the flush number too, and each such flush or restart
hides one missing checkpoint. So some old engine always equals a current one. File times do not survive a copy.
The case needs an operator to mix two copies just before the upgrade.

Two runs show that no rule can work. C is down from time 0, and A's engine is copied at time 1. In run 1, A and B acknowledge a write, A finishes a
checkpoint, and the copy replaces its engine. In run 2, nobody writes, and A's log has equally many syncs, segments and starts, with a checkpoint
that was interrupted instead. Records before the last finished checkpoint are deleted in both. A and C then start the new version with equal files,
while B is down. The members remember the same position of A. Run 2 is a majority with intact disks and must serve, so run 1 serves too.

The argument needs B to be down. With B running, a store's first start could compare every region with both other replicas before it votes.
That was not built: no store could then be upgraded beside a failed neighbor. Merely waiting for every neighbor would not help.

## A design that waits in Raft

If run 2 may wait for B, a rule exists: a replica from an unsealed directory takes part only in elections that every voter grants, until
such a leader has written an entry. The longest log then wins. It needs no new message or format. Before the first seal, the store raises
each replica's term by a large constant. A candidate whose term exceeds its last entry's by half that constant needs every vote. The raised
term spreads, deposes any leader and survives restarts, and the rule ends with the first entry.

This was not built. Reading the code showed three more rules that it needs:

- A child that is created later, from a split entry of an earlier term, starts in the initial term. It must inherit the raised term.
  Otherwise A and B can both create a child whose acknowledged writes only C holds.
- A store that has missed a split holds no replica of the child, and grants no vote. It gets the child only from a leader, so an ordinary
  upgrade with one lagging store would leave that child without a leader forever. The answer "no replica" must count as a vote here.
- A store that never returns blocks its regions, although they have a majority. An operator needs a command that ends this wait.

## Chosen: compare at the first start, and keep vote floors

The first start asks every other store for its inventory, which the recovery of the placement service already exports. For each region that any
descriptor places on this store, the *floor* is the most recent log of any voter. The store's vote, for itself or another candidate, counts only for a log at
or beyond the floor. That is how it would vote if it had forgotten nothing, so Raft needs no new kind of election.

- A floor is keyed by region, so it also binds a child that the store creates later.
- A region that a merge has ended gets an unreachable floor. Its holder has only a tombstone, and two stale replicas could otherwise elect a leader.
- All stores are asked, since the old engine may not know a neighbor. A stale voter could create the missing replica by an offer, and get its vote.
- A learner's log sets no floor. It can end in an entry that no candidate has.
- Discarding each replica that is behind, with the existing tombstone floor, was rejected. One uncommitted entry would make two of three stores drop their data.

The cost is the wait that the two runs prove necessary: an upgrade from 0.1.0 needs every store once. `--trust-unsealed-engine` ends it. Directories of
later releases have seals and never wait. The process tests are `unsealed_old_engine` and `unsealed_engine_comparison`.
