# The full release notes of 0.1.0 to 0.2.0

## 0.2.0

This version has only fixes. Both earlier ones print 0.1.0 as their version. The bugs that remain are in the [known issues](../docs/known-issues.md).

### Upgrading

From 0.1.0, also follow [the steps of 26897c9](#upgrading-from-010). Its data opens directly.

- Nodes and Rust clients speak protocol version 4 only. Stop every node, replace the binaries and the Rust clients, and start
  the nodes again. The first start writes data directory format 3 and placement format 4, which earlier versions refuse, so
  take a backup first if you may go back.
- Run `torpor verify` afterwards. Deleted keys that an earlier restart brought back stay until you delete them again.
- `node remove` exits with 0 only once no region names the store, and every change fails at `--timeout` unless data is moving.
  Run it again until it succeeds. A repeated `merge KEY` changes nothing: name another key to merge further.
- `status` has the node states `unknown`, `catching_up` and `diverged`, and the problems `node_unknown`, `leaderless` and `broken_link`.
  While the lag is unknown, `resolved_lag_ms` is null and `torpor_resolved_lag_seconds` is NaN. Load the new `alerts.yml`.
- A `SeekFeed` or `DropFeed` with `request_ts` gets `conflict` if a consumer has started since. Repeat it with a new `request_ts`.
  `DeletePrefix` keeps the keys that are created after it began. A `Feed` call with a future `request_ts` gets `invalid_argument`.
- Run `init` from a host that reaches the stores' client addresses. It waits while joined stores of two zones do not answer.
- `recover --lost --yes` also removes the stores if no region has lost its majority. It then waits as `node remove` does.
- An interrupted restore of an earlier version starts over. Earlier versions refuse this version's checkpoints of exports, and
  those of feeds with recent changes, which are about 28 characters longer.
- A per-region checkpoint can have about 120 KB during a stall. Store it without a short length limit, and resume from the
  checkpoint, not from its `ts`. Named feeds and earlier versions refuse such a checkpoint.
- A `Feed` call ends with `unavailable` if its store is cut off, or if it is unread for 10 s and its memory is needed. Resume it
  at another store.
- Import refuses a CSV row that lacks its key or value, seems cut off or shifted by an unquoted delimiter, or has a space before a
  quote. It also refuses the header of a second, joined file, malformed text, and an ambiguous delimiter with `--no-header` (pass `--delimiter`). `.tsv` means tabs.
  It refuses data in an unnamed column after the first used one, and other column names for JSON Lines. `--if-absent` buffers input above 32 MiB in `TMPDIR`.
- A backup without `--keep-history` leaves the directory's hold. End it with `--keep-history 0s`, which fails if it cannot.
- An earlier version's checkpoint is refused if its `--until` was an RFC 3339 time within a placement outage. Resume with `--from`
  and that time.
- A gRPC message above 64 MiB gets `too_large` instead of `OUT_OF_RANGE`. Each repetition of a key counts toward a multi-key
  get's 32 MiB. Acknowledging a named feed needs read access to all of its keys.
- An interrupted Python write raises `OutcomeUnknownError`. At a signal, `put`, `delete` and `txn` report `outcome_unknown`.
- Rust: `Error::Superseded` and `Expected::History` are new, `Router::delete_prefix` takes `DeletePrefixOptions`, and `Survivor::is_merging` is gone.
  `Checkpoint`, `FeedOptions`, `NodeStatus` and `LostRegion` have new fields. `list_feeds` returns empty scan keys.

### Fixed

- **Restarts.** A deleted key no longer returns after a split or a merge. Two crashes during splits no longer keep a store from
  starting, and such a directory opens again. A damaged MANIFEST and an empty `log/` are detected. Each start deletes the rows that
  an interrupted move has left, also in earlier versions.
- **Old disks.** The placement members witness every store's log, and a node that has diverged stops and keeps its data. A write
  commits, and the placement service answers, only once [no old disk can lose it](../docs/guarantees.md#old-disks). A store's disk that
  lacks only a vote no longer lets a former leader's write replace an acknowledged one, nor does a member's while a successor catches up.
  `log/` and `engine/` can be mount points.
- **Full and slow disks.** A full disk stops no node and prevents no start, also if it reports that only at a sync. Deletes free it, also after
  another program has filled it. A full store's missing replicas keep no region awake.
  A store with a stalled engine still completes a majority. A snapshot finishes on a slow disk, and within `--memory`. A power loss
  on ext4 with `data=writeback` no longer looks like corruption.
- **Late requests.** A canceled `DeletePrefix`, a replaced restore or import, and a delayed seek, drop or operator request no
  longer undo newer work. `DeletePrefix` has `request_ts`. A restore that resumes from another copy of its backup skips no row.
  `export` appends to `/dev/stdout`.
- **Removals.** `node drain`, `node remove`, `--replaces`, retirement and `ok-to-stop` act only on evidence from the remaining voters,
  which includes a new sync of their disks. `node list` shows `disk_stalled`, and the right size after an uneven split.
  `ok-to-stop` refuses a stop that leaves two members without the stores that witness them, and a join that would do so waits.
- **`recover`** handles regions in a move or a merge, and survivors that have missed such changes. No store deletes what may be
  the last copy. A checkpoint or a backup of an abandoned history stays refused after the loss of all members, and is refused if 0.1.0 wrote it.
  Every run prints all gaps, which outlast
  the loss of all members. `--restored` always records a gap over every key. An export or backup that spans a recovery fails.
  A store that is down during its removal counts as lost, and the plan names it (`added_lost_store_ids`). A user's feed named `placement-recovery` is kept. A node that restarts itself no longer dies of SIGPIPE.
- **Commits.** A conflict precedes a failed condition across regions too. A resend gets its first outcome at a full or overloaded
  store. A lost region, repeated conditions and repeated reservations no longer fail other clients. Below the retained history, only
  a range or an absent key in the read set gives `conflict` without a change. Transactions in thousands of regions, and
  competing ones with costly validations, commit.
  A committed write no longer ends with `unavailable` on an unread connection. The refusal of an invalid `Commit` has the trailer `torpor-invalid-commit`.
- **Feeds.** Per-region and `--until` checkpoints resume exactly. A paused or slow client holds nothing that others need. A consumer
  whose start is refused fences nobody. Feeds with many ranges no longer stall the placement service.
  `CreateFeedRequest.from_checkpoint`, `FeedRequest.expected_shard_count` and `FeedRequest.needs_full_scan` are new.
- **Lag.** A leader that commits late is replaced. Splits, routes and operator commands pass a member that is cut from its leader.
  A restarted store serves reads at once, and a get finds its region without a placement majority. Campaigns no longer sustain an
  overload. The placement service elects a leader although a member has missed a replacement. A new feed does not wait for an
  unreachable store. Stores find a new member that is the only one in their reach. Delayed messages, a slow log disk and a member's
  long pause wake no idle region. A named feed's consumer starts and acknowledges at a store that is two hops from the members.
- **Environment.** Slow name lookups, a blocked log pipe, a hung `engine/` volume, slow client links, round trips of up to 200 ms,
  clock steps and invalid certificate files no longer cause outages or wrong answers. Bulk commands ignore SIGHUP under `nohup`.
  `/readyz` says why a node cannot join.
- **Holds** of backups, exports and restores follow their progress, and count neither as named feeds nor toward the cluster's health.
  A placement election no longer collects history early, and a clock step of over a minute fails no shard before its `--max-hold`.
- **The Rust client** finds new members and moved stores through its endpoints. A renewed certificate's rights apply to its
  requests and its running feeds.
- **Python** accepts placement members as endpoints, and skips consecutive hung ones. An invalid write is refused also after a lost attempt, and a connection limit
  raises `OverloadedError`. A scan of an empty range needs no prefix right. The billing example has `--tls-dir`, always leaves one consumer running, and
  refuses a database of another feed or shard count.

### Costs

[The journal](cost-of-correctness-fixes.md) compares throughput and failover with 26897c9.

- The median transaction of the Remora mix takes a fifth longer without a fault, and 40% longer over a run with a failover.
  A write's commit waits for the slower follower, and so do reads of its keys and the resolved timestamp.
  While a voter is down, it takes one more round trip between zones and up to two syncs of the placement members.
- At saturation, the simple mix loses 13% of its throughput, and its transaction p99 rises by half, by the medians of four
  runs. Contended transfers and gets of 1 MiB served 13 to 22% less, in runs of 1 s. The cause is not known.
- Each store keeps a [reserve](../docs/operations.md#full-disks) of disk space. On a full disk, deletes give `disk_full` while the
  earlier ones need the remaining space. With `data=writeback`, a log batch above 32 KiB takes two syncs.
- A store that has missed changes of its regions keeps those rows until another copy is known.
- A drain does not begin while another store of its regions is down, and a zone's last active store cannot leave.
- `delete --prefix` takes about 15% longer, and `import --if-absent` about 30%.
- Named-feed calls and `DeletePrefix` without `request_ts`, and `Admin` changes, take two round trips to the caller and 10 ms longer.
  A seek or a drop beside a consumer can delay its acknowledgements by 2 s. An export takes 250 ms longer, and a backup that much every 2.5 s.
  Both take up to 2 s more for a digest of their last changes. A feed that continues from just before an outage waits up to 1.5 s to verify its own.
- A transaction in over 256 regions can keep its locks for up to a minute instead of 2 s, while it is still taking others.
- Under congestion, a leader without a faster majority steps down after 4.6 s instead of 1.15 s. While a follower receives a snapshot,
  commits wait for the leader's sync.
- A store whose leaders keep committing late goes without leaderships for up to 320 s.
- After an election during a move, that move waits for one round trip to the placement members.
- A merge can stall its source's resolved timestamp for 1.5 s. A move that still receives data is not canceled after 10 minutes.
- Each store syncs one small file a second, and reads its whole engine daily at up to 4 MiB/s.
- While a placement member is down, the other two need running stores in two zones, and one that restarts needs
  [nearly every store of two zones](../docs/guarantees.md#old-disks). An idle store then writes about 65 KB/s instead of 8.
- A hot key's writers wait for the round trips of a distant import or prefix deletion.
- `ok-to-stop` takes up to 1 s longer for a member. A store with a slow log disk leads no idle region.
- Before a rollback of every node, empty the stores that joined after the copy.
- A CSV row whose ignored columns hold `key` and `value` can be refused as a second header.
- While no endpoint answers, each attempt of the Python client takes up to 1.25 s longer.
- A node drops log lines while their reader is 8,192 lines behind.

## 26897c9

### Upgrading from 0.1.0

- Nodes and Rust clients speak protocol version 3 only. Stop every node, replace the binaries and the Rust clients, and
  start the nodes again. Data directories, backups and checkpoints open as they are.
- The first start raises a data directory's format from 1 to 2, and a member writes placement format 3 (2 is still read).
  0.1.0 refuses both, so take a backup first if you may go back. The engine's format stays 4, and 3 is no longer read. The log,
  backups and checkpoints stay at 1.
- Every duration needs a unit: write `--timeout 60s` for `--timeout 60`.
- New files have mode 0600, and data and backup directories mode 0700. Run a tool that reads them as their owner.
- Rust: `Checkpoint::restore_generation` is now `timeline`. `ClientConfig` and `ExportSummary` have a new field.
- With TLS, `read-write` no longer includes named feeds. Give each consumer a certificate from
  `torpor cert client --role read-only --feed NAME` when the nodes are upgraded; 0.1.0 refuses such a certificate.
- A program that calls `Feed` itself should reconnect with the `session` of its responses, or it can fence its successor.
  Upgrading the Python client does that. An exhaustive Rust `match` on `FeedEvent` needs an arm for `TxnPart`.
- A new feed with several shards needs `--shard-by` (`shard_by` in the API and the clients). Existing feeds keep
  `transaction`, which does not order a key's changes: create a mirror's feed again with `key` and `--initial-scan`.
- In Rust, match `Error::DiskFull { store, .. }` instead of `Error::DiskFull(store)`.
- A data directory that this release has started can no longer be combined from parts of different ages: copy and
  restore `identity`, `log/` and `engine/` together. Rust programs add `is_restored: false` to `PlacementRecoveryOptions`.
- Handle `overloaded` (`Error::Contended` in Rust, `ContendedError` in Python) where a write to a very busy key timed
  out or gave `conflict`. Replace `torpor_wounds_total` with `torpor_lock_restarts_total` in your queries.
- `leader_returns_per_second` now limits what one worker receives from all its neighbors together, and defaults to 250.
  If you set it, multiply your value by the number of a store's neighbors.
- `leader_timeout` defaults to 400 ms, and the other timeouts [add to it](internals/elections.md#timeouts). Set it to `750ms` on
  machines that often pause for longer than 300 ms.
- A Python commit that cannot fetch the cluster's time raises `UnavailableError` instead of `OutcomeUnknownError`, since it
  was never sent. Handle both.
- A gRPC request message has at most 500,000 fields: divide a larger `Batch` message.
- A store serves one `Feed` call with old values for each 16 MiB of `--memory`, and at least 40. Spread more over several stores.
- In Rust, end a `FeedOptions` literal with `..FeedOptions::default()`.

### Changes

- A silent store is replaced after 400 ms, and a killed one at once. A busy store keeps its leaderships, and one with slow
  links loses them. Idle regions elect a leader, and follow a returning store, without waking.
- Writes are throttled while a store cannot keep up with its live feeds. A long transaction with thousands of read ranges,
  or a large one on a store with little memory, no longer stalls a worker into elections.
- Read ranges in a busy region, conditions on large values and feeds with thousands of ranges no longer stall a worker. One
  gRPC connection's overload no longer fails another's requests.
- Clients move their requests off a slow store, and return reads to a recovered one gradually. A read that was in progress when
  its region's leader failed no longer waits for 1 s.
- `node ok-to-stop` refuses until a restarted store has caught up, and says so. `node remove` and `--replaces` wait for that.
- A region whose majority includes a replica that is receiving a snapshot drops a split or a move that it cannot commit, and
  no longer waits for that replica if it fails and the third voter returns.
- `recover` loses no write before its gap when the survivor's last snapshot took longer than the history retention.
- A failover elects the regions with waiting requests first, and is twice as fast with millions of replicas. A restart replays at
  most about 20 s of log.
- A feed with thousands of ranges loads their routes in batches.
- A placement member with slow links or a slow disk gives up its leadership within 3 s, and stores use another member. A
  killed placement leader is replaced without a timeout, and a silent one after 300 ms.
- A region keeps committing, and its feed advancing, while its majority includes a replica that is receiving a snapshot.
- A follower that missed a write during a pause catches up without a further request. Elections over slow links no longer
  split their votes. A placement member that is cut from its leader keeps serving timestamps through the third.
- A store that returns over a slow link catches up, and receives little more than it has missed.
- A feed's creation, seek, drop or first call that a paused store runs late undoes no later request. gRPC callers set `request_ts`.
- A `restore` that another run has replaced overwrites no later write.
- `torpor init` creates no cluster if it or a member has the `--cluster-id` of another one.
- A contended key slows only its own transactions. They wait in order, and the excess is refused early. `transact` and
  `run_transaction` reserve the keys that have conflicted, and gRPC callers use `MultiGetRequest.reserve_for`.
  A refused reservation keeps its age, so no client starves.
- Feeds have their own threads, and a congested store leaves plain gRPC calls unread. Requests and responses share an eighth
  of `--memory`, beyond which they get `overloaded`. Waiting reservations no longer block the commits of their connection.
- `torpor bench scenario overload` and `drain` are new.
- Stores admit requests by their cost, and share their capacity evenly among clients. A busy node batches its packets and syncs by
  itself, so `peer_send_interval` is no longer needed. A store that returns after a short outage catches up from the log.
- A node with an empty or old data directory waits until every region has a caught-up majority without its old identity, so a
  failed mount loses nothing. A copy of a running node waits too. `torpor recover --restored` continues a cluster whose
  directories were all restored from copies.
- A store starts only on the answers of two placement members, and refuses a log and an engine that do not belong together.
- After 10 s without the placement service, a fresh get needs all three replicas. Stores that were paused during
  `recover` no longer answer with stale values or disturb a recovered region. Replaced zones exit once they reach a surviving member.
- `torpor verify`, `Admin.VerifyReplicas` and the Rust client's `verify_replicas` compare the replicas of each region.
- Fixed: a replica that was demoted during its election could serve a stale read. Deleted keys could return after a
  region moved back to a store, when a store crashed soon after a snapshot, or from a lagging snapshot source.
- Fixed: a follower that missed the commit of a split could drop one of the two copies of the new region's data.
- Fixed: a Python program could hang at its exit just after closing a feed.
- A store ignores a snapshot with an invalid range or members, or with keys outside that range.
- `feed create --shard-by key` keeps the order of each key's changes.
- No commit is too large for a feed. Old values have no limit, a `Feed` call divides a transaction above 63 MiB, and
  `--max-txn-bytes` sets a smaller part size. An unnamed feed refuses the checkpoint of one of several shards.
- Deletes free a full disk once the history retention has passed. The `disk_full` error and `torpor status` name a feed
  that holds the space.
- A commit fails with `invalid_argument` if its `read_ts` is in the future, or if it reuses an identity with other
  contents. A transaction whose scan is older than the retained history of that range gets `conflict`.
- A node keeps file descriptors in reserve, and refuses further connections with `overloaded` instead of exiting. It
  needs a limit of at least 256 open files.
- `status`, `GetStatus` and the status page share one `health` with a list of `problems`, and count leaderless regions
  and those without a majority. `torpor_request_duration_seconds` now covers only successful requests: add
  `torpor_request_failures_total` to a query that needs every try. Import the alert rules and the dashboard again.
- `status`, `GetStatus` and the status page list the most contended keys.
- Wrong clocks no longer stop writes or collect recent history. Clients date transactions by the cluster's time, which
  the new `GetTimestamp` call returns. Upgrade the stores before the Python client, which uses that call.
- After a rollback of every node, backups, checkpoints and running feeds of the abandoned history are refused. `export`
  reports a `checkpoint`.
- Clients and joining nodes skip an endpoint of another cluster. `--cluster-id`, `cluster_id` and the gRPC metadata
  `torpor-cluster-id` name the cluster.
- `restore` detects other writers, and starts over after their deletes. `backup` verifies the existing files first.
- `export` and `cluster.json` survive a power loss. A URL is refused in place of a path.

## 0.1.0

The first version.

- **Storage.** Stores and a three-member placement service, with hibernating Raft groups that split, merge, move and
  heal by themselves.
- **Reads and writes.** Fresh reads at any replica, past reads, and forward and reverse scans. Strictly serializable
  transactions across regions, with conditions and safe retries.
- **Change feed.** Resolved timestamps and checkpoints, in commit order or per region. Named feeds with fencing and
  shards, initial scans, old values and origins.
- **Held history.** A named feed holds back only its own keys, so a second feed can start in the past only within them.
  `--retain`, `--max-hold` and `--keep-history` need a unit. The engine's format is 4, and format 3 is still read.
- **Clients.** A gRPC API with reflection and health checks, Rust and Python clients, and the `torpor` command.
- **Bulk data.** Import, export, `delete --prefix`, and full and incremental backups. Imports and restores wait for
  the slowest replica.
- **Operations.** Draining and removing stores, a hand-over on SIGTERM, rejoining with an old or empty disk, and
  refusal of new data on a full disk. Balancing and drains move data at `rebalance_bytes_per_second` (48 MiB/s), and
  repairs at `snapshot_bytes_per_second`.
- **Disaster recovery.** `torpor recover` for regions or a placement service that have lost their majority, with a
  `gap` record in feeds. `recover --placement --lost` first lists the regions that lose their majority,
  `feed create --from` takes a checkpoint, and the billing example rebuilds its totals with `--accept-gap`.
- **Protocol.** Nodes and Rust clients speak protocol version 2 only. To upgrade from a build with version 1, stop every
  node, replace the binaries and the Rust clients, and start the nodes again.
- **Small machines.** The `peer_send_interval` setting trades latency for fewer packets between stores.
- **Memory.** `--memory` sizes the queues too, and leaves room for the process, so a small store has smaller caches.
- **Overload.** Under a sustained overload, new reads and commits fail with `overloaded` at once instead of waiting for
  their timeout.
- **Security.** TLS on every listener, with roles and key prefixes from certificates.
- **Monitoring.** Prometheus metrics, alert rules, a Grafana dashboard and a status page.
- **Packaging.** `make dist`, shell completions, a systemd unit and a Kubernetes example.
- **Verification.** `torpor bench` and `torpor demo`, a deterministic simulator, mutation checks, and a fault suite
  whose recorder and checker work on any cluster.
