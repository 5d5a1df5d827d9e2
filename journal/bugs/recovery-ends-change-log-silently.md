# A recovery ended a continuous backup silently

**Found by** a model's independent test of the operator's tools.

**Symptom.** After `recover --placement` without a survivor, no store wrote the change log. `status` was `healthy`, and no alert could fire.

**Cause.** The log is a named feed, which was lost. Other feeds have consumers that notice.

**Fix.** The stores' excerpt has the definition of each log, and a recovery creates a missing one at its saved position. The log then continues, or stalls at a gap and
shows its lag. Other feeds stay lost, since the documented procedure creates them again.

**What remains.** Version 5 has no excerpt. After a gap or a rollback, a log needs a new full backup, which only an operator starts.

**Test.** `stale_feed_moves_only_to_what_the_excerpt_shows_and_a_change_log_is_kept`.
