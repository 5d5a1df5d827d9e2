# A quote in `client.id` disabled the replacement of stalled Kafka clients

**Found by** a model's independent test of [that replacement](sink-stays-at-wrong-leader.md), against mock brokers.

**Symptom.** With `client.id="billing"`, a stall had not ended after 60 s, in 2 of 2 runs. Without the quotes it ended.

**Cause.** librdkafka does not escape `client.id` in its statistics, and the binding drops a report that it cannot parse.

**Fix.** The sink replaces the two fields that hold the ID before it parses a report. Refusing such an ID would stop a sink that works today.

**Cost.** One copy of each report.

**Test.** `kafka/sink_hangs_without_statistics`.
