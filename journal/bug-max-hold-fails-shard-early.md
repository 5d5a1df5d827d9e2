# Open: `--max-hold` fails a shard up to 60 s early during a clock step

**Found by** a model's independent test of the fixes to the operator's tools. 26897c9 has it too.

**Symptom.** Nine seconds after the members restarted two hours ahead, shards with holds of 20 to 60 s had failed.

**Cause.** `raise_store_point` adds `MAX_COLLECTION_STEP` to the time that ignores the step. Only without a step does the timestamp bound cap that.

**Fix.** None was tried. That function applies log entries, so a change must not alter the replay of an earlier version's log.

**Test.** `timing/max_hold_fails_shard_early.py` is expected to fail.
