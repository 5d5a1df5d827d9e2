# Shared locks kept a key from expiring

**Found by.** A model's independent test of the core's protocols.

**How it showed.** At a round trip of 160 ms, a lease stayed over 15 s past its deadline while 20 transactions a second checked it.

**Cause.** The deletion waited in the lock table for only 500 ms. It lost its position before the shared locks had drained, and new
ones entered.

**Fix.** It waits as long as any other write. The repetitions that join it find no deadline once it has been appended.

**Test.** `key_expires_although_transactions_of_distant_zones_keep_checking_it`.
