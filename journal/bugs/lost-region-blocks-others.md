# One lost region failed transactions on healthy ones

**Found by** a model's independent test of the core.

**Symptom.** With 200 transactions a second on a region without a majority, 14 to 26% of those on healthy regions got
`overloaded`.

**Cause.** A coordinator kept its permit, and its locks in the other regions, while it retried the lost one for 4 s.

**Fix.** Nothing is held while waiting for a region. After 800 ms without a leader, the attempt releases its locks and
its permit, and waits for that region alone. The resolution of locks and a large gRPC write give up their permits in the
same way. Afterwards 6,000 of 6,000 committed.

For the next 5 s, that store's attempts give the region up at once. The first version always gave up after 50 ms, so
every ordinary failover repeated its attempts (see [the cost of the fixes](../cost-of-correctness-fixes.md)).

**Cost.** A transaction that meets a failover of over 800 ms repeats its attempt.

**Tests.** `transactions_on_a_lost_region_hold_no_lock_and_keep_no_other_transaction_out` and
`attempt_keeps_its_locks_through_an_ordinary_failover_and_not_through_a_longer_one`.
