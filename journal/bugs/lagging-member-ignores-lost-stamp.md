# A lagging member ignores a lost stamp of a new member

**Found by** the simulator, with seed 134000083 at cc8ccde6. Only one zone had old disks, so the run was within the assumptions. Nothing was lost.

## How it showed

| Time, s | Event |
| --- | --- |
| 2.6 | Member 12 joins. Member 11 falls behind before its topology lists that one, but they exchange messages |
| 9.6 | 12 starts from a copy that lacks two records, which only 11 has seen. 11 is thus [superseded](../registration-and-witness-sets.md#a-peer-that-saw-a-lost-stamp), but continues |
| 18.4 | 12 is restored again, and refused |
| 20.6 | 11 gets a snapshot that lists 12, and forms a majority with member 2 |
| 24.1 | After a crash of all members, the handshake of 2 repeats the lineage of 12. Now 11 stops, and the service has no majority |

## Cause

Only a peer of the same role supersedes a node, and the role came from the receiver's topology. So 11 took 12 for a store, and ignored its lineage in all
announcements. It then voted although it had seen a lost stamp. The crash only delivered the late verdict.

## A failed attempt

A member announces only the lineages of members, as in 0.3.0. So in e1321bde, a node above every known member's ID counted as a member if a known member
announced it. In the seed, 11 then stopped at 10.8 s, and had been replaced by 13.7 s. We argued that this only brings forward a stop that a later handshake would cause.

That was wrong: a canceled learner's ID stays above all members until the next replacement. A model's independent test of the change restored such a learner beside a lagging
member that still listed it. That member's handshake then stopped both current ones, in 3 of 3 runs on real processes, and in none of 4 before the change. It takes one old
disk, of a node that has never voted, and leaves only the lagging member. That is worse than this bug, so the change was reverted.

`old_disk_of_a_canceled_learner_supersedes_no_member_whose_topology_lacks_it` has that schedule. It fails with e1321bde, and passes without it.
[An older variant](canceled-learner-stops-current-members.md) remains.

| Other option | Result |
| --- | --- |
| Trust the role that the restored node states itself | Rejected: the old disk of a removed or canceled member could then stop two current ones |
| Check the lineages again when the topology changes | Rejected: 11 would stop at 20.6 s, with the same outage |
| Let 11 forget the stamp, as a store does | Rejected: a member follows a leader that its topology lacks, so it may have diverged |
| Apply e1321bde, except to a node that the receiver knows to be removed | Not tried, since no time remained for an independent test |

## Open

The bug is open. Its expected failure is `member_that_saw_a_lost_stamp_of_a_successor_stops_although_its_topology_lacks_it`, in `torpor-witness`.

Even with a fix, the outage remains if the superseded member has not been replaced when the restored one is refused, for example because it was unreachable. Continuing with it would
risk the divergence that it stops for. That expected failure is `placement_service_keeps_a_majority_if_one_member_is_restored_twice`.

We played the latter once on real processes, with a partition. Commits failed, and `status` named the diverged member. We emptied both members, and ran
`recover --placement`. It took 2 s, every acknowledged write was readable, and `verify` passed.
