# A hung consumer's `Feed` call kept its successor from starting

**Found by** a model's review of the [limit on regions](overloaded-feed-call-fences-consumer.md), and by a model's independent test of it.

**How it showed.** At a store whose memory for regions, or whose permits for old values, a feed's calls had used up, a new call of one of those shards got `overloaded`
for as long as the old connection stayed open.

**Cause.** A call is admitted before it attaches, so that a refusal fences nobody. The old call was therefore never fenced. A call that is not read would not have noticed its fence either.

**Fix.** A call for a shard that already has one at the store is admitted in its place: its regions are charged also above the limit, and it shares the permit. Once it has attached, it
ends the calls of its own and of earlier sessions. That drops their feeds at once, and a response that is not read a second later.

**Rejected.** Admitting it only if the old call has stalled. The hung consumer of an idle feed fills its window only after minutes.

**Still true.** A hung call whose successor starts at another store keeps its memory until its connection ends. There is at most one for each shard and store.

**Test.** `limits/hung_consumer_blocks_no_successor`. `limits/overloaded_feed_call_fences_nobody` now has its running consumer at another store, since
a call at the same one is no longer refused.
