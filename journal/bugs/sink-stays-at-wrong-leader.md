# A sink sent a partition to the wrong broker without end

**Found by** a model's independent test of the Kafka sink, against mock brokers without leader epochs.

**Symptom.** After an outdated metadata response and a current one, the sink repeated one batch at the previous leader until it was restarted.

**Cause,** as read from the source of librdkafka 2.16. A change of the leader from A to B queues a migration. The change back finds the partition still at A, and does not cancel it. The
sink replaced its client only after a failed batch, and this one never fails.

**Fix.** The client reports its statistics every second. Ten reports in which a partition has been sent again, or is at a broker other than its leader, without an acknowledgement in between, replace the
client too. It first pauses every partition, and waits until no request is in flight. A new client also gets the brokers of the latest metadata, since it would otherwise depend on those of the URL,
whose failure can be the cause of the stall.

**What failed.** The first fix replaced the client after 15 s without a report, and doubled that timeout. It [reordered a slow request](replaced-client-appends-old-value-last.md), and the timeout
[also doubled after a success](sink-stall-timeout-doubles-after-success.md).

**Cost.** The new client has another producer ID, so a batch that a broker has appended and then refused can be in the topic twice.

**Test.** `kafka/sink_replaces_stalled_client`. The race takes up to 20 rounds, so the test refuses one producer for ever instead, and fails the broker of the URL.
