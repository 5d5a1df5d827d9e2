# Open: a member shows a join that is not certified

**Found by** a model's independent test of the operator's tools.

**Symptom.** One member is down, and the other two reach stores of only one zone. A store joins and gets no answer, but `status` lists it. A member then returns to an old disk, the entry is
lost, and another store gets that ID. Every node's topology was right again once the links had returned, and no write was lost.

**Cause.** A member answers topology and status requests from its applied state. Only the leader's answers wait for the certification.

**Options.** None was built.

| Option | Obstacle |
| --- | --- |
| Answer from a copy of the nodes as of the safe index, as for the GC safe points | Stores must learn of a member's successor before they can certify it, so members would need an exception. A status should also answer without a majority |
| Skip node IDs at each election, as for region IDs | An old disk does not know how many were skipped since |

**Test.** `status_omits_a_store_whose_join_is_not_certified`, an expected failure.
