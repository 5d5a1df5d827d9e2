# Open: after a restore, a topic keeps changes that the cluster has lost

**Found by** a model's independent test of the Kafka sink.

**Symptom.** A sink delivered `300` after the backup. The restored cluster has `1200`, and its sink continued that topic without a notice.

**Cause.** A sink starts from the stored position, which is that of the backup. Only the topic knows how far the old sink had come.

**Not fixed.** The sink now warns, and names the restored timestamp. Reading the topic would need a consumer and the right to read. Retracting the changes would also need their keys, since the cluster
has no record of them, or a gap with a rescan of the whole feed.

**Test.** `kafka/restored_sink_keeps_lost_changes` is expected to fail.
