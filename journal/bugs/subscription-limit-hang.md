# Beyond 1,024 feeds for each store, a consumer hung

**Found by.** A model's independent test of the documented limits.

**Symptom.** With 3,328 consumed shards on three stores, `torpor feed` printed nothing and no error for 30 s.

**Cause.** The consumer retried the refusal without end, and no document named the limit.

**Fix.** A feed ends with `overloaded` once a store has refused it for 2.5 s, and no other store of one of the waiting
regions answers its polls. The manual states the limit.

**Options.** A limit of 16,384, for every shard of every feed, would cost a store 160,000 polls a second. Not built.

**Test.** `feed_fails_only_if_every_store_of_a_region_is_full`.
