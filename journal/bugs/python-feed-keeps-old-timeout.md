# A stalled Python feed gave up at its second failover

**Found by.** A model's independent test of the clients.

**How it showed.** By reading: if two stores failed over `timeout` apart while the resolved timestamp stalled, the feed
raised without trying a third.

**Cause.** Only a batch started the timeout anew.

**Fix.** So does a call that ran for over a second after its response headers.

**Test.** `test_feed_gets_a_new_timeout_after_a_call_that_was_served_without_an_event`.
