# A change log lagged beside feeds that start in the past

**Found by** a model's independent test of [the totals in backups](successor-feed-refused-without-total.md).

**Symptom.** With 60 such feeds and a round trip of 100 ms, the log lagged by 22 s instead of 3 s.

**Cause.** For every segment, the catalog read the totals of one feed after the other.

**Fix.** It reads all feeds concurrently, with at most 1,024 requests in progress. That includes the keys of initial scans.

**Cost.** Each segment still needs one request for each such shard, and stores its total. The tester measured 1.72 MB instead of 0.77 MB for 60 feeds of 256 shards.

**Test.** `change_log/log_lags_with_feeds_of_past_start`.
