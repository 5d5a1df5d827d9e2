# A merge was rolled back without end

A model's independent test with delayed links found two forms, neither with a fault. With 180 ms between zones, a merge of idle regions was rolled back
about 20 times in 30 s: it takes 3.5 round trips, and its timeout was 500 ms. And under 300 cross-region transactions a second, the source never froze: it waited
for a moment without a lock, and kept granting them.

The source now refuses new locks while the merge waits for it, and their coordinators retry. The timeout is 500 ms longer with round trips of 100 ms or more, and
500 ms longer again after a rollback. A constant 1.5 s would have been simpler, but the source's resolved timestamp stalls that long whenever a
voter fails during a merge. That cost now arises only in a retry over slow links.

Test: `merge_completes_with_long_round_trips_and_under_cross_region_transactions`.
