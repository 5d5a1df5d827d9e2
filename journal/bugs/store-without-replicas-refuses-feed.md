# A store without replicas refused Feed calls in a placement outage

**Found by** a model's comparison of the fixes with the released promises. It was a regression of [this fix](two-crashes-end-feed-calls.md).

**How it showed.** After 2 s without timestamps, new `Feed` and `AcknowledgeFeed` calls got `unavailable` at a healthy store.

**Cause.** Such a store has no neighbors for its failure detector, and counted as having lost them.

**Fix.** While it lacks timestamps, it runs the isolation check in the background, and refuses calls only if that finds it cut off.
A check for each call would cost a consumer 0.6 s at every such store of an isolated zone.

**Cost.** In a partition, its immediate refusals begin up to 0.7 s later.

**Test.** `tests/processes/limits/feed_call_at_store_without_replicas.py`.
