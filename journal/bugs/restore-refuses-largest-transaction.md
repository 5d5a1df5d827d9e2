# A restore refused the largest transaction

**Found by** a model's independent test of the backup tools, and a model's review of the code.

**Symptom.** An unacknowledged transaction of 8 MiB made every run fail with `too_large`.

**Cause.** The replay's guards count toward the limit. So do the results of adds, which the original did not have.

**Fix.** A transaction whose first condition is on a version of the restore marker may have 212 KiB more. If the guards of all keys do not fit, the
run waits for its feed and guards the whole range with one span. Before, it guarded only one key. Dividing the transaction would have changed what the
feed delivers.

**Test.** `largest_unacknowledged_transaction_is_replayed_with_the_results_of_its_adds`.
