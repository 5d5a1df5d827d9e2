# The Kafka sink skipped and reordered changes

**Found by** two independent tests by models, of the connectors and of the assumptions about libraries, with mock brokers.

**Symptom.** If a partition's first batch got a retriable error, or its leader changed, while a second batch was in flight, 50 to 100 of 450 changes
never reached the topic, and a resolved record covered them. After a restart at a record above `max.message.bytes`, or with `delivery.timeout.ms`,
a later change passed the failed one, so a consumer that drops repetitions lost it.

**Cause.** The sink relied on idempotence to order several batches. In `ProducerAppendInfo.checkSequence` (read at apache/kafka 0d61ce57), a partition
without state for a producer accepts any sequence number. librdkafka takes the second batch's success as an acknowledgement of the first. The state is
missing at the start, in a new partition, and whenever the broker has expired the producer. `enable.gapless.guarantee` relies on the same check.

**Fix.** The sink has its own queue for each partition, and gives librdkafka one batch of it at a time. So it needs no state at the broker.
A record leaves the queue only at its acknowledgement. The timeouts and retry limits of librdkafka are refused under all of their names.

| Option | Why not |
| --- | --- |
| `max.in.flight=1` | It counts per connection, so a new leader gets the next batch. librdkafka also builds the next request before the first has failed |
| One acknowledged record before the first change | A broker can forget the producer at any later time |
| One record in flight for each key | A busy key would get one change for each round trip, and the partition's order would be lost |
| A long `linger.ms`, and `flush` to send a batch | A broker's thread reads the flushing flag before it takes the queue, so it can take half of the next batch |

What divides no batch is to pause the partition, queue records within `batch.size`, and resume it. The Rust binding has that call only for
consumers, hence one `unsafe` call. Resuming wakes no thread, so a `flush` follows. While the client has no metadata of the topic, records wait in another
queue, and move one by one. So a partition that has had no acknowledgement for a second first gets a single record.

The first version waited for every batch before it replaced a failed client. After a fatal error, librdkafka can leave a batch without a report, so
the sink hung in most runs of the test on a busy machine. It now polls for that error, and waits at most 2 s after any other.

**Cost.** A partition gets one batch of 256 KiB in each round trip, where librdkafka sent up to five. A backlog of 500,000 changes of 100 bytes, to a mock with
responses after 2 ms, on four cores of a machine at a load average of 165, three alternating runs each:

| Partitions | 0.3.0 | Now | CPU time, 0.3.0 and now |
| --- | --- | --- | --- |
| 1 | 2.8 to 3.2 s | 4.1 to 4.6 s | 2.0 to 2.6 s, 1.5 to 1.8 s |
| 12 | 2.0 to 2.3 s | 2.8 to 3.2 s | 1.4 to 1.5 s, 1.6 to 1.8 s |

**Tests.** `tests/processes/kafka/sink_keeps_order_at_forgetful_broker.py`, `sink_stops_only_at_refused_record.py`, and
`properties_can_have_comments_and_cannot_weaken_the_guarantees`. Their mock has Kafka's rule. Apache Kafka itself has not been run.
