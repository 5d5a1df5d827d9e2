# A sink sent a partition to the wrong broker without end

**Found by** a model's independent test of the Kafka sink, against mock brokers without leader epochs.

**Symptom.** After an outdated metadata response and a current one, the sink repeated one batch at the previous leader until it was restarted.

**Cause,** as read from the source of librdkafka 2.16. A change of the leader from A to B queues a migration. The change back finds the partition still at A, and does not cancel it. The
sink replaced its client only after a failed batch, and this one never fails.

**Fix.** A batch without a report for 15 s replaces the client too. The timeout doubles while that does not help, so a batch on a slow link still completes. A new client also gets the brokers of
the latest metadata, since it would otherwise depend on those of the URL, whose failure can be the cause of the stall.

**Cost.** The new client has another producer ID, so a batch that was only slow can be in the topic twice.

**Test.** `kafka/sink_replaces_stalled_client`. The race takes up to 20 rounds, so the test refuses one producer for ever instead, and fails the broker of the URL.
