# Deletes never freed a full store that had missed a split

**Found by** a model's independent test of the core. It was a regression of the retained copies.

**Symptom.** After the deletion of every row, the full store kept 28 MB, and every put got `disk_full`.

**Cause.** The child's rows were a retained copy, which only the child's offer releases. A full store dropped offers before that step, so
the child was never created, and its deletions never arrived.

**Fix.** A full store vacates a voter's range as any other does, and only then declines the pull. That could delete the last copy, so the store
now [keeps the rows and frees only the deleted ones](catch-up-deletes-last-copy.md#fourth-fix-prune-the-copy-on-a-full-disk).

**Test.** `full_store_frees_the_deleted_rows_of_a_missing_voter`.
