# Frequent splits made `ok-to-stop` refuse a healthy cluster

**Found by.** A model's independent test of faults. 26897c9 has it too.

**How it showed.** With one split a second, 12 to 14 of 15 checks said "its replicas are catching up", and none without splits.

**Cause.** A new child's leader sends its first probe by starting with an expired retransmission deadline. Every expiry also reported the follower as
stalled, although this one had not been sent anything. That marked both followers' stores for 1.5 s, which delayed drains and removals too.

**Fix.** The first probe reports nothing. A follower that does not answer it is reported three rounds later, as for any entry, and an unreachable one at once.
No rule of the placement service changes: a voter that lacks the split has an old resolved timestamp, and fails its audit.

**Considered, not built.** Waiting for the mark to end does not help, since the next split renews it. Ignoring every mark of a new child would leave only
the audits to find a voter that lacks the child, and their counts can hide one during splits.

**Tests.** `store_may_stop_while_a_region_splits_each_second` and `store_may_stop_at_any_time_after_a_split` fail without the fix.
`store_may_not_stop_from_the_moment_that_another_voter_misses_a_split` passes before and after it.
