# `status` kept the replica count of a dead store

**Found by** a model's independent test of the operator's tools.

**Symptom.** A store dies, and its replicas are rebuilt. `node list` shows 0 replicas for it, and `status` still shows its last replicas and leaders.

**Cause.** A status passed on each store's latest report, however old.

**Fix.** For a store that is down, the member takes the replica count from the directory, and reports no leader and no awake replica. No encoding changes.

**Test.** `status_of_a_dead_store_counts_the_replicas_that_are_not_rebuilt`.
