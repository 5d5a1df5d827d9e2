# The topic states the sink's progress

## Problem

The sink of 0.4.0 inferred a topic's state from offsets, from librdkafka's statistics and from the records themselves. It shut down librdkafka's sockets through `/proc` to
hold back late requests. It was still wrong after a rollback of every node, after two restores, when an old sink returned after a restore, when a topic had lost the record
of a lost change, with added partitions, with a topic that was created again, and with the late request of a killed sink or of a replaced client. Three more scripts showed that its
search could skip a partition, stay at a dead leader, and exit at a temporary error.

## Decision

One rule: **a sink fences the earlier producers, reads the topic's progress, and writes only if its feed continues that progress.** Any failure replaces the producer, which repeats
those steps. So no error has a recovery of its own, and a short list of refusals ends the sink instead of a list of errors that are retried.

The progress has the checkpoint (with its cluster, timeline and digest), the sink's session and epoch, the partition count, the highest timestamp, and the highest one of a write.

| Case | Check |
| --- | --- |
| Rollback | The cluster verifies the topic's checkpoint, as for any consumer. So a transaction ends at a checkpoint whenever it can |
| Restore | The progress is from the feed's source, and no write is above the restored timestamp |
| An old sink returns | It finds another cluster's progress before it fences anybody |
| Added partitions | The sink keeps the recorded count. Refusing would stop a pipeline for a harmless change |
| Late requests | The broker refuses the old epoch |
| A new topic | An acknowledged offset is below a committed one, so the transaction is aborted. Its progress names the offset that it expected, which voids it |
| A seek past the topic | The feed's position is above the checkpoint. 0.4.0 continued, with resolved records over the hole |

**Where the progress is stored.**

| Option | Result |
| --- | --- |
| A record of a new type | Rejected: a consumer that handles the documented types would fail at it |
| A resolved record at timestamp 0 during scans | Rejected for the same reason: consumers take it for the end of a rescan |
| The metadata of a consumer group's offset | Rejected: it needs a further right, expires after seven days, and existing topics need a search anyway |
| A header on the first and the last record of each partition in a transaction | Chosen. The first covers an aborted transaction, and compaction keeps the last. The start reads the end of every partition |

**The sink still starts at the feed's position**, and only verifies the topic's checkpoint. Starting from that would remove repetitions, but ignore `feed seek`.

**Expiries after a restore.** Both clusters expire the restored rows, at different timestamps. 0.4.0 kept the hashes of up to 4 million deleted keys, and refused a topic whose resolved record lay between the
two. Now such an expiry gets the timestamp that follows the old cluster's last record. Any time after the deadline is right for it. A write in that interval stops the sink.

**Each partition first gets one record**, which costs a round trip for each transaction. A broker accepts any sequence number from a producer that it does not know, so a second batch could pass a refused one. The
offsets of all records are checked too.

## Which broker shows that fencing works

None that is complete. Neither conda-forge nor Debian has a broker, and every release of `crabka-broker` with code is yanked. Tansu 0.6.0 aborts the old transaction and refuses the old epoch, but it does
not offer `EndTxn`. librdkafka's mock cluster commits and aborts. The Python mock follows Apache Kafka's documented rules. **Apache Kafka itself has not been tried.**

Epochs alone were rejected: a consumer can drop a late record, but compaction has then removed the right one. So transactions are the default, and `transactional.id=` selects epochs for a broker such as Tansu. Detecting
that broker would leave an open transaction at each start, since only the commit fails.

## Costs

- The sink needs the rights to read the topic and to use its transactional ID.
- A killed sink's open transaction blocks `read_committed` consumers until its successor starts, or for 15 s.
- A topic of an earlier release states no progress. After a restore, `migration.rs` still searches it. That search now counts every undated tombstone of 0.3.0 from after the backup as a loss.
  The rewrite had dropped 0.4.0's wait for 3 s without a resolved record of the old sink, and its test. A review found that nothing else stops that sink, which has no transactional ID, so both are back. The check runs before and after the subscription, so such a topic delays its first sink by 6 s.
- The code has not shrunk: 2,198 lines instead of 2,160. The queues, the statistics and the socket tricks are gone. The reader, the checks at the start, the search of old topics and the mode without transactions have taken their space.

## Measured

A backlog of 400,000 changes went to librdkafka's mock brokers, in alternating runs on two cores that also ran the cluster, on a busy machine. The new binary is an incremental build.

| Sink | Duration | Its CPU time |
| --- | --- | --- |
| 0.4.0 | 3.4, 2.6 and 2.0 s | 1.65, 1.42 and 1.07 s |
| With transactions | 2.4, 2.7 and 1.9 s | 1.74, 1.66 and 1.43 s |

## Open

A review found these by reading. The documents had claimed that no such bug was left.

- **A topic without a progress** has only the search of 0.4.0, with [its limits](bugs/restored-sink-keeps-lost-changes.md#open): two restores without a sink between them, and an old sink that writes after the wait.
- **A topic whose retention has deleted every record** looks like a new one, so nothing is checked.
- **The progress of an aborted transaction counts.** The sink reads uncommitted records, so `check_start` accepts a feed that a seek has moved up to such a checkpoint, and `read_committed` consumers lack the changes. A plain
  restart is safe, since the sink acknowledges only after a commit. `read_committed` for the whole search is no fix: another shard's open transaction would hide the latest progress, the epoch could repeat, and the check of lost
  changes would miss aborted records. A fix needs a second, committed checkpoint, and a mock that reports aborted transactions.
