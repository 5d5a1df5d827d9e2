# A restore that was interrupted at its very end could not be repeated

**Found by.** A model's independent test of the bulk commands.

**How it showed.** The repetition said that the cluster was not empty, although the rows were complete.

**Cause.** The last commit deletes the marker, which was the only evidence of the restore.

**Fix.** If the restore's hold still exists, a run reads the marker in the history, and succeeds if nothing else has
written since. After the hold's release the repetition is still refused.

**Test.** `restore_that_was_interrupted_after_its_last_commit_can_be_repeated`.
