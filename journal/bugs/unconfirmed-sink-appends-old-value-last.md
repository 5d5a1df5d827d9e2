# Two replacements of a Kafka client abandoned a request in flight

**Found by** a model's independent test of [the wait for requests in flight](replaced-client-appends-old-value-last.md), against mock brokers.

**Symptom.** One request is appended 25 s late, and the partition of one uninterrupted sink has `old, new, old`. Compaction would keep the old value, while a consumer that drops repetitions is right.
Meanwhile either the placement service is paused for 7 s, or another partition answers `NOT_LEADER_OR_FOLLOWER` and then `UNKNOWN_PRODUCER_ID`. Each repeated 2 of 2, both controls passed, and 70d16637 has both.

**Cause.** `run_client` dropped its client at once if the session was unconfirmed, or after a retryable fatal error.

**Fix.** With an unconfirmed session, the sink keeps its client and so its producer ID. It pauses the partitions, and resets the connections to the brokers' ports, which discards the bytes in their
sockets as dropping the client did ([the earlier bug](fenced-kafka-sink-writes-stale-records.md)). Once the session is confirmed, librdkafka repeats each batch with its sequence number, so the broker ignores the late copy.
After a fatal error, the sink waits for the requests in flight as after any other failure, for at most `socket.timeout.ms`.

**Options that lost.** Pausing alone lets the kernel send old records after a successor's. Dropping the client, and delaying the next one by `socket.timeout.ms`, adds a minute to each such outage, and only assumes a bound.

**Cost.** The reset also ends the connections of the metadata client, and any to a Torpor node that has a broker's port number. Both reconnect.

**What remains.** A reset request counts as one that has [lost its connection](replaced-client-appends-old-value-last.md), if the client fails before it has repeated it. A client that cannot pause a partition, because it does not know it yet, is still dropped.

**Tests.** `kafka/unconfirmed_sink_appends_old_value_last` and `kafka/failed_producer_appends_old_value_last` have the two triggers, and `kafka/unconfirmed_sink_sends_nothing` guards the earlier fix.
In one run each with 2,000 transactions, six pauses of the placement service and 1% of the requests delayed by 5 to 12 s, all 12 keys had each change once and in order. Before the fix, 4 did.
