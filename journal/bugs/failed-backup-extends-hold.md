# Each failed backup extended its hold

**Found by.** A model's independent test of the bulk commands.

**How it showed.** A nightly backup that kept failing made the stores keep every version without limit. A duration below
an hour was raised to one.

**Cause.** One hold served both the running backup and the next one, and was renewed before any work.

**Fix.** They are now two. Only a successful backup with `--keep-history` changes the long one, so a manual backup
without the flag no longer ends it. `--keep-history 0s` does. The hold of a run lasts an hour, and a run that fails
without progress leaves it as it was. The directory's lock now covers these changes, which two runs could reorder.

**Test.** `only_a_successful_backup_with_keep_history_changes_the_hold_of_its_directory`.
