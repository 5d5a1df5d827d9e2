# A store's join stalled a placement service of two members

**Found by** a model's independent test of the operator's tools.

**Symptom.** One zone was down, and so were four of another zone's five stores. The cluster served. When a sixth store joined that zone, all commits stopped, and the store never started.

**Cause.** Two members answer only once stores of two zones certify their entries. A zone of six needs two stores for that. The second would have been the new
one, which waited for the certificate of its own join.

**Fix.** A join that raises its zone's required count is checked with the rule of `ok-to-stop`, on the resulting topology. If that fails, the store logs the reason and
tries again. Any other join, such as a replacement at the same address, is unaffected. The same stall after `node drain --undo` ended when
[drained stores counted again](drained-stores-stall-placement.md).

**Not chosen.** Counting a store only from its first report changes the witnesses' quorums, and the last such change could lose a write.

**Cost and limit.** That store joins only once a failed node is started or removed. A node that fails within 2.5 s before the join still counts as running, and the stall then lasts until one returns.

**Test.** `join_waits_while_it_would_leave_two_members_without_their_witnesses`.
