# The tombstone of a restored feed deleted a live row at the consumer

**Found by** a model's independent test of the Kafka sink.

**Symptom.** A restored feed repeated a put, a delete and a put in the Debezium format. The documented rules dropped the three changes, but accepted the tombstone.

**Cause.** Its only header had the new commit timestamp.

**Fix.** It also has `torpor-original-commit-ts`, to which the rule for repeated changes applies.

**Test.** `kafka/repeated_records_are_recognizable`.
