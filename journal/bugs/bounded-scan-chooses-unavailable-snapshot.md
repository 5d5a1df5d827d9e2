# Open: a bounded scan chooses a snapshot that a later region cannot serve

**Found by** repeating the test of [another bounded scan](bounded-scan-waits-for-its-timeout.md), which timed out without a row in 7 of 24 runs. Before that fix and the one that it corrects, it did in 5 of 8.

**Symptom.** The first region of a scan has resolved a later timestamp than the second, which has no majority. The scan times out, although both could serve an older snapshot within `max_staleness`.

**Cause.** The first response fixes the snapshot.

**Not tried.** The router would have to ask the failing region for its own bounded snapshot, and read the page again at that. A later page could not do so.

**Test.** `operations/bounded_scan_chooses_unavailable_snapshot`, which is expected to fail.
