# A recovery moved a dropped or failed feed forward

**Found by** a model's independent test of the operator's tools. It was caused by [an earlier fix](recovered-feed-starts-below-history.md), and never released.

**Symptom.** The survivor had missed a `feed drop`, or the failure of a shard at its `--max-hold`. After `recover --placement` the feed was active at the
collection point, and its consumer got 0 of 3 transactions without an error. A feed whose consumer was up to date failed instead, if the survivor had been down for
longer than its `--max-hold`.

**Cause.** The recovery raised each stale position to the stores' collection point, as if only acknowledgements released history. It judged a possible
failure by the survivor's record of elapsed time, which underestimates ages.

**Fix.** Nothing is inferred from the collection point. The excerpt that the stores save now has every shard, so a recovery adopts real acknowledgements
and failures. A feed that a strictly newer excerpt lacks is removed. An upper bound of the age would have fixed only the failure, and not the drop.

**Cost.** Version 5 has no excerpt, so a stale position below the collection point gets `too_old`, as in 0.3.0. So does one whose last second of
acknowledgements released history that a store has already collected. The consumer's own checkpoint works in both cases. The excerpt has about 50 more bytes for each shard.

**Test.** `stale_feed_moves_only_to_what_the_excerpt_shows_and_a_change_log_is_kept`.
