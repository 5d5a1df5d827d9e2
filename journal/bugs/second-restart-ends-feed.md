# A second restart of every node ended a feed that had just passed a long outage

**Found by** the simulator, with seed 94012141 at 71c55373.

**Symptom.** With a retention of 5 s, a feed at 32.1 s ended with `too_old`, after a restart of every node at 34.5 s.

**Cause,** as read from its trace. An earlier outage had lasted from 11.4 to 28.3 s. The feed's last committed bound was for 11.0 s, so its digest still began
there, and it had requested a hold for that. But a hold reaches at most 15 s beyond the retention, and that limit counts the outage, in which nothing was written.

**Fix.** From version 6 on, the limit leaves out the outages, which the timelines record. Version 6 already allowed one more retention, which by these numbers would have sufficed, but
not for a longer outage. Members apply the limit, so it cannot change before the finalization.

**Cost.** None in data, since an outage has no versions.

**Test.** `limit_of_a_digest_hold_does_not_count_an_outage`. The simulator cannot finalize version 6.

## Open before the finalization

Seed 131001700 has the same cause. With a retention of 5 s, a consumer that took 2 s for each batch had fallen behind across two outages. Until 24.8 s its feed requested a hold for
4.0 s. It reached 28.7 s, but every node restarted at 29.9 s, before its next bound. So its digest still began at 4.0 s, and the stores had collected up to 9.9 s, which is the limit of version 5.
By these numbers, that of version 6 would have kept everything. The position was within the retention, so the run was within the assumptions.

Members of 0.3.0 compute the same safe point, so the limit stays. Accepting the position without its digest could continue an abandoned history.
`slow_feed_that_has_just_passed_an_outage_survives_a_second_restart` is the expected failure. It also shows that a feed continues from the plain timestamp in the error.

Since 0.5.0 no cluster serves at version 5, the simulator runs versions 6 and 7, and that script passes.
