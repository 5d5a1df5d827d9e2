# One lost check started campaigns between the slices of a round

**Found by** the simulator's seed 110005840, at 74f187dc.

**How it showed.** After a cut of 150 ms, a store requested pre-votes for idle regions. It followed their leader again 50 µs later.

**Cause.** The check that reset the session also repeated every claim, so the session never counted as unsynchronized. The worker discarded the old claims, and examined
the new ones in slices. Between two slices, the election timers fired for the regions that were not examined yet. That needs a follower with the first turn, as while the leader
is on probation. By the code, default settings need only a few hundred shared regions for each worker.

**Fix.** In a round with a session reset, no election timer fires until all received claims are examined. The seed passes with this change alone.

**Cost.** Such a round delays campaigns by at most its own duration, which is 20 ms and one batch.

**Test.** `lost_check_starts_no_campaign_between_the_slices_of_a_round`. Its first version had no probation, and passed without the fix.
