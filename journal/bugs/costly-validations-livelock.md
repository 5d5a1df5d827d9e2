# Competing transactions with costly validations never committed

**Found by** a model's independent test of overload.

**Symptom.** Eight clients sent transactions with conditions on 480 values of 1 MiB in six regions. None committed in 8 s.
One client alone committed 13.

**Cause.** Each worker's validation budget returned at its own time, and went to the next attempt, which another worker
then refused. Every attempt also read all of its values on a read thread before the budget refused it.

**Fix.** For attempts across regions, a spent budget returns at the next multiple of a period, measured in `begin_ts`. The
period is the debt's duration, rounded up to 125 ms times a power of two. Each period divides the longer ones, so all
budgets return together at the longest. The read thread uses the same meter as the validation, and ends with it.
On three shared cores, 8, 16 and 64 clients then committed 10, 3 and 1 transactions in 8 s, and none before.

**Options that lost,** by argument. Letting the oldest attempt pass a spent budget does not align the workers. Letting an
attempt pass everywhere once it has paid one worker lets a small payment buy unbounded work elsewhere. Waiting for the
budget with the other locks held keeps the coordinator's permit from other clients.

**Cost.** Rounding can leave up to half of the budget unused.

**Test.** `competing_attempts_pass_budgets_whose_debts_differ`.
