# A sink stopped resolving at a slow broker

**Found by** a model's independent test of [the check of end offsets](sink-leaves-resolved-record-in-new-topic.md), against mock brokers.

**Symptom.** With 3 s for each request, the sink wrote changes, but no resolved record, and acknowledged no checkpoint.

**Cause.** The two requests of an offset query had a fixed timeout of 5 s.

**Fix.** The timeout is twice the duration of the previous query, at least 5 s, and at most twice `socket.timeout.ms`, which bounds every request of librdkafka. Always using the maximum would be simpler, but a query
waits for a dead leader until its timeout.

**Cost.** After a long outage, one query waited for a dead leader for up to that maximum, which [a later fix](sink-waits-for-dead-leader-after-outage.md) ends.

**Test.** `kafka/sink_never_resolves_at_slow_broker`.
