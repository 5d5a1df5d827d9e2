# `--max-hold` failed a shard up to 60 s early during a clock step

**Found by** a model's independent test of the fixes to the operator's tools. 26897c9 has it too.

**Symptom.** Nine seconds after the members restarted two hours ahead, shards with holds of 20 to 60 s had failed.

**Cause.** `raise_store_point` added `MAX_COLLECTION_STEP` to the time that ignores the step. Only without a step did the timestamp bound cap that,
and the bound itself is up to 250 ms ahead.

**Fix.** `--max-hold` is measured by the same time as the retention: the collection point plus the retention. Leaders propose the new entry
`CollectHistory`. `CollectSpans` keeps its meaning, so an earlier version's log replays to the same state.

**A step of at most a minute** still counted as elapsed time, for the retention too. A smaller threshold was not tried: it would take a
short restart of a whole cluster, or a leader's pause, for a step, and delay collection after each. [Replicated elapsed time](../elapsed-time.md) later fixed that.

**Tests.** `shard_fails_at_its_max_hold_while_a_clock_step_is_ignored`, `entry_of_an_earlier_format_fails_the_same_shard_in_a_replay` and
`timing/max_hold_fails_shard_early.py`. `shard_fails_at_its_max_hold_after_a_clock_step_below_a_minute` was an expected failure.
