# The Kafka sink was silent while a broker kept refusing it

**Found by** a model's independent test of the clients and connectors, against mock brokers.

**Symptom.** With NOT_ENOUGH_REPLICAS for every batch, or an error for every `InitProducerId`, the sink delivered and printed nothing for 60 s,
while its feed held history. Nothing was lost.

**Cause.** librdkafka retries those errors without end, and without its error callback.

**Fix.** Every 10 s, the sink names the partition whose batch has waited longest, if that is at least 10 s. The notice lacks the broker's error,
which librdkafka has only in its debug log. Stopping was rejected: these errors also occur during an ordinary restart of a broker.

**Test.** `tests/processes/kafka/sink_reports_repeated_refusals.py`.
