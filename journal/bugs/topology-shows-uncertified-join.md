# `status` showed a join that was not certified

**Found by** a model's independent test of the operator's tools.

**Symptom.** One member is down, and the other two reach stores of only one zone. A store joins and gets no answer, but `status` lists it. A member then returns to an old disk, the entry is
lost, and another store gets that ID. Every node's topology was right again once the links had returned, and no write was lost.

**Cause.** A member answered status requests from its applied state, and the leader listed the nodes from its own. Only the answer to the join waited for the certification.

**Fix.** The status and the list of nodes show a store only once its join is safe. A member records the index at which it applied each new ID, and compares it with the safe index, as for the GC
safe points. A member that restarts without a majority has no safe index, so three other facts also count: the last safe witness sets name the ID, the store has reported, or it has a voter.

**Cost.** After such a restart, the status can omit an empty store that has joined and never run.

**Not changed.** The topology that nodes and clients use for their connections can still name that store. A store must find itself and a member's successor there before the next safe index
arrives, so filtering it would add a wait to every join.

| Option | Why not |
| --- | --- |
| Answer from a copy of all nodes as of the safe index | A status should also answer after a restart without a majority |
| Skip node IDs at each election, as for region IDs | An old disk does not know how many were skipped since |

**Test.** `status_omits_a_store_whose_join_is_not_certified`.
