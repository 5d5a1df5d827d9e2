# The placement service had no leader after a member had missed a replacement

**Found by** the simulator's seeds 3303472 and 3402684. **Fixed.**

**How it showed.** A connected majority of the members elected no leader until a failed member returned, so no timestamp was issued.

**Causes.**

- A candidate allows its election twice the sync time of the fastest voter that it hears. A member that had missed the replacement
  sent the successor nothing but answers. So the successor heard only a member with a hung disk, and never asked again.
- A membership takes effect when it is applied, and only a leader announced commits. The replaced member had applied its demotion and had
  the longest log, so it neither campaigned nor granted a vote. The others were still joint, and needed that vote. By argument, a successor
  with the longest log that still takes itself for a learner blocks the others in the same way.

**Fix.** A member sends its presence to every recent sender that it neither lists nor has removed. Every message between members carries the sender's commit position.

**Options.** A cap on the election's duration would keep two members with slow disks from ever finishing one. A commit notice from the
demoted member alone, as in a region, would not reach the successor that takes itself for a learner.

**Cost.** A few bytes in each message between members.

**Tests.** `member_that_missed_a_replacement_elects_the_successor_beside_a_hung_disk` and
`demoted_member_tells_the_candidates_that_the_joint_configuration_has_ended` fail without the fix. A temporary script with random delays, cuts and
one lasting failure during a replacement stalled in 1 of 2,000 runs before the fix, and in none of 6,000 after it.
