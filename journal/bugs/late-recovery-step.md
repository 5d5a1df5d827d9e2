# A step of an abandoned recovery removed stores

A lead from the model that gave the other operator requests a deadline. In the simulator, the request that removes the lost stores was
held until `recover --lost` had failed. It then removed them for good, although the operator could have decided to start them instead.
An import's split could likewise add a boundary after the import had ended.

Both now carry a timestamp and a deadline, like every other command. Test: `delayed_step_of_an_abandoned_recovery_removes_no_store`.
The import's split uses the same call, and has no test of its own.

The steps of `--placement` and `--restored` run without timestamps. By reading, a late one does no more than the interrupted run could
have done: a fence is refused below the store's generation, and a rollback and a new log need their staged bytes.

## A suspended recovery erased a later gap

**Found by** a model's independent reading of the operator's tools, and then reproduced on processes.

We had argued that a late record of losses reaches one store, while the next run merges those of all. But a suspended command resumes, and writes to every store.

**Symptom.** `recover --placement` blocks on its output. Another run completes with a gap, and the first resumes. After a restart of the stores, a transaction that had read within
that gap commits. By reading, the next loss of all members would also have forgotten the gap of a rolled-back transaction, so feeds would pass it.

**Cause.** `RecordLosses` replaced the store's file.

**Fix.** The store merges the record. A pending loss ends only with a gap over all keys that is above the newest timestamp at the store's latest fence, which an earlier
run cannot have. The request has no generation, and version 5 cannot add one. A late record can still add a loss that was already reported, which only widens a gap.

**Cost.** The file keeps every gap, as the placement service does. A store of release 0.3.0 still replaces it.

**Tests.** `operations/suspended_recovery_erases_gap` and `late_record_of_losses_drops_no_gap_and_no_later_pending_loss`.
