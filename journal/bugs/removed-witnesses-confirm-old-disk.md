# Removed stores confirmed a member's old disk

**Found by** a model's independent test of the placement service, on real processes in 2 of 2 runs. The model of witness sets had
shown it earlier, and had been given an assumption instead.

**Symptom.** The only witnesses of two zones are cut off, and are removed with `node remove`. A member starts from a copy from before
that, and reaches only them. They register it, both current members stop as superseded, and the service stays down.

**Cause.** A set of removed stores cannot learn of its replacement, so the leader replaced it in one step. That treated a removal as the
declaration that those stores never run again.

**Fix.** Two rules.

- A starting member needs the answer of a member of another zone, with that member's sets, besides the stores' quorum. It could do
  nothing without a second member anyway. A successor counts only once its predecessor has left the list. A blank process at
  a member's address counts too, since that zone then has the one old disk.
- A set of removed stores is retired through a joint epoch too. Instead of a certification, every member must have logged that epoch.

| Option | Result |
| --- | --- |
| Refuse the removal until the stores answer | Rejected: a dead store is the usual reason for a removal |
| Keep the joint epoch for ever | Rejected: the service would never again tolerate a member's failure. It also leaves the first symptom |
| Let the members' answers retire any set | Not built. It would also heal a set whose stores are only down, but a member of release 0.3.0 starts without asking another |

A model's independent test of the first fix confirmed the old disk through a successor that was still joining, and the fault suite showed that a member
waited for ever beside a failed one and an emptied one. The two exceptions above came from those.

**Still open,** by argument. A predecessor that was removed after the copy, and still runs without knowing it, can confirm the old disk together
with the removed stores. The old disk lists it as a voter, and nothing that it reaches knows better.

A third independent test showed a variant on real processes, in 2 of 2 runs: the replaced member's machine starts with an empty directory, and
that blank process counts. Both current members then stop as `diverged`. No fix has been built. Without the exception for a blank process, a
member beside a failed one and an emptied one would need `node attest`. `operations/blank_process_confirms_old_disk.py` is the expected failure.

**Cost.** A member that restarts while both others are down waits for one of them, and answers no `status` until then.

**Tests.** `removed_witnesses_alone_do_not_confirm_an_old_disk` and `removed_witnesses_are_replaced_once_every_member_has_logged_that`.
Three scenarios had expected a single member to serve. They now start or attest one.
