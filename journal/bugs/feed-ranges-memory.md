# The ranges of Feed calls were outside the memory budget

**Found by.** A model's independent test of the documented limits.

**Symptom.** 40 calls with 32 MB of bounds each held 1,363 MiB in a store of 256 MB.

**Cause.** The request's charge ended with the first response, and the feed kept its ranges.

**Fix.** A call charges its request, and 384 bytes for each range, for its lifetime. The budget is separate, because nothing
else could wait for that memory. Two of the calls are accepted, in 104 MiB. Each polled store keeps a copy too, also for Rust
clients, and now limits those to 100 MiB.

**Test.** `tests/processes/limits/feed_ranges_memory.py`, and `large_ranges_share_a_limit_that_refuses_no_small_feed`.
