# Frequent splits make `ok-to-stop` refuse a healthy cluster (open)

**Found by.** A model's independent test of faults. 26897c9 has it too.

**How it shows.** With one split a second, 12 to 14 of 15 checks say "its replicas are catching up", and none without splits.

**Likely cause, not traced.** A new child's follower counts as lagging for a round, which marks its whole store for 1.5 s.

**Considered, not built.** Waiting for the mark to end does not help, since the next split renews it. Ignoring it, or the marks of new children,
leaves only the audits to find a voter that has missed a split, and it has not been shown that they always do. A wrong approval is worse than a wrong refusal.

**Test.** `store_may_stop_while_a_region_splits_each_second`, expected to fail.
