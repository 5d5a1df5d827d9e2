# A parent with an uncommitted change keeps the range of its child

**Found by** the simulator's seed 3003908, whose recorded description a script now confirms. **Fixed**, in two steps.

**How it shows.** A leader is cut off with a change in its log. The others split the region, and move both of the parent's other replicas to stores that the former
leader does not reach. When the child needs that store's vote, it stalls until the parent reaches one of its present voters.

**Cause.** An outdated parent is dropped only if its log has no change. Otherwise it may have helped to commit one, and the entries after it.

**Fix.** If the child's epoch directly follows the parent's, the split ended that epoch. A change of the peers in the parent's log has then lost, and the parent is dropped.

**What that left.** A later epoch of the child proves nothing, and an uncommitted split or step of a merge may be committed.
A model's independent test of this fix never saw it act on real processes (9 runs): the placement service repeats the lost change before the split, which makes the child's epoch a later one.

| Option | Why not |
| --- | --- |
| Drop it if the change is no split, with its log's end as the floor | Its own region can then lack a source that may create it again. An uncommitted split would still block |
| Let the child become log-only beside the parent | It could not pull, and the parent's later split and its replay would meet an existing child |

Neither was built at first: each touches the rules that keep a second copy, for a stall that needs two faults and four changes.

**Second fix** (72af0a4b). The child becomes log-only beside the parent once two other voters are known to hold its state, and a late local split gives it the rows.

**Tests.** `parent_whose_uncommitted_change_lost_to_the_split_vacates_the_range_of_a_child` fails without the fix.
`changed_child_advances_behind_a_parent_with_an_uncommitted_change` was an expected failure until the second one. Without the change,
`parent_whose_voters_have_moved_out_of_reach_vacates_the_range_of_a_child` passes.
