# The plan of `recover --lost` did not name a store that it adds

**Found by** a model's independent test of the fixes to the operator's tools.

**Symptom.** Since 6a6ce27, a store that is down during its removal counts as lost. If it was only paused, resuming it would avoid the gap, but the plan never names it.

**Cause.** The plan prints regions, and no store IDs.

**Fix.** The command and `Admin.RecoverRegions` name each store of `LostRegions::lost_stores` that the operator did not name, and whose
removal is incomplete. With `--json` the warning goes to standard error, so the output has no new type of line. A first fix only stated the rule.

**Test.** `operations/recover_plan_omits_store_in_removal.py`. It covers the command's text output and `added_lost_store_ids`.
