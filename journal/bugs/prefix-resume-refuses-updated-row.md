# A prefix restore could not resume after an update of a restored row

**Found by** a model's independent test of the backup tools.

**Symptom.** An application updated a restored row, and the command was killed. The next run failed with "the prefix is not empty", whose advice would have deleted that update.

**Cause.** A window refused every stored row whose value differed from the backup's. It read the history only for [absent rows](prefix-restore-repeats-deleted-row.md).

**Fix.** It reads the history for such rows too, and refuses only those that no restore has written since the prefix was empty.

A later test found that a resumption still failed, with `conflict`, if a restored row between unwritten ones was updated every 100 ms. A batch reads the span from its first to its last key, so it now ends at each stored row.

**Cost.** A second feed for a window with changed rows, and smaller batches between stored rows.

**Tests.** `bulk/prefix_resume_refuses_updated_row` and `bulk/prefix_resume_fails_beside_updates`.

## Open

At 1.5 Mbit/s, with rows of 1 MB and an update of the first row every 2 s, each [read of the whole prefix](prefix-fallback-keeps-old-read-ts.md) conflicts. The restore used to fail at the updated row. It now repeats the window, up to ten times, and
had not ended after 600 s in one run. The upload has no known row to require and outlasts its deadline, so only that read excludes another restore's rows. No other fence was tried.

**Test.** `operations/prefix_restore_fails_beside_updates` is expected to fail.
