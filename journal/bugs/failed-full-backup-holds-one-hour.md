# A failed full backup held its snapshot for only an hour

**Found by.** A model's independent test of the bulk commands.

**How it showed.** With `--keep-history 2days`, a nightly job's next run could not have resumed it. 26897c9 held it for
two days.

**Cause.** The fix for [failing jobs](failed-backup-extends-hold.md) gave every run the same short lease.

**Fix.** A full backup's lease is at least `--keep-history`. A run without progress still extends nothing.

**Test.** `interrupted_full_backup_holds_its_snapshot_for_keep_history`.

The known issues listed that longer hold as a bug for a while. It is what the manual of 0.3.0 promises, and an hour would bring this bug back, so the row is gone.
