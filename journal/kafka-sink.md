# The Kafka sink

This is the design up to 0.4.0. [Transactions and a stated progress](kafka-progress.md) have replaced its producer.

## Problem

Billing pipelines read Kafka. A consumer there must know when it has everything up to a timestamp, although the sink, a broker or a store can die.

## Decisions

**A resolved record follows the acknowledgements, not only the records.** An idempotent producer keeps each partition's order, so queueing the
resolved record behind the changes looks sufficient, and saves a round trip. But a broker can refuse one batch and accept the next, which would
leave a hole below a resolved timestamp. So the records between two checkpoints form a group, and the resolved record waits for every
earlier group. `enable.gapless.guarantee` was meant to keep a later change of a key from passing a refused one, and [did not](bugs/kafka-sink-skips-and-reorders.md).

**Groups are reference counts.** Each record holds an `Arc` of its group until its delivery report, and dropping the last one wakes the next
step. A future for each record would cost an allocation, and a `flush` at each checkpoint would stop the pipeline ten times a second.

**The sink chooses partitions itself.** It must send resolved records to exactly the partitions that get changes, and librdkafka's partitioner
learns of new partitions at a moment that the sink cannot see.

**Feeds that are sharded by transaction are refused**, since two sinks would write one key in no order.

**Debezium's resolved records are tombstones with a header.** A consumer of the envelope has no parser for another value.

**OpenSSL is compiled in.** librdkafka needs it for TLS and SCRAM. The system's shared library would add a run-time dependency to every node, and
not every distribution ships a static one. The price is Perl as a build prerequisite, and a few CPU-minutes. `OPENSSL_NO_VENDOR=1` uses the system's.

**No Kafka transactions.** They would fence a paused sink and remove repetitions, but neither available broker can test them.

## Measurements

The manual has the rates. One thread encodes and queues every record, so one sink does not use four cores; several shards would, but were not timed.
With Tansu, two rounds of kills of the sink, the broker, a store, and the sink with the broker gave 3,215 records for 3,189 changes, with none missing or
out of order. The sink's acknowledgements resumed within 1.3 s of each restart.

## Wrong guesses

The kill test first took 75 s, and the sink's reconnection was the suspect. Its checkpoints were current: the test's own consumer needed 60 s after the
mock's outage. Each phase now uses a new consumer. kcat 1.7.1 cannot parse Tansu's `ApiVersions` response, and Tansu accepts `--cert` without using
it, so TLS was tested through `socat`.
