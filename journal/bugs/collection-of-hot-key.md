# The collection of a deleted hot key exceeded the memory budget

**Found by** a model's independent test of the core, from a lead of the storage tester.

**Symptom.** A store with `--memory 256MB` far exceeded that when the GC safe point passed 500,000 versions of one key and its deletion.

**Cause.** A deletion is removed atomically with its row's older versions, and each got a tombstone in one batch.

**Fix.** After 256 KiB of tombstones, one range tombstone removes the rest of the row. A batch ends at 1 MiB. The peak is now 145 MB. Smaller batches with the
deletion last would bound the memory too, but flushes would wait while all those tombstones are written.

**Test.** `long_history_of_a_deleted_row_takes_few_tombstones`.
