# Python reported an outage as contention

**Found by.** A model's independent test of the clients.

**How it showed.** With every store paused, 36 of 100 read-only transactions on one key raised `ContendedError`, and others failed
after twice their timeout.

**Cause.** The gate for first reads called every timeout contention, and gave a read that passed it a new timeout.

**Fix.** One timeout covers the wait and the read. It is contention only if a read of those keys has succeeded in its second half.

**Test.** `test_transactions_above_32_wait_in_the_client_until_the_timeout`, which had required the wrong class.
