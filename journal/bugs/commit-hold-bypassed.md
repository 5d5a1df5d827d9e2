# Two paths committed a write without the commit hold

**Found by** a model's independent review of [the hold](snapshot-loses-write-that-was-read.md). A search for the same mistake found the second path.

**How it showed.** In unit tests, a leader committed an uncertified write that only two of three voters had. A read could then show a
write that one store's recent disk snapshot lacks. Neither path was run to that loss in the simulator or on real processes.

| Path | Cause | Fix |
| --- | --- | --- |
| A leader applies a move's step with writes behind it | `raft-rs` commits what a majority of the new voters holds | `set_configuration` limits the commit index, as `step` does |
| A replica installs a Raft snapshot, and leads before it has hibernated | `rebase_log` built a new group without the hold's predicate, so nothing was held | It keeps the predicate |

Otherwise a leader's commit index moves only in `step`, `handle_persisted` and `handle_certified`, which apply the hold. Only followers call `observe_commit`.

**Tests.** `write_that_gains_its_majority_by_a_configuration_change_is_held` and `write_is_held_after_a_rebase_of_the_log`. Both failed before the fix.
