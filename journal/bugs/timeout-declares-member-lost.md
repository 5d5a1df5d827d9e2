# A timeout declared a member lost, and no procedure recovered without it

**Found by** a model's independent tests of the placement service and of the operator's tools, on real processes in 3 of 3 and 4 of 4 runs.

**Symptoms.** A member is replaced while it is down and the stores of two zones are cut off. It later resumes beside another member's old
disk, and an acknowledged feed is gone. If instead those stores and the placement leader were really lost, the replacement never ended,
`recover --lost` timed out, and `recover --placement` was refused because two members ran.

**Cause.** Without the predecessor, only stores of two zones make an entry safe. After 3 s the replacement continued without them, and told
nobody. That exception did not cover the gate of a new leader.

**Fix.** The timeout is deleted, so such a replacement waits. `recover --placement` accepts two surviving members if `--lost` names stores
of two zones and no store gets timestamps. It continues from the newer survivor, and fences the lost nodes like any recovery.

| Option | Result |
| --- | --- |
| Finish the replacement, and still be safe | Impossible: the predecessor, the old disk and those stores are exactly a cluster whose third zone is cut off, which must serve |
| Name the member in `recover --lost` | Not built: the declaration would itself be an entry that cannot become safe, and every hold and the gate would need an exception |

**Cost.** While the stores of two zones are unreachable, a member that is down cannot be replaced. The service is stalled then in any
case. The recovery restarts every store, and every consumer of a named feed must restart. That wait breaks the promise that a member can be replaced while two run,
so it is a known issue, with the expected failure `dead_member_is_replaced_while_the_stores_of_two_zones_are_down`.

**Tests.** `uncertified_join_is_not_answered_although_the_predecessor_stays_down`,
`uncertified_replacement_does_not_end_although_the_predecessor_stays_down`, and
`two_members_are_recovered_once_their_witnesses_are_named_as_lost`.
