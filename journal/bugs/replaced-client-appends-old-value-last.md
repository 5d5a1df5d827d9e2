# A sink's replaced client appended an old value after a newer one

**Found by** a model's independent test of [the replacement of stalled clients](sink-stays-at-wrong-leader.md), against mock brokers.

**Symptom.** One request was appended 25 s late. The partition had `old, new, old`, so compaction would keep the old value.

**Cause.** A batch without a report for 15 s replaced the client although its request was in flight. The new producer ID does not fence that request. After a failed batch, the requests of the other
partitions were abandoned in the same way after 2 s.

**Fix.** Both timeouts are gone. Only repetitions count as a stall, and a replacement after a stall or a failed batch first pauses the partitions and waits until librdkafka's statistics show no request in flight.

**Cost.** A replacement waits for the slowest request, for up to `socket.timeout.ms`. The client produces and parses its statistics once a second.

**What remains.** librdkafka gives a request up when its connection fails or times out. If a broker still appends it after a replacement for another cause, it follows newer records, like one of a killed sink.
Only a transactional ID would fence it. `kafka/disconnected_request_appends_old_value_last` and `kafka/killed_sink_appends_old_value_last` are the expected failures. A later test found [two replacements that did not wait](unconfirmed-sink-appends-old-value-last.md).

**Test.** `kafka/replaced_client_appends_old_value_last`.
