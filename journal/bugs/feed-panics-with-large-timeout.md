# A Python feed panicked with `timeout=sys.maxsize`

**Found by.** A model's independent test of the clients.

**How it showed.** It raised `RuntimeError: the call has no result`.

**Cause.** Its deadline overflowed `Instant`.

**Fix.** The client caps its timeout at 100 years once, for all of its uses.

**Test.** `test_feed_works_with_the_largest_timeouts`.
