# Large Batch messages failed the reads of other clients

**Found by.** A model's independent test of the gRPC server.

**How it showed.** Beside one stream of 60 MB messages, 469 of 490 reads of 20 MiB got `overloaded`. 26897c9 served all 55.

**Cause.** Those messages had become [charged](batch-streams-memory.md), to the 80 MiB that every request shares.

**Fix.** They share the budget of the `Feed` calls' ranges instead. A new budget would have raised the sum of all of them.

**Cost.** Beside such a stream, a `Feed` call with over 20 MB of ranges can get `overloaded`.

**Test.** `tests/processes/limits/large_batch_messages_beside_reads.py`.
