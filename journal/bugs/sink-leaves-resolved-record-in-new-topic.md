# Open: a sink leaves a false resolved record in a topic that was created again

**Found by** a model's independent test of the clients and connectors, against mock brokers in 2 of 2 runs.

**Symptom.** An operator deletes the topic of a running sink, and creates it with 2 partitions instead of 4. Before it exits, the sink writes a resolved
record with `partition_count` 4. After a seek and a restart, 20 changes follow a record that covers them.

**Cause.** The sink cannot tell the new topic from the old one. With as many partitions or more, it does not even exit.

| Option | Why not |
| --- | --- |
| Name the topic's ID in each request, so that the broker refuses it | librdkafka 2.16 sends `Produce` up to version 10, which has only the name |
| Compare the metadata before each resolved record | The topic can be replaced between the two requests, and the Rust binding does not expose topic IDs |
| Stop when a partition's offset falls | The record is written by then, and an unclean leader election also lowers offsets |

So the first record cannot be prevented with this library. The sink's error used to advise only a seek. It now says to create the topic once more while
no sink runs.

**Test.** `kafka/sink_leaves_resolved_record_in_new_topic`, which is expected to fail.
