# Open: keys expire late during a drain

**Found by** the independent audit's scenario `collection`, in two of two runs on seven cores that were 87 and 92% busy.

**How it shows.** While a store is drained and refilled, beside splits, merges and moves, one and two keys were deleted 2.03 to 2.15 s after their deadlines.
The bound without a fault is 2 s.

**Cause.** Not traced. The feeds' lag in that phase was 2.2 and 2.4 s, against about 1.4 s before it.

**Test.** `make audit-test ARGUMENTS="--scenario collection"` reports `late_expiry`. No smaller test shows it yet.
