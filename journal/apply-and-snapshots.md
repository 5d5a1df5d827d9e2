# An engine that only grows: apply, recovery and snapshots

## Problem

The usual Multi-Raft store writes, with every batch, each region's applied index and each lock to the
engine, and installs a snapshot by deleting a range and ingesting a copy. That is one to three more
puts per transaction at about 10 µs each on three replicas, and most of the known snapshot bugs (reads
during an install, a crash between delete and ingest). It is also bad for hibernation: when a store
returns after a failover, 20,000 regions are behind by one empty entry, and the leaders have long dropped
their logs. Full snapshots would move 400 GB.

## Choice

The leader validates, so apply never reads the engine, and the engine holds only committed versions, which
never change. Then writing a version twice is harmless, and so is holding versions beyond the applied index.

- Region state and locks go to the engine only at checkpoints. Cost per transaction: zero puts.
- A snapshot is pulled by the follower, and only above `min(newest commit, oldest lock - 1)` of its own
  state. The sender keeps no engine snapshot and no state. A missed election is one message.
- Chunks are written to the log, not ingested as files, so one mechanism makes everything durable. It
  doubles the bytes written during a repair. Not yet compared with SST ingestion. [The repair rate](operating-a-cluster.md#repair-rate)
  has the measurements.

Rejected: keeping log tails of hibernated regions for absent followers. It needs a budget and an eviction
rule, does not survive a restart, and the incremental snapshot is as cheap.

## Mistakes

- The first recovery collected each region's entries and applied them at the end. A snapshot record
  cleared the entries before it, but the snapshot had pulled only the data *above* them, so applied and
  unflushed writes were lost. Found by reasoning about splits, before any test ran. Recovery now applies as
  it replays, and an `Applied` item precedes every snapshot, since the commit index is otherwise logged
  only with later entries.
- A replica applies before its own sync. A checkpoint record could therefore reach the engine ahead of the
  log, and recovery would join it to entries that had been overwritten. Checkpoint records wait for the sync.

## Failed outcomes are recorded too

The design recorded only commits. But a try can be delayed in the network, its retry can fail a value
condition, and the delayed try can then find the condition true and commit, after the client was told
that it failed. So a failure writes the retry record as well. It costs one log entry per failed
transaction, which also confirms the leader's term for that answer.
