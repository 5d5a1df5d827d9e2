# Removed stores confirmed a member's old disk

**Found by** a model's independent test of the placement service, on real processes in 2 of 2 runs. The model of witness sets had
shown it earlier, and had been given an assumption instead.

**Symptom.** The only witnesses of two zones are cut off, and are removed with `node remove`. A member starts from a copy from before
that, and reaches only them. They register it, both current members stop as superseded, and the service stays down.

**Cause.** A set of removed stores cannot learn of its replacement, so the leader replaced it in one step. That treated a removal as the
declaration that those stores never run again.

**First fix.** Two rules.

- A starting member needs the answer of a member of another zone, with that member's sets, besides the stores' quorum. A successor
  counted only once its predecessor had left the list, and so did a blank process at a member's address.
- A set of removed stores is retired through a joint epoch too. Instead of a certification, every member must have logged that epoch.

| Option | Result |
| --- | --- |
| Refuse the removal until the stores answer | Rejected: a dead store is the usual reason for a removal |
| Keep the joint epoch for ever | Rejected: the service would never again tolerate a member's failure. It also leaves the first symptom |
| Let the members' answers retire any set | Not built. It would also heal a set whose stores are only down, but a member of release 0.3.0 starts without asking another |

A model's independent test confirmed the old disk through a successor that was still joining, and the fault suite showed that a member
waited for ever beside a failed one and an emptied one. The two exceptions came from those. That left three defects:

1. A third independent test started the replaced member's machine with an empty directory. That blank process confirmed the old disk, in 2 of 2 runs.
2. By argument, so could a replaced member that still ran.
3. A member that restarted while both others were down was not ready, which release 0.3.0 had promised.

## A blank process, and a single member

The old disk cannot tell a blank process at a replaced member's address from an emptied voter, so a blank process proves nothing. But the
exception had only served to make a member ready that could not vote anyway. So readiness and voting are now separate. A member that the stores
have registered, and that hears no other member, is *provisional*. Its core runs and answers, but its stamps stay those of a starting node, and no
message of the placement log is delivered to it or from it. It supersedes nobody, and votes once a voter has answered. That fixes 1 and 3.

If the answering voter names sets that do not confirm it, it restarts after 3 s and waits like any starting member. Making it unready
in place was the other option, but an attestation must precede the start of the core, which reports it.

## A replaced member

Our first argument was this. A set is retired only once it or every voter has logged that. A voter is replaced only once it has logged that,
or the other voters' stamps are certified. So it suffices to ignore a member whose own log, or the starting member's, has committed the joint phase.
Such a member clears `is_from_member` in its answers, which needs no new encoding. The `can_register` flag would have done too, but a member also
clears that for a peer that has merely missed a replacement, and the two could then wait for each other.

We then wrote `torpor-model/src/member_replacement.rs`, which refuted that argument twice.

| Finding | Rule |
| --- | --- |
| The leaving member is the only member that certifies a stamp. The two new voters later confirm a disk without it | Only a member that stays a voter certifies. The model shows the same for a learner |
| Only the old set has certified the replacement's entries. The sets change while that member is down, and the new set confirms its old disk. With the replaced member it is a majority of the old configuration. No store needs to be removed for this | A member whose log lacks a published epoch does not campaign. A started member ignores a peer until that has learned of the epoch of its start |
| By reading: a learner misses the joint epoch, and is then promoted | The retirement of a removed set waits for the learner too |

The rule that [a start satisfies only the newest epoch](../registration-and-witness-sets.md#members) had assumed that the other two members never change.

| Option for the second finding | Result |
| --- | --- |
| Carry a failed member's stamp into the next set | Rejected: only a quorum of the old set has it, and the leader need not |
| Retire no set while a member is down | Rejected: dead stores would stay witnesses |
| A lagging start needs a current topology without a replacement | Written into the model, and dropped. A topology cannot show the removal of its highest ID, so a canceled successor would block such starts for ever |
| Chosen | A published epoch is safe, so such a candidate could not win without an old disk. No wait is added within the assumptions |

**Cost.** After a wrong attestation, two members may elect nobody if the one with the longer log knows of an epoch that both lack. They
need `recover --placement` then. While an abandoned successor is listed, a set of removed stores is not retired, until `node remove` cancels it.
If a member fails within the milliseconds in which only some have committed the joint phase, another that restarts then can need `node attest`.
Each rule acts only on members that run release 0.4.0.

**Tests.** `operations/blank_process_confirms_old_disk`, `operations/single_member_is_ready`, the scenarios in `torpor-witness/tests/scenarios/witness_sets.rs`,
`member_whose_log_lacks_a_published_epoch_does_not_lead` and `removed_witnesses_are_replaced_once_every_member_has_logged_that`. The model has 4.7 million
states, and omitting any of its rules gives a counterexample. It has one term, no canceled replacement, and no second one.
