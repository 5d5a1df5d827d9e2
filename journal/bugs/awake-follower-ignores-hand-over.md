# A follower that was awake for a feed ignored a hand-over

**Found by** the simulator's seed 110000361, at 74f187dc.

**How it showed.** An idle region sent a hand-over 4.6 s after the previous one, which the preferred leader had not answered. The region had no budget left for it.

**Cause.** A replica stays awake for up to 10 s while a feed of its store has not read its writes. Its leader has no such feed, so it hibernated, and handed over in a list.
Only a hibernated replica accepts that. The leader's store then returned no leadership of any region to that store for `leader_return_delay`.

**Fix.** A follower that gets a listed hand-over first hibernates, under the usual conditions except the feed's backlog. The seed passes with this change alone.

Treating the item as a `TimeoutNow` was rejected: it would wake all three replicas, at the higher rate of listed returns.

**Cost.** The feed reads that region's unsent writes from the engine.

**Test.** `leadership_returns_to_a_follower_that_is_awake_for_the_backlog_of_a_feed`.
