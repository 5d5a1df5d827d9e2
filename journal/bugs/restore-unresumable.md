# An interrupted restore lost its hold, and could not resume

**Found by.** A model's independent test of the bulk commands.

**How it showed.** After a second run on full disks, or a verification that outlasted the retention, the next run was
refused for good.

**Cause.** The hold moved to the new run's timestamp before the marker stored it, and that timestamp was taken before
the verification.

**Fix.** The timestamp is taken after the verification, and the hold only ever moves to what the stored marker has. It
therefore also advances during a long restore.

**Test.** `restore_holds_the_history_of_its_marker_after_a_slow_verification`.
