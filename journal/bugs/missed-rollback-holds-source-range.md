# A target that had missed the rollback of its merge kept the source's range

**Found by** a model that reviewed the [ownership of ranges](../range-ownership.md).

**How it showed.** A store was cut from the target's leader during a merge, which rolled back. Its replica of the source later needed a rebuild. The
offer stayed blocked for as long as the cut lasted, so the source had two copies.

**Cause.** A prepared target holds the source's range, and only its own log ended that hold.

**Fix.** The target asks the local source about the merge in every round. If that replica, or its blocked offer, has a later epoch, the merge can
never commit. A target without a leader then shortens the prepared range to its own. The variant stays, so the rollback's entry still applies, also in
release 0.3.0. A restart before the next checkpoint restores the hold, and the next round releases it again.

Dropping the target like other outdated holders was rejected: a log-only voter can commit a rollback, so this replica may hold the second copy of a write.

**Test.** `target_that_missed_the_rollback_vacates_the_range_of_its_source`.
