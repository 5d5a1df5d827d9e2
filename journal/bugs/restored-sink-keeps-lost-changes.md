# After a restore, a topic kept changes that the cluster had lost

**Found by** a model's independent test of the Kafka sink.

**Symptom.** A sink delivered `300` after the backup. The restored cluster had `1200`, and its sink continued that topic without a notice.

**Cause.** A sink starts from the stored position, which is that of the backup. Only the topic knows how far the old sink had come.

**Fix.** While the stored position is at or below the end of the replay, the sink reads each partition backward (`kafka/lost_changes.rs`). It exits at a change of the feed's
keys, or a gap of the feed, above `restored_ts`, and at any error that could hide a record. Resolved records above it are no loss, so a topic continues if the applications had stopped before the backup.

The first fix accepted every such record. A model's independent test then let the old sink run while the applications wrote to the new cluster, and a new change followed a resolved record that covered it. So the sink also reads
the feed's keys from the end of the replay to the highest old resolved timestamp, and exits at any change. If the old cluster's clock was ahead, it waits for that timestamp.

- The old cluster can outlive the restore, so timestamps cannot tell its records from those of a sink that was killed before its first acknowledgement. Each record of a restored feed
  therefore has the header `torpor-restored-feed`. Such a record also ends the search, so that a restart during an initial scan does not read that scan.
- Otherwise the search ends at a record whose own timestamp and Kafka's are both 10 s below `restored_ts`. The first alone fails after a repetition or a seek, the second with a slow clock.
- The search precedes the subscription, since a refused start fences nobody. Only a certificate with prefixes in cluster version 5 cannot read the position before that.

That test also found three refusals of correct topics. The build lacked gzip and zstd, which a broker can apply by itself. The consumer inherited the producer's `receive.message.max.bytes`. And a key that expired in both clusters counted as a loss,
so a delete now counts only if the restored row exists and is not due by then. The record's own mark of an expiry would not do, since compaction can have removed a lost put before it. The new cluster's own expiry of such a key can lie below an old resolved record, and only repeats that delete, so it passes too, for up to 4 million keys.

**Options that lost.** A warning came first, and fixed nothing. A refusal of every restored feed without a flag would break the restarts that are right. Offsets by time need no right to
read, but count resolved records as changes. A retraction needs a gap with a rescan of the whole feed, and billing has acted on the change anyway.

**Cost.** The right to read the topic, and zlib and zstd in librdkafka. One get for each delete above `restored_ts`. One header for each record of a restored feed. At least 1,024 records are read from each partition, one partition at a time.

**Expiries.** A further independent test found three faults in their handling:

- The first shard's records ended the second shard's search before it had every old delete, so a correct topic was refused. If an old resolved record is above the end of the replay, the search is now repeated past such records (`kafka/restored_shard_refuses_correct_topic`).
- An old expiry could be later than the new cluster's put of that key, which a consumer then drops as a repetition. The sink now reads the feed up to the latest old delete, and exits at such a put (`kafka/restored_sink_accepts_expiry_of_renewed_key`).
- The third is [open](#open).

**An old sink that still runs.** A review of the code found that the search ignored whatever that sink wrote next. If the search finds an old resolved record of its own shard, it now reads the new records every 3 s, until
they have no such record. That waits instead of refusing, since the topic can still be right. It delays such a start by 3 s. The old sinks of other shards delay nothing, so that shards can move one at a time.

**A tombstone of 0.3.0.** In the Debezium format it has no timestamp, and compaction removes the record before it, which has one. Kafka's time alone would refuse a sink that merely lagged. So it counts only if it is also the
last record of its key, in that key's current partition, and the restored row exists and precedes the position of every shard. The topic then denies a row that the feed never delivers again. If the replay has that row, the history
"delete, put" gives the same topic and backup as "delete, put, lost delete", and the replay repairs the last record in both. With `--skip-origin` the check is off, since a skipped put explains the tombstone.
It costs a second read of the range, and one get for each such tombstone, up to 65,536 in a partition.

If a sink of 0.3.0 has begun the replay, its records lack the header, so the next sink refuses that topic although it may be right.

**Tests.** `kafka/restored_sink_keeps_lost_changes`, `kafka/restored_sink_writes_below_resolved`, `kafka/restored_sink_refuses_correct_topic`, `kafka/restored_sink_checks_its_topic` (14 topics), and `restored_sink_reads_compressed_records_and_refuses_only_a_topic_with_a_lost_change`
against librdkafka's mock cluster. `kafka/restored_sink_waits_for_old_sink` and `kafka/restored_sink_checks_undated_tombstones` (7 topics) fail without the last two changes.

## Open

- **An old sink writes after the search,** because it was paused, cut off or stopped, or has a `--resolved-interval` above 3 s. No wait is long enough, and the new cluster cannot fence a consumer of the old one. Kafka fences only
  by a transactional ID, which the sinks of 0.3.0 lack. A new sink that read its topic for ever could report the record, but only after the consumers have it. `kafka/old_sink_writes_after_restored_sink` is expected to fail.
- **Two restores without a sink between them.** The second backup omits the feed's first `restored_ts`, so the lost changes lie below the only bound that the sink knows, like delivered ones. No change to the sink alone can tell them apart.
  The backup and the feed's definition would have to carry each earlier bound, which was not built. The check would also need the rows of the first restore, which are gone, to tell a lost delete from an expiry in both
  clusters, and so would refuse correct topics or miss losses. `kafka/twice_restored_sink_keeps_lost_changes` is expected to fail.
- **An expiry just below the old sink's last resolved timestamp,** whose counterpart in the old cluster is just above it. The sink refuses the topic, as it did for 2 of 24 at 20 expiries a second. Delivering that delete would
  break the resolved record's promise, and omitting it would lose it, so the refusal stays. It cannot happen if the old sinks stop before the restore ends. `kafka/restored_sink_refuses_earlier_expiry` is expected to fail.
- **Records that the topic no longer has,** and a tombstone of 0.3.0 outside the rule above. Nothing that the sink can read shows that loss.
