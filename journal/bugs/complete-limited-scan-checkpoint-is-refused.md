# The checkpoint of a complete scan was refused if its limit equalled the row count

**Found by** a model's second test of the checkpoint fixes. It was a regression of [that fix](limited-scan-checkpoint-omits-rows.md).

**Symptom.** `scan --checkpoint --limit 3` returned all 3 rows, but `feed create --from` refused its checkpoint as unfinished.

**Cause.** A full page has a remaining range even if that holds no row.

**Fix.** After a full page, a scan with checkpoints reads one more row of the same snapshot, and drops the range that it finds empty. If that read
fails, the checkpoint stays unfinished, which skips nothing.

**Cost.** One more read for each full page of such a scan.

**A related bug,** which has [its own entry](successor-feed-refused-without-total.md). A second feed that was created at the first one's checkpoint refuses a much later checkpoint of a restarted consumer of the first. That
checkpoint does not show where its consumer began, so it looks like one that skips changes. The error now says when a seek is the right remedy.

**Test.** `feed_delivers_the_rest_of_a_limited_scan_and_refuses_a_reverse_one`.
