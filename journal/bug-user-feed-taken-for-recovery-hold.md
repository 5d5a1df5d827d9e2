# A user's feed named `placement-recovery` was taken for a recovery's hold

**Found by.** A model's independent test of the operator's tools.

**How it showed.** `feed create --if-not-exists` failed, and blamed a recovery that had never run. The feed was also left out of the health checks.

**Cause.** Only the name identified the hold.

**Fix.** The hold must also have a recovery's `max_hold`, of 7 days or more. That recognizes the stored holds of 26897c9, which a new field would not.

**Not changed.** A user's feed with that name and such a `max_hold` still counts as the hold, and a recovery replaces any feed of that name.
Reserving the name would end both, but would refuse a name that 26897c9 accepts.

**Test.** `feed_of_a_user_with_the_name_of_the_recovery_hold_blocks_no_creation` and `hold_is_neither_a_late_nor_a_failed_feed`.
