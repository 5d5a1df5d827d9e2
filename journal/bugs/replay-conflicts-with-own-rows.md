# The replay of a restore could conflict with its own rows

**Found by** a model's review of the code.

**Symptom.** None was seen. The first replayed transaction would fail with `conflict` if it wrote a row of the last batches.

**Cause.** Its read timestamp came from the run's feed of other writers, which can be one frame behind those batches.

**Fix.** The replay first raises that timestamp to the present.

**Test.** `first_replayed_transaction_overwrites_a_row_of_the_snapshot` has the case, but does not force the race between the two subscriptions: it passed 6 of 6
runs without the fix.
