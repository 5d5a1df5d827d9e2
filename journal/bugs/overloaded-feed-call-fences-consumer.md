# A `Feed` call that was refused for memory fenced the running consumer

**Found by** a model's independent test of the [limit on regions](feed-shards-exceed-memory-and-stall-failover.md), which had caused it.

**How it showed.** At a store with 25 calls of 20,000 regions, a further call got `overloaded`, and the shard's running consumer ended with `fenced`.

**Cause.** The store attached the consumer first, and charged the regions later, as it loaded their routes.

**Fix.** For a named feed, the store reads the definition and the routes, and charges them before the attachment. After that, the call is never refused for
its regions: those of later splits are charged above the limit.

**Rejected.** Admitting a call while any memory is free. All shards of a feed start at once, so all would pass before the first is charged.

**Cost.** The start of such a call loads its routes twice, and makes one more request to the placement service. It was not measured.

**Test.** `limits/overloaded_feed_call_fences_nobody`.
