# An oversized checkpoint hung a store

**Found by** a model's independent test of the limits and roles.

**Symptom.** Eight read-only `Feed` and `Scan` calls with a self-made checkpoint of 300,000 spans kept every core of a store busy for minutes.

**Cause.** The parser had no limit, and `Progress::new` was quadratic in overlapping spans. `CheckpointTable` also compared each change with every
span.

**Fix.** The parser refuses text above 192 KiB, and more spans, origins or scan key bytes than a feed can issue. A limit alone would leave 16 million
comparisons for the 5,734 spans of a valid checkpoint, so `Progress` is now one sorted list of steps, built by a sweep, and `CheckpointTable` uses it
too. A page token has at most 16 KiB. Only the position of its checkpoint is used, since a self-made digest would start a replay of every key. A feed
accepts at most 10,000 gaps.

**Test.** `largest_checkpoint_is_accepted_and_each_larger_one_is_refused` and `overlapping_spans_take_one_step_for_each_distinct_bound`.
