# Dropping a feed during its initial scan stalled a change log

**Found by** a model's independent test of [the concurrent read of the catalog](log-lags-with-feeds-of-past-start.md).

**Symptom.** Beside 50 feeds of 256 shards with a past start, about 8 feeds with an initial scan were created and dropped each second. The log lagged by 16 and 26 s within 25 s, in 2 of 2 runs.
Without the initial scans it lagged by 2 s, and 70d16637 by 2 and 8 s.

**Cause.** The catalog, and so the segment, failed if a listed feed was dropped before the read of its scan's keys. The wait for a permit had widened that window.

**Fix.** If that read is refused and a new list lacks the feed, the catalog omits it, as a repetition would. The recorded changes are read afterwards, so they have the drop.

A later test found that a feed that was created again still failed the read, in 3 of 29 backups, so the comparison includes `created_ts`.

**Cost.** One more list for each such feed.

**Test.** `bulk/backup_omits_feed_dropped_during_its_read`, whose proxy drops the feed between the two requests, and in a second backup creates it again. The tester's script lagged by 2 s with the fix, in one run.
