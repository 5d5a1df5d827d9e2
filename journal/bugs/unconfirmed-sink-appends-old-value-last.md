# Two replacements of a Kafka client abandon a request in flight

**Open. Found by** a model's independent test of [the wait for requests in flight](replaced-client-appends-old-value-last.md), against mock brokers.

**Symptom.** One request is appended 25 s late, and the partition of one uninterrupted sink has `old, new, old`. Compaction would keep the old value, while a consumer that drops repetitions is right.
Meanwhile either the placement service is paused for 7 s, or another partition answers `NOT_LEADER_OR_FOLLOWER` and then `UNKNOWN_PRODUCER_ID`. Each repeated 2 of 2, both controls passed, and 70d16637 has both.

**Cause.** `run_client` drops its client at once if the session is unconfirmed, or after a retryable fatal error.

**Options.** No fix was tried. With an unconfirmed session, the sink could pause the partitions and wait. But only dropping the client discards the bytes in its sockets, which could otherwise follow the
records of a successor ([the earlier bug](fenced-kafka-sink-writes-stale-records.md)). After a fatal error, it is untested whether the statistics ever show an idle client. A transactional ID would fence both.

**Test.** `kafka/unconfirmed_sink_appends_old_value_last` is expected to fail. It has the first trigger.
