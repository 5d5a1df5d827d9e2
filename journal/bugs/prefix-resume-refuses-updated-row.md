# A prefix restore could not resume after an update of a restored row

**Found by** a model's independent test of the backup tools.

**Symptom.** An application updated a restored row, and the command was killed. The next run failed with "the prefix is not empty", whose advice would have deleted that update.

**Cause.** A window refused every stored row whose value differed from the backup's. It read the history only for [absent rows](prefix-restore-repeats-deleted-row.md).

**Fix.** It reads the history for such rows too, and refuses only those that no restore has written since the prefix was empty.

**Cost.** A second feed for a window with changed rows.

**Test.** `bulk/prefix_resume_refuses_updated_row`.
