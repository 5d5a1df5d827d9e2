# The budgets' shared total let feeds refuse other clients' calls

**Found by** a model's independent test of the [fix for the largest calls](largest-calls-exceed-small-store.md). It was a regression of that fix.

**How it showed.** A hundred live `Feed` calls paused within one value of 1 MB. For 10 s, every put of 200 KB by another client got `overloaded`, in a store that used 158 of its
244 MiB. And beside two idle feeds with 32 MB of ranges, a `Batch` message of 60 MB never started.

**Cause.** The budgets shared a total. Feeds charge what already exists, also above their own limit, and a shared value once for each call. Ranges stay charged as long as their call runs.

**Fix.** The total is removed, so each kind of call has its own budget again. Capping each budget's part at its limit would have fixed only the first case.

**Cost.** The largest calls of several kinds at once [exceed a small store](largest-calls-exceed-small-store.md#open) again, which had been the smaller bug.

**Tests.** `paused_live_feeds_refuse_no_write.py` and `idle_feeds_block_no_large_batch.py` in `tests/processes/limits`.
