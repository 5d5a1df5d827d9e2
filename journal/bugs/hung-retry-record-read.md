# A leader kept its regions while its resends waited for a hung disk

**Found by** a model's independent test of the core.

**Symptom.** While one store could not read its table files, every resend got `outcome_unknown` for 45 s, and `status` was `healthy`.

**Cause.** Only gets and scans told the watchdog about themselves.

**Fix.** So do the reads of retry records, changes, history, partition hashes, log pages and snapshot chunks, and the inspection of a range.
Timing each whole call would have reported a slow disk as a hung one, so the long ones record each step.

**Test.** `each_kind_of_read_that_hangs_is_reported`.
