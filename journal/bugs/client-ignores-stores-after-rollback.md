# A running client ignored the stores after a rollback of every node

**Found by.** A model's independent test of the operator's tools.

**How it showed.** If every store had been replaced after the copy, a running client failed every request, while a new one worked.

**Cause.** `Topology::merge` never accepts a node that it has seen removed.

**Fix.** A client adopts the topology of a member with a leader if that lists such a node. It also empties its route cache, without which
it kept asking the removed stores.

A second independent test moved a region to stores that had joined after the copy, and removed none. So a topology that lacks the
client's newest node counts too.

**Test.** `client_keeps_routes_to_abandoned_stores.py`, beside
`tests/processes/operations/client_ignores_stores_after_rollback.py`.
