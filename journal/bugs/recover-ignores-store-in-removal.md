# `recover --lost` said that nothing was lost, beside a dead store in removal

**Found by** a model's independent test of the operator's tools. One store died and was replaced, and a second died during the rebuild. No region had a
majority, but the plan for the second store said `nothing is lost`, and `--yes` failed.

**Cause.** The recovery added only stores whose removal was complete. A dead store stays in removal while a region names it, and
`node list` shows both states as `removed`.

**Fix.** A store in removal that is down, and shares a region with a named store, is treated as if it had been named. Adding it to the list of
removed stores would not have been safe: it may restart with its data, so it must have been silent for 15 s, and be fenced. One that
shares no region with a lost store is left alone, since its regions may yet need it.

**Test.** `store_that_is_down_and_still_being_removed_counts_as_lost`.
