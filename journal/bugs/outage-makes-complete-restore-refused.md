# An outage made a complete restore refused for good

**Found by.** A model's independent test of the fixes for late requests.

**How it showed.** Two stores paused during the repetition of [a complete restore](complete-restore-is-refused.md).
That run and all later ones said that the cluster was not empty.

**Cause.** A timeout of the check counted as "not complete", and the refusal released the hold, which was the only
evidence.

**Fix.** A transient error ends the run, and keeps the hold.

**Test.** `restore_that_was_interrupted_after_its_last_commit_can_be_repeated` covers the check, but not the outage.
