# After an outage of a leader, a sink resolved nothing for about as long again

**Found by** a model's independent test of [the adaptive timeout of offset queries](sink-never-resolves-at-slow-broker.md), against mock brokers.

**Symptom.** After an outage of 85 s, the next checkpoint was acknowledged 73 s after the election, in 2 of 2 runs (70d16637: 1 s; after an outage of 2 s: 4 s). The sink printed 4 notices in 158 s.

**Cause.** Each timeout doubled the next one. librdkafka keeps a query at its broker, and a notice followed only the query's end.

**Fix.** A query with a timeout above 5 s polls the partition's leader every 5 s, and ends when that changes. Any query prints a notice every 10 s.

**Cost.** Those metadata requests. An abandoned query keeps its thread until its timeout. By the code, an election between the start of a query and its first poll is still missed.

**Test.** `kafka/sink_waits_for_dead_leader_after_outage`. The tester's script passed 2 of 2 with the fix, 3 s after the election.
