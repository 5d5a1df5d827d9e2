# Who holds a key range

**Problem.** Six modules shared a bare count of each key's holders, so a wrong release looked like a right one.

Each key now has a [typed state](../crates/torpor-store/src/ownership/state.rs), and an impossible transition stops the store. A plain
enum of four states does not fit: a prepared merge and a split's handoff overlap other holders. In 60 seeds, every existing counter was
equal before and after the change. A test of all sequences of eight events then found that a canceled import could leave the
rows of another holder in a vacant range. That now causes a deletion.

## A vote that does not wait for the range

A child's vote waited until its outdated parent had released the keys. A frozen parent, or one with an unapplied change, never did.

| Option | Verdict |
| --- | --- |
| Always create the child log-only at once | Wrong for a split's first state, whose second copy may be in this store's parent |
| Do so if the child has committed an entry, or if the local parent has no confirmed split | Chosen. Two other voters then hold the state |

A late local split gives the child its rows. That needs no rule in recovery, since a crash loses only a third copy. Any holder without a
confirmed split now gives way. If its log may hold the end of its epoch, it returns only from a state that covers that log.

A target that has missed the rollback of its merge [now releases](bugs/missed-rollback-holds-source-range.md) the source's range. Still open: a leader repeats
its offer to a blocked voter that the majority does not need. The seeds 9719108, 9701665 and 9708710 passed before this change too,
because their schedules had changed, so the scripts in `outdated_holders.rs` are the evidence.

Crashes at the steps of a deletion found a store that could not start (seed 5102071). A snapshot had replaced an uncommitted split, and
recovery took a later item with the same index for that split's commit.
