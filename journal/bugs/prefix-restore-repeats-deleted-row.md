# A resumed prefix restore wrote a deleted row again

**Found by** a model's independent test of the backup tools.

**Symptom.** The application deleted a restored row, and the next run committed it a second time.

**Cause.** Every absent key counted as unwritten.

**Fix.** All runs hold the history from the moment at which the prefix was empty. Each window reads the feed of its range since then, and leaves out
the rows that a restore has written. The hold must be gone when the command succeeds, since it makes the next run a resumption.

**An empty prefix starts again.** The history cannot tell an application that has deleted every restored row from an operator who has deleted the
prefix to repeat the restore, as the error for an occupied key advises. Skipping the rows would report an incomplete restore as a success.

**Test.** `resumed_prefix_restore_repeats_no_deleted_row_unless_the_prefix_is_empty`.
