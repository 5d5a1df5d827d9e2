# `backup` reported what could not be restored

**Found by** models' independent tests of the backup tools, of roles and bad input, and of situations from other systems' bug reports.
The tests are in `tests/processes/change_log`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| It succeeded with a missing chunk or segment | A running log skipped the check of chunks, and nothing checked segments | Every run checks both, also `--stop` | `backup_refuses_missing_files.py` |
| Beside `--stop`, it reported a timestamp beyond the log's end, and created the feed again | It never read the manifest again | It saves the manifest conditionally, with that timestamp as the log's cursor | `backup_beside_stop_reports_restorable_timestamp.py` |
| A killed `--stop` left a writer for ever once an increment followed | Only the last layer's feed was dropped | Every run drops the feeds of ended logs | The same |
| `--keep-history` did not change a running log | A feed's definition is fixed | The feed is replaced, under a hold, once the log has passed the present | `log_keeps_unwritten_changes.py` |
| `--stop` of a stalled log discarded the unwritten changes | It dropped their only hold | It holds them before the drop, and warns | The same |
| A denied `--stop` ended the backup | The first request that needs the role followed the save | Each command that needs the role first reads the settings, which needs it too | `denied_backup_changes_nothing.py` |
| A backup without that role silently reset the settings | A denial was stored as "all defaults" | The layer keeps the previous settings, and both commands warn | The same |
| The first timestamp restored no feed and no setting | A snapshot that is moved back for a feed has no catalog | The restore takes the next layer's, which also repairs existing backups | `backup_names_what_it_leaves_out.py` |
| After an outage of the bucket, a restore lacked a feed that was dropped later, and had a later setting | A segment's catalog is read at its upload | A late catalog is merged with the last one before the timestamp, with a warning if they differ. The cluster keeps no history of either, so the exact state is unknown | `restore_keeps_feed_dropped_during_outage.py` |
| A running log named no omitted feed | Only a new layer computed them | It and `--stop` read the catalog | The same |
| An application's put of the restore's marker key blocked every backup | Any value counted as a marker | The key is refused without the origin `restore`. An existing value that is no marker gives a warning | The same |
| A copy of a running log was refused as damaged | Its head is newer than its listing | The error names the `--until` that restores it | `backup_refuses_missing_files.py` |

## Options

- **Reading the manifest again** after the wait is not enough beside a stop: the stop may have read an earlier end, and not yet saved it. So the backup's save makes
  the stop's fail, and the stop reads the end again. The cursor must change for that, since an ETag depends only on the contents.
- **A listing cannot show a gap**, because a segment's name has only its start. Reading all segments in each run would cost 43,000 requests for each day of the log.
  So a run reads the first 512 bytes of each new segment, and the manifest records the count and size of those that were checked. If these differ, or in a directory, it reads everything.
  Release 0.3.0 ignores the new field.
- **A copy with a newer head** cannot be told from a log that has lost its last segments, which is what the head is for. So it is not restored silently.
- **Restoring an application's value of the marker key** was rejected: feeds, replays and the restore's last step all treat that key as theirs.

The merge of a late catalog first took the settings of the nearer record. On a busy machine, that undid a setting which had been
confirmed before the restored timestamp, in `change_log_outlasts_its_writer_and_restores_every_timestamp`. It now keeps the later
settings, and warns if they differ.
