# Open: the plan of `recover --lost` does not name a store that it adds

**Found by** a model's independent test of the fixes to the operator's tools.

**Symptom.** Since 6a6ce27, a store that is down during its removal counts as lost. If it was only paused, resuming it would avoid the gap, but the plan never names it.

**Cause.** The plan prints regions, and no store IDs.

**Fix.** In part: the plan now states the rule. The IDs are in `LostRegions::lost_stores`, and are not printed yet.

**Test.** `operations/recover_plan_omits_store_in_removal.py` is expected to fail.
