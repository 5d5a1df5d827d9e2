# A backup identified the recovery hold by its name

**Found by** a model's review of the code.

**Symptom.** A user's feed named `placement-recovery` was left out of backups, and the hold `placement-recovery-2` was saved as a user's feed.

**Cause.** The placement service identifies the hold by its definition, and the backup had its own rule.

**Fix.** Both use `torpor_proto::recovery_hold`.

**Test.** `recovery_hold_is_identified_by_its_definition`.
