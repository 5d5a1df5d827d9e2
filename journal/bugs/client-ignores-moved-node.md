# A running Rust client ignored a known node at a new address

**Found by** a model's review of [the rediscovery](client-never-redials-endpoints.md).

**Symptom.** A client reached no member, and missed the moves of all stores to new addresses. Its feed then printed nothing, although one of its endpoints answered.

**Cause.** The rediscovery took a topology only from a node that was newer than all known ones.

**Fix.** Any other node is asked again, with the request of the ordinary address refresh, which only a member with a leader answers.

**Test.** `tests/processes/operations/client_finds_moved_nodes.py`.
