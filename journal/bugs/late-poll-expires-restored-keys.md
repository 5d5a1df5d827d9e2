# A store that missed a restore's hold expired its keys

**Found by** a model's reading of the journal, and then reproduced on processes.

**Symptom.** The placement members were paused for 7 s just after a restore had created its hold. In 1 of 6 runs the restore failed, because an overdue key had expired.

**Cause.** A restore waits for one interval of the stores' polls, and a second. A store whose poll had failed kept expiring keys until its next one.

**Fix.** A store pauses expiry while its poll has taken over 750 ms, and after a failed one. The interval counts from the start of a poll, so a late answer does not
extend it. Asking each store for a confirmation would have to wait for one that hangs.

**Cost.** After an outage of the placement service, expiry can resume up to a second later.

**Test.** `expiry_pauses_while_a_poll_is_late_and_after_one_has_failed`.
