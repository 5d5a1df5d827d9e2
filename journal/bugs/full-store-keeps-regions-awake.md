# Idle regions stayed awake while a full store lacked their voter

**Found by** a model's independent test of the core.

**Symptom.** 20 idle regions sent 960 messages in 5 s.

**Cause.** The full store dropped each offer silently, and the leader repeated it every three rounds.

**Fix.** The store answers `CreationDeferred` once it holds none of the region's deleted rows. The leader then treats that voter as down, and
hibernates. Each round checks, without a message, whether the store has space again or the majority may need the voter.

A model's independent test of this fix found one more case: a voter that had become log-only during an outage, and whose pull a restart had
ended, asked for offers for ever. Such a pull now resumes.

Creating every voter on a full store would have been simpler. But writes resume while a full store is down, and with ordered keys all of them are in new children.

**Tests.** `hazards/full_disks.rs`.
