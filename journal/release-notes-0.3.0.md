# The full release notes of 0.3.0

The [changelog](../CHANGELOG.md#030) has the upgrade steps and a summary.

## Changes

- [`torpor top`, and a log of slow requests](../docs/monitoring.md#busy-keys-and-slow-requests). `status` names a late feed, and
  `torpor_feed_lag_seconds` has the label `feed`, so use the new alert rules and dashboard.
- A [background priority](../docs/api.md#priorities) in every interface, which bulk commands use by default. Rust's `ClientConfig` has the new field
  `priority`, and `Router::with_requester` replaces `with_client`. Stores share their capacity by certificate name or IP address, and then by
  connection. Long scans no longer delay short ones.
- An [audit log](../docs/deployment.md#the-audit-log), `torpor cert revoke`, and the roles `monitor` and `backup`.
- `/readyz` and gRPC health fail at a store that is cut off or has a stalled worker. A stopping node
  [serves until its load balancers have noticed](../docs/operations.md#restarting-nodes), so allow it 120 s. A removed node exits
  with status 78 instead of 1, and the systemd unit does not restart it.
- [Backups](../docs/backups.md) go to `s3://` URLs, which the stores write and read in parallel. `backup --continuous` keeps a change log.
- A full restore ingests table files, and no longer commits each row. Backups and rebuilt replicas yield to other requests.
  `backup` and `restore` print each timestamp with its time. `backup` refuses a change log with a missing segment, and no longer calls an unreachable bucket damaged.
- The engine's last level has no Bloom filters. A cold get reads less, and a get of an absent cold key reads a block instead of a filter.
- `restore --at` restores an exact timestamp, and `--prefix` and `--into-prefix` restore one prefix into a running cluster.
- [Rolling upgrades](../docs/deployment.md#upgrades), with `torpor upgrade status`, `upgrade finalize` and `Admin.FinalizeUpgrade`.
  `status`, `node list` and the metrics show each node's release and versions. Rust's `ClusterChange` has a new variant.
- Clusters of hundreds of stores, or of 10 million regions, start without overloading the placement members.
- [Watches](../docs/watches.md) deliver the current rows of many prefixes, and then their changes, over one stream: `Watch`, `Client::watch`, `client.watch` in Python
  and `torpor watch`.
- Named feeds and backups have their own limit at each store, so other feeds cannot lock them out. Idle feeds no longer slow a burst of writes.
- A store that has stopped because a peer served from a recent snapshot needs no operator if a region needs it. It rebuilds only the replicas
  that it shares with that peer.
- A store that was recently slow is the last candidate in elections, and loses no leadership once its delay has ended.
- Stores batch their placement requests, through relays in zones of more than 24 stores.
- Named feeds can be managed at a store that reaches the members only through two other stores.
- Balancing counts the CPU cost of reads and of large writes. With 12 or more stores, it gathers hot regions on few links.
- A store whose machine is over 75% busy gives hot replicas and leaderships to stores on less busy machines.
- Each worker has its own connection to each neighbor, and batches its packets by their measured cost. `peer_send_interval` is
  still accepted, and has no effect.
- `bench` reports its pings and dials, which the Rust client counts in `count_pings` and `count_dials`.
- The [Python client](../clients/python) has `zone` and `torpor.aio`, batches concurrent calls, and works after `fork`.
- [`torpor feed sink`](../docs/kafka.md) delivers a named feed to Kafka. Building now needs Perl.
- The `.proto` files set `go_package` and `java_package`.
- [Atomic add](../docs/api.md#atomic-add), with bounds, in gRPC, Rust, Python and `torpor add`. Rust's `Mutation` and `Outcome`
  have new variants.
- `cluster up` gives two thirds of the cores to the workers.
- A store whose write buffer waits for a flush keeps serving reads and coordinating transactions.
- [Expiry](../docs/api.md#expiry): a put can have a TTL, in gRPC, Rust, Python and `torpor put`. Rust's `Row` has a new field. `import` reads a
  column named `expires_at_ms`, and earlier releases cannot restore a backup that holds a deadline.
- The Rust and Python clients send one request for concurrent gets of one key, fewer packets to a saturated store, and few tries to a replica that refuses them.
- For 5 s after a node fails, those clients wait out the backlog instead of returning `overloaded`.
- A store rarely redials the unreachable stores that it does not need.
- A hot key commits more read-modify-writes across regions, and refuses fewer after a failover.
- A transaction whose rows are not cached at the leader no longer delays other regions.
- `bench` has `--cold-start`. `--partition-feed` no longer loads the routes first; `--warm-up` does.
- A returning store catches up from Raft entries that its leaders keep on disk, in up to 1% of it, instead of a scan of each region.
  A catch-up no longer stalls at 64 MiB of new writes or 256 MB of locks.
- A repaired or moved replica of at least 1 MiB is ingested as a table file, so its store writes each byte once.
- `import` takes several files, and [files with any columns or fields](../docs/bulk-data.md#other-columns-and-fields).
- `Scan` can return a checkpoint, from which a feed continues it.
- The manual has new guides to [sizing](../docs/sizing.md), [data modeling](../docs/data-modeling.md) and
  [undoing a bad deploy](../docs/runbook.md#bad-deploy).
- Nodes count their socket writes in `torpor_socket_writes_total`, and the Rust client in `list_socket_writes`. `bench` reports both.
- Stores have [metrics](../docs/monitoring.md#prometheus-and-grafana) for compaction, caches, garbage and scrubbing.

## Fixes

- A store that is short of CPU time admits less work at once, which keeps [the resolved lag under overload](lag-under-overload.md) near 1 s.
- All buffers share [one hierarchy](../docs/sizing.md#memory) under `--memory`, with the metrics `torpor_memory_used_bytes` and
  `torpor_memory_limit_bytes`. A store below 800 MiB accepts fewer feeds with megabytes of key ranges.
- `Batch` streams that wait for memory no longer block the other streams of their connection, or end with `outcome_unknown`.
- The paused `Feed` calls of one connection no longer delay the replays of others.
- Timestamps keep their rate while a large step of the clocks awaits its confirmation.
- A store no longer stops for the old disk of a removed member, nor confirms that of a new member of its own restored zone.
- A placement member that restarts during its snapshot gets another at once, instead of after 3 s.
- A merge no longer stalls a source whose leader misses the rollback. A move no longer repeats elections while timestamps are unavailable.
- A Rust client limits its pings and redials across all nodes, and waits longer before a failover while nodes answer late.
- Thousands of Rust clients that start at once wait for a busy placement service, instead of searching every store for routes.
  Their connections no longer delay replication until leaders step down.
- A resumed `Feed` call ends at once at a store that is cut off from the other stores.
- A get that misses the cache no longer reads a table file's whole filter and index. Existing files gain this when they are
  compacted, within 30 days. Table files can use a quarter of the limit on open files, instead of at most 4,096.
- Collection rewrites only the files with garbage, at a limited rate, and also releases the garbage from before a restart.
- A region's size includes its retained history, in splits, merges, balancing and `node list`. So deleted rows count until the
  history retention has passed.
- A scan skips runs of deleted keys once they are flushed. A stopped feed no longer keeps the deletion markers of other keys.
- The scrubber checks a store of any size once a day, and continues its pass after a restart.
- Reads and leaderships leave a store that is stalled or [slow](../docs/runbook.md#slow-requests), and `status` names it.
- A store with a small or filling disk gets fewer replicas, instead of stopping the writes of its regions.
- Hundreds of clients that start together no longer stall the cluster: they get their routes from the stores.
- A follower that starts from a disk snapshot while its leader is paused, or a whole zone that starts from snapshots, loses
  no acknowledged write.
- A store that starts from a snapshot without its last election lets no write commit below an earlier read.
- A store or a member that starts from a snapshot without its last vote loses no acknowledged write, and makes no replica
  apply an uncommitted one or stop. Stores collect no history on a placement entry that such a snapshot can lose.
- Dead, drained and removed stores no longer keep a placement member from starting, or two members from serving.
- Without a placement majority, stores that restart together serve, also after the newest store was removed.
- No write commits after its resend got a definite error, or after its retry window.
- With `identity.record_key`, an identity that is reused for other keys is refused.
- No step of the members' clocks collects history, or fails a shard by `--max-hold`, early.
- A canceled `DeletePrefix`, seek, drop or `Admin` change undoes no later work, also behind an HTTP/2 proxy.
- No checkpoint or backup from just after a copy passes a rollback of every node, and no timeout accepts one.
- A fenced consumer's stream stops within 5 s, also if it cannot reach the placement service.
- A `merge` that is repeated after 1,024 others removes no other boundary.
- `status` is not `healthy` while a store lacks data. That store is `catching_up`, and its regions are under-replicated.
- `import` refuses CSV rows whose fields may have shifted. After a suspension, it checks for newer values until it ends.
- Backups into copies of a directory no longer end the original's hold.
- Python's `run_transaction` refuses an `async` or generator body, which wrote nothing. A transaction's `scan` that reaches
  its `limit` no longer conflicts with writes beyond its last row.
- A store waits for space instead of aborting if RocksDB reports a full disk while its writes are stopped.
- A gRPC connection is no longer closed after 1,024 refused streams.
- Reads wait for a new leader instead of trying the failed store, and voters without timestamps no longer depose each other.
- Stores with a million replicas each no longer keep stalling each other after a shortage of CPU time.
