# The billing example joined batches without a limit

**Found by** a model's independent test of the clients and connectors. It was a regression of the
[fix for slow disks](billing-falls-behind-on-slow-disk.md), and was never released.

**Symptom.** After a SQLite lock of 30 s had ended, a new charge needed 28 s. In an initial scan of 4,000,000 charges, each commit was three
times the previous one, and the process took 851 MiB instead of 211. The totals stayed exact.

**Cause.** `join_batches` collected for as long as the previous commit had taken.

**Fix.** A join ends after 1 s or 100,000 changes.

**Tests.** `test_join_after_a_stalled_commit_ends_within_a_second` and `test_join_of_a_backlog_is_bounded`.
