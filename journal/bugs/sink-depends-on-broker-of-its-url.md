# After an outage of all brokers, a sink waited for the broker of its URL

**Found by** a model's independent test of the Kafka sink, as a lead, against mock brokers.

**Symptom.** All brokers failed, and all but the one in the sink's URL returned. The sink acknowledged no further checkpoint.

**Cause.** When every broker is down, librdkafka returns to the addresses of its configuration. The client for metadata and offsets had only those of the URL.

**Fix.** Once the first metadata has arrived, every client is configured with its brokers too.

**Cost.** One more client is created at the start. A sink still needs one of the brokers that it knew at its start, or one of its URL.

**Test.** `kafka/sink_outlasts_broker_of_its_url`.
