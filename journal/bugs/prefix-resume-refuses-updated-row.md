# A prefix restore could not resume after an update of a restored row

**Found by** a model's independent test of the backup tools.

**Symptom.** An application updated a restored row, and the command was killed. The next run failed with "the prefix is not empty", whose advice would have deleted that update.

**Cause.** A window refused every stored row whose value differed from the backup's. It read the history only for [absent rows](prefix-restore-repeats-deleted-row.md).

**Fix.** It reads the history for such rows too, and refuses only those that no restore has written since the prefix was empty.

A later test found that a resumption still failed, with `conflict`, if a restored row between unwritten ones was updated every 100 ms. A batch reads the span from its first to its last key, so it now ends at each stored row.

A third test found that a row which is put and deleted repeatedly did the same (`bulk/prefix_resume_fails_beside_deletes`), so a batch ends at deleted rows too.
It also found a regression: the resumption took another restore's row for an update, and mixed two backups (`bulk/prefix_resume_accepts_other_restore`). It now fails before any write if the history since the prefix was empty has any transaction of
another restore, and the run's own feed covers the rest. A run of 0.3.0 has random IDs, so it counts as another restore, and only that release resumes it. A first version exempted the transactions before
the restore's own first one, which left the wrong answer for such runs.

**Cost.** A second feed for a window with changed rows, and smaller batches between stored rows.

**Tests.** `bulk/prefix_resume_refuses_updated_row` and `bulk/prefix_resume_fails_beside_updates`.

## Open

At 1.5 Mbit/s, with rows of 1 MB and an update of the first row every 2 s, each [read of the whole prefix](prefix-fallback-keeps-old-read-ts.md) conflicts. The restore used to fail at the updated row. It then repeated the window ten times, and
failed with a bare `conflict` after over 8 minutes. The upload has no known row to require and outlasts its deadline, so only that read excludes another restore's rows.

A row now ends the run once `--timeout` has passed and five such reads have conflicted although its own key was unchanged. The error names the cause, and the run can resume. That case now ends after 79 s, including its setup (one run).
The cost is fewer tries beside sporadic writes, which a higher `--timeout` gives back.

| Fence | Why not |
| --- | --- |
| Read the prefix without the rows that are already restored | After an operator has emptied the prefix, another restore can write only those keys. The delayed row then commits into its result |
| Require the latest version of a restored row | The next update precedes the end of the upload |
| Require only that the row exists | Another restore's row satisfies that |

**Tests.** `operations/prefix_restore_fails_beside_updates` is expected to fail. `bulk/slow_prefix_restore_names_other_writes` checks the error and the resumption.

## Open: resumptions that are refused

**Found by** a model's independent test of the refusal after another restore's write, of which both cases are regressions.

**Symptom.** The command of release 0.3.0 was killed, and an application deleted a restored row. The current command refused to resume, in all three runs. As its error advises, 0.3.0 then resumed, and
[wrote the deleted row again](prefix-restore-repeats-deleted-row.md), in both runs. Before the refusal existed, the current command resumed all three runs, and the row stayed deleted in the two that had one.

In the second case, another restore wrote a key within the prefix that the interrupted restore does not have, and the operator deleted it again. Every resumption was refused, in both runs. Both resumed before.

**Cause.** `find_resume_blocker` refuses at any transaction of another restore since the prefix was empty, whatever became of its rows. The random IDs of 0.3.0 look like another restore's.

**Why the refusal stays.** It writes nothing, while the fixed bug mixed two backups. No other fix was tried, and no test is expected to fail.
