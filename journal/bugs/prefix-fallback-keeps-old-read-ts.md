# One update of a restored row failed a prefix restore on a slow link

**Found by** a model's independent test of [the read of the whole prefix](prefix-restore-fails-on-slow-link.md).

**Symptom.** With 1.5 Mbit/s, two rows of 1 MB and two regions, an application updated the first restored row once. The restore uploaded the second until its timeout, and then refused
its own row, as did its resumption. That happened in 4 of 4 runs (67 to 151 s). Without the update it took 22 s, and 70d16637 passed 3 of 3.

**Cause.** The read of the whole prefix had the `read_ts` of the window, so it conflicted with every write since then, even with the run's own first row.

**Fix.** It reads from the timestamp up to which the history shows no other restore. A feed of the row's key must first show no write between the two timestamps, since a read
would miss a put and its deletion. If that feed shows one, or fails, the old `read_ts` stays.

**Cost.** One short feed for each such upload.

**Test.** `bulk/prefix_fallback_keeps_old_read_ts`, whose proxy delays every upload that has a deadline. The tester's script passed 2 of 2 with the fix, in 34 s.
