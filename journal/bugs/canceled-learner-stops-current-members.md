# The old disk of a canceled learner stops both current members

**Found by** a model's independent test of [a change that was then reverted](lagging-member-ignores-lost-stamp.md#a-failed-attempt). This variant is older, and is **open**.
Release 0.3.0 refuses the cancellation. Only one node has an old disk, and it has never voted, so the schedule is within the assumptions.

## How it showed

1. Learner 7 joins. Member 3 is cut off while it lists 7, and the disk of 7 is copied.
2. `node remove 7` cancels the replacement. No node joins afterwards.
3. 7 starts from the copy while members 1 and 2 are unreachable. Member 3 and the stores register it.
4. 7 is killed, and the network heals. 1 and 2 stop with "node 7 has registered an old disk", and commits fail.

On real processes, 74f187dc failed 4 of 4 runs. Under a load of transactions it failed 5 of 7. A restart of the two members does not help.

## Cause

The handshake of member 3 repeats the lineage of 7, which lacks a stamp that 1 and 2 have seen. `Topology::merge` cannot tell a removed node with the highest ID from one that
is newer than the update, and keeps it. So both still count 7 as a member, although their directory has removed it, and are superseded. A node that joins later ends this.

## What is lost

The stop deletes nothing, and the warning that acknowledged writes may be lost is false here. We ran `recover --placement` after the five failures above. Three clients had
written transactions across two regions, and a feed had been created while member 3 was cut off.

| The two stopped members | Runs | Acknowledged transactions | The feed | `verify` |
| --- | --- | --- | --- | --- |
| Keep running on their disks | 3 | All 1,203 are complete | Kept | Passes |
| Are emptied first | 2 | All 1,047 are complete | **Lost**, as the report warns | Passes |

The recovery reads a stopped member's state too, so the operator must not empty those two. Otherwise the only survivor is the lagging member, which also lacks their decisions.
In four runs the recovery rolled back one to three transactions in doubt, none of them acknowledged, and so left a gap that feeds must accept.

## Why it stays

A member could ignore the lineage of a node that its own applied directory has removed as a learner. We did not try that. The last change of this rule had just caused a worse
outage, and no time remained for an independent test of another.

**Expected failure.** `placement_service_keeps_a_majority_if_a_canceled_learner_is_restored`. It first checks that all members serve if the learner's disk is current.
