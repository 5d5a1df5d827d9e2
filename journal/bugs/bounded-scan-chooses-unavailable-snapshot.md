# A bounded scan chose a snapshot that a later region could not serve

**Found by** repeating the test of [another bounded scan](bounded-scan-waits-for-its-timeout.md), which timed out without a row in 7 of 24 runs. Before that fix and the one that it corrects, it did in 5 of 8.

**Symptom.** The first region of a scan has resolved a later timestamp than the second, which has no majority. The scan times out, although both could serve an older snapshot within `max_staleness`.

**Cause.** The first response fixes the snapshot.

**Fix.** Each second in which the page waits for a later region, the router asks that region for one row at its own bounded snapshot. If that is earlier than the page's, and over 3 s old, the page starts again at it.
Any snapshot that a replica chooses is within the bound, so a wrong guess costs only time and freshness.

**Cost.** That read of one row each second, and a timer for each later region of a bounded page.

**Test.** `operations/bounded_scan_chooses_unavailable_snapshot`. It now puts the first region's leader on a store that survives, and then failed 4 of 4 runs without the fix.

A model's independent test then stopped the majorities of two regions, the later one first. The wait before the restart had used up the time for filling the page, so that ended before the second region, and the
scan timed out with 4 of 12 rows. A restarted page now fills for a quarter of the remaining timeout. `operations/bounded_scan_restart_truncates_page` shows it.

## Open

A later page cannot change the snapshot, since the caller has the first one's rows. So a scan still times out if its first page ends before the region without a majority. Choosing a snapshot that every region can serve would take a read
of each before the first row. `get_many` also lets its first region choose, by the code.

A restarted page that is not the last one is still [offered a later snapshot](bounded-scan-waits-for-its-timeout.md). That try can take the rest of the timeout, so a scan with a checkpoint fails, as a model's independent test showed. Skipping it after a restart was not tried. `operations/bounded_scan_spends_timeout_on_replacement` is expected to fail.

**Test.** `operations/bounded_scan_stalls_at_later_page` is expected to fail.
