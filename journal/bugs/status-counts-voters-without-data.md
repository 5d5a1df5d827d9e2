# Open: `status` counts voters that have no data yet

**Found by** a model's test of `recover --lost`. In one run, `status` said `healthy` for 2.4 s while a region had a single copy.

**Cause.** `under_replicated` counts a region's live voters, including those that are still receiving their snapshot.

**Fix and test.** None was tried, and no test shows it.
