# A user's feed named `placement-recovery` was taken for a recovery's hold

**Found by.** A model's independent test of the operator's tools.

**How it showed.** `feed create --if-not-exists` failed, and blamed a recovery that had never run. The feed was also left out of the health checks.

A model's reading of the code then showed that a recovery replaced such a feed, and so lost its definition and checkpoints.

**Cause.** Only the name identified the hold.

**Fix.** The hold's `max_hold` has one extra nanosecond, which the API's milliseconds cannot express, so no format changes. A stored hold of 26897c9
is recognized by its `max_hold`, which exceeds 7 days by exactly the milliseconds from its start to its creation. If someone has moved that older hold's
checkpoint, it counts as a user's feed. A recovery replaces only a hold. If a user's feed has the name, it takes `placement-recovery-2`, and prints that.

**What failed.** Requiring a `max_hold` of 7 days or more still matched users' feeds. Reserving the name would refuse one that 26897c9 accepts.

**Test.** `recoveries_keep_a_feed_of_a_user_with_the_name_of_their_hold`, `recovery_hold_of_an_earlier_version_is_recognized_and_replaced`,
`feed_of_a_user_with_the_name_of_the_recovery_hold_blocks_no_creation` and `hold_is_neither_a_late_nor_a_failed_feed`.
