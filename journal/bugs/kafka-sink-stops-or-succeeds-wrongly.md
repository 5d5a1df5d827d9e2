# The Kafka sink stopped, hung or succeeded wrongly

**Found by** models' independent tests of the connectors and of situations from other systems' bug reports. The tests are in `tests/processes/kafka`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| It exited when a restarted broker denied the topic for 2 s | librdkafka fails its queue once it has known the topic for 30 s, and the sink took that for a refusal | A new client repeats the batches. The old one's sequence numbers would have a gap | `sink_stops_only_at_refused_record.py` |
| It hung at a record above `queue.buffering.max.kbytes` | It retried `QueueFull` at an empty queue | Such a record takes the sink's whole queue | The same |
| It hung without a message when the topic was created again with fewer partitions | It kept the highest count, and librdkafka neither delivers nor fails the records of a missing partition | It prints each lower count, and fails at the third in a row, unless those partitions still acknowledge. Moving the queued records to other partitions was rejected: the operator must decide whether the new topic needs earlier changes | `sink_stops_at_smaller_topic.py` |
| A refused sink fenced the running consumer | It checked the shard mode after subscribing | It reads the definition first | `sink_reports_what_it_has_not_done.py` |
| `--until` exited with 0 at SIGTERM | A signal always counted as success | It fails | The same |
| The documented rule could not drop a repeated tombstone, and dropped the put behind it | A tombstone has no value | The header `torpor-commit-ts` | `repeated_records_are_recognizable.py` |
| It could not drop what a restored feed repeats either | Those transactions have new timestamps | The field `original_commit_ts`. The rule compares it only with a change of the old cluster, since a restored scan's rows have new timestamps and precede such changes | The same |
| A consumer that had not yet seen a new partition closed a period without its changes | A resolved record did not say how many partitions it went to | The field `partition_count` | `sink_keeps_order_at_forgetful_broker.py` |

The new header broke two test consumers that took any header for `torpor-control`. A rule without it would be to apply a tombstone only after an accepted delete.
The header was kept, because it gives every record a timestamp, and the manual names the control header.
