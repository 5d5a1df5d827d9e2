# A move held all retry records in memory

**Found by** a model's independent test of the storage layer.

**Symptom.** A store with `--memory 256MB` peaked at 870 MB while it received a region of 2 MB.

**Cause.** A table keeps its retry records and its change index in memory until the ingestion. No split bounds either: retry records do
not count toward a region's size, and one row can have any number of versions.

**Fix.** All unfinished tables of a store share an eighth of the engine's memory, and at least 8 MiB. A table that exceeds it fails, and its pull
starts again through the log and the write buffer, as after a full disk. The peak is now 76 MB. Writing the retry records early would
save the repeated part, but not bound the change index, whose entries must not precede their versions.

**Test.** `unfinished_tables_share_a_limit_for_their_retry_records`.

The same tester suspected that a worker can wait for the engine's disk when it abandons a pull, because an import held its permit while it
waited for a flush. By the code that was so, and the import now waits only before it takes the permit. No test forces that schedule.
