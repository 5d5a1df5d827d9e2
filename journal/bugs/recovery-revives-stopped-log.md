# Open: before the finalization, a recovery starts a stopped change log again

**Found by** a model's review of the placement recovery, and confirmed by a test.

**Symptom.** The surviving member had missed `backup --stop`. After `recover --placement`, the log's feed was back, and the stores wrote 8 segments in 15 s.

**No answer is wrong.** The manifest has the log's end, so a restore ignores those segments. The next `backup` dropped the feed, and its increment restored exactly. After the finalization,
the stores' excerpt removes the feed.

**Not fixed.** Version 5 has no excerpt. A writer could read the manifest, but must not drop the feed: a stop saves the manifest before it holds the unwritten changes.

**Test.** `change_log/unfinalized_recovery_revives_stopped_log` is expected to fail.
