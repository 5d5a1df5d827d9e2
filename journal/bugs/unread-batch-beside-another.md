# An unread Batch stream failed another on its connection

**Found by.** A model's independent test of the gRPC server.

**How it showed.** Each operation of the second stream got `overloaded`.

**Cause.** All streams of a connection shared one account, which the unread results had filled.

**Fix.** Each stream has an account, in which the rest of its connection counts only half. The first stream gets half of
the budget as before, a second an eighth, and all together two thirds.

**Other options.** Independent accounts would give one connection the whole budget. A lower limit for each stream would
refuse reads that passed before.

**Test.** `tests/processes/limits/unread_batch_beside_another.py`.
