# Open: a sink leaves a false resolved record in a topic that was created again

**Found by** a model's independent test of the clients and connectors, against mock brokers in 2 of 2 runs.

**Symptom.** An operator deletes the topic of a running sink, and creates it with 2 partitions instead of 4. Before it exits, the sink writes a resolved
record with `partition_count` 4. After a seek and a restart, 20 changes follow a record that covers them.

**Cause.** The sink could not tell the new topic from the old one. With as many partitions or more, it did not even exit.

**Partial fix.** The first analysis rejected each check because it cannot stop every record, and so left the common case too. The offsets of a new topic start at zero, so the sink now keeps each
partition's end offset. Before each round of resolved records it asks for that of one partition, and stops after three low answers that [cannot be from a deposed leader](sink-takes-deposed-leader-for-new-topic.md). A batch that is acknowledged at or below its predecessor's offset stops
it at once. (Comparing it with the end offset stopped the sink at a mock that answers with each batch's end.) An unclean leader election can lower an offset too, but has then lost acknowledged records, so stopping is right.

**Cost.** Two `ListOffsets` requests and one round trip for each round of resolved records. A broker without that request gets only the second check.

**What remains.** The topic is deleted between the check and the append, which is one round trip in each interval, or longer while a broker refuses the batch. librdkafka then repeats the request
until the new topic takes it. The sink exits at that record's offset, and says to create the topic once more.

| Option | Why not |
| --- | --- |
| Name the topic's ID in each request, so that the broker refuses it | librdkafka 2.16 sends `Produce` up to version 10, which has only the name |
| Compare the topic's ID before each resolved record | It leaves the same request, misses an unclean election, and the Rust binding does not expose it |
| Put the lowest valid offset or the topic's ID in the record, for the consumer to compare | Every consumer would have to change, and one of a mirrored topic would drop every resolved record |

**Tests.** `kafka/sink_stops_at_new_topic`. `kafka/sink_leaves_resolved_record_in_new_topic` replaces the topic within the request, and is expected to fail.
