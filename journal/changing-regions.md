# Splits, merges and moves

None of these choices was measured against its alternative. They were made by argument, to keep the
number of states small, and are checked by the simulator.

## Joint configurations confirm nothing

The design had leaders count acknowledgements and send explicit (T, I) pairs wherever a leader and one
follower are not a majority. But learners serve no reads or feeds, so they need no timestamps, and the
leader proposes the exit from a joint configuration as soon as it has applied the entry. A joint
configuration that has a majority therefore lasts one round trip, and one that has none could not advance
anyway. So claims carry no indexes during it and reads are retried. That removed a second code path from
the most delicate part of the store.

## The old replica is demoted before it is removed

First idea: drop the old replica when it applies the exit from the joint configuration. Counterexample: the
leader commits that entry, tells only the old replica, and dies. The two survivors are still joint, and
need the vote that was just deleted. The old replica is now a learner until one more entry has committed,
and that entry carries the commit index.

## A merge entry carries no entries

The design let the merge entry carry the source entries that a replica may lack. Instead the target waits
until all three stores have durably applied the freeze. Merges are only for idle regions on healthy stores,
so waiting costs nothing, and a failure just rolls back. The two regions stay on their own workers, and
talk through messages within the store.

A rollback needed more care than a commit. A frozen replica cannot tell "rolled back" from "merged, then
split again at the same key" by looking at its neighbor. So the target keeps the rollback in its state, and
accepts no other change, until the source has raised its epoch.

A region absorbs only its right neighbor, so its start key is constant. Without that, "the directory has
another region at my start key" would not prove that a replica is dead.

The design also rolled a merge back if the target held a lock. The hazard behind it is that a second lock
request of the same attempt, for the source's keys, would be taken for a duplicate. Lock requests now carry
the epoch of their route, which closes that directly.

## Overlapping replicas: allowed at first, then forbidden

With immutable versions, two local replicas with overlapping ranges looked harmless, which would have
removed all coordination between workers. Collection breaks that: a lagging parent can write an old
version after the child's snapshot has arrived without the collected deletion above it. So workers share
one small structure, a count of holders per key range, and touch it only when a region changes.

The cost: a store that was down across a split deletes the child's data and pulls it again, after a
checkpoint. Reusing it would need the parent's completeness timestamp to be passed on. Not built.

## One collection point

The design keeps a collection point per replica, so that a named feed holds back only its own spans. One
value per cluster lets a compaction filter do the work with no lookup per key. A named feed therefore holds
back all history. For billing, which follows every key, that is the same.

## Preferred leaders are in the descriptor

Leader balance could be reported and scheduled, at 20,000 reports per failover. Instead the first voter is
the preferred leader, and stores hand leadership back by themselves. The scheduler only balances that
order, and a client's first guess is right again a few seconds after a store returns.

## Failed guesses about recovery

- Replaying range deletions from the log would wipe data whose entries are then skipped because the engine's
  record is newer. Deletions wait for a checkpoint instead, and are never replayed.
- A child's record cannot be written by the parent's worker: it could overwrite a newer one. The child is
  handed over after the parent's sync, and the parent's checkpoint waits until the child is durable.
