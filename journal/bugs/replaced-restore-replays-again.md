# A replaced restore replayed transactions again

**Found by** a model's independent test of the backup tools.

**Symptom.** A suspended run, or a request that a hung store had kept, committed after the next run had succeeded. Deleted keys came back, and a feed
had 950 extra transactions.

**Cause.** A recently deleted key was guarded only by `Expected::Absent`, which holds again after the successor's put and delete.

**Fix.** Each replayed transaction has a condition on its run's version of the marker, so only the current run can commit. A read span at the
deletion's timestamp would also have fixed both cases without a cost, but would let two runs replay in turns, and would not stop a run whose cluster
has been emptied.

**Cost.** A replayed transaction outside the last region now crosses regions. In one run each on a busy machine, a restore with 1,000 of them took 8.5 s
instead of 6.1 s.

The batches of the snapshot have [a fence of their own](suspended-restore-writes-into-another.md).

**Test.** `replaced_run_replays_no_further_transaction` and `suspended_run_adds_no_row_to_the_restore_of_another_backup`.
