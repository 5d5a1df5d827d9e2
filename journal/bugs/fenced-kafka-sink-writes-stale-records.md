# A fenced Kafka sink wrote stale records

**Found by** a model's independent test of the connectors.

**Symptom.** A sink that was cut from Kafka, with a full queue, outlived its fence. When the link returned, it wrote up to 14,275 old records after its successor's.

**Cause.** It learned of a fence only by reading the feed, which a full queue stops.

**Fix.** `kafka/session.rs` confirms the session twice a second, by an acknowledgement or a report. A fence ends the sink. After 5 s without a confirmation it starts no
batch and drops its client, whose batches a new client repeats later. Closing is not enough, because the kernel keeps retransmitting a closed socket's
data, so the sockets first get `SO_LINGER` 0. Acknowledging the start again would have been a simpler probe, but that checkpoint would skip an initial scan.

A request that is already in the network, or in the kernel of a paused or killed sink, can still arrive late. It only repeats records. Only Kafka's transactions could refuse it.

**Test.** `tests/processes/kafka/fenced_sink_drops_its_queue.py`.
