# A resumed store with a slow clock served reads beyond their staleness bound

**Found by** a model's independent test of recorded histories.

**Symptom.** With `max_staleness_ms` of 2,000, gets returned a value that had been overwritten over 10 s earlier.

**Cause.** A timestamp was dated by its receipt. One that had waited in the socket during the pause set the estimate of
the cluster's time back.

**Fix.** An observation lowers the estimate by at most a fifth of the time since the previous one, and by at most 100
ms. That still follows timestamps at 90% of real time, and covers Rust clients too. Dating a timestamp by its request
would have covered only stores.

**Tests.** `observation_that_waited_during_a_pause_does_not_set_the_estimate_back`.

**A regression,** from a model's independent test of the fix. A store passed a brief step of its wall clock to Rust clients, which
then kept it for five times its size. A store now sends a time that depends only on its monotonic clock.
`clock_step_of_a_store_does_not_reach_its_client` tests that.
