# The store's protocols

Torpor divides the key space into *regions*. Each region is a Raft group of three replicas, one per
zone. Two principles decide most of the design:

1. **Cost follows change, not region count.** No timer, message or metric visits every region.
2. **Safety never depends on a clock.** There are no leader leases. Timeouts affect only availability, except in
   a [disaster recovery](disaster-recovery.md#how-regions-are-recovered).

| Term | Meaning |
| --- | --- |
| store | One storage process with one data directory, in one zone |
| placement service | One Raft group of three processes: timestamps, commit decisions and the region directory |
| neighbor | A store that shares a region with this store |
| epoch | Counts a region's range and membership changes |
| claim | A leader's statement to one replica: "I lead region R in this term, with this last and commit index" |
| watermark | The newest round timestamp confirmed in one direction between two neighbors |

## Crates

Dependencies point down this table. The last seven crates have no sockets, threads or clocks, so the
[simulator](simulator.md) runs the same code as the server.

| Crate | Job |
| --- | --- |
| [`torpor`](../../crates/torpor) | The command line |
| [`torpor-bench`](../../crates/torpor-bench), [`torpor-sim`](../../crates/torpor-sim), [`torpor-faults`](../../crates/torpor-faults), [`torpor-local`](../../crates/torpor-local) | Load generator and checkers; simulator; fault suite; local clusters |
| [`torpor-mutation`](../../crates/torpor-mutation) | [Mutation checks](testing.md) |
| [`torpor-fuzz`](../../crates/torpor-fuzz) | [Fuzz targets](testing.md#fuzzing) |
| [`torpor-server`](../../crates/torpor-server) | Threads, peer transport, gRPC and HTTP |
| [`torpor-bulk`](../../crates/torpor-bulk) | Import, export, backup and restore ([details](../../docs/bulk-data.md)) |
| [`torpor-client`](../../crates/torpor-client), [`torpor-api`](../../crates/torpor-api) | The Rust client; the gRPC definitions |
| [`torpor-tls`](../../crates/torpor-tls) | Certificates, roles and their reloading |
| [`torpor-rocksdb`](../../crates/torpor-rocksdb), [`torpor-log`](../../crates/torpor-log) | The state engine; the write-ahead log |
| [`torpor-files`](../../crates/torpor-files) | Durable and private creation of files and directories |
| [`torpor-routing`](../../crates/torpor-routing) | Routing, retries, the transaction coordinator and the feed consumer ([details](routing.md)) |
| [`torpor-store`](../../crates/torpor-store) | A store's protocol logic: the rest of this page |
| [`torpor-placement`](../../crates/torpor-placement) | A placement member's protocol logic ([details](placement.md)) |
| [`torpor-flow`](../../crates/torpor-flow) | Costs, windows and retry budgets ([details](flow-control.md)) |
| [`torpor-witness`](../../crates/torpor-witness) | Detection of old and empty disks |
| [`torpor-raft`](../../crates/torpor-raft) | Raft without ticks |
| [`torpor-proto`](../../crates/torpor-proto) | Identifiers and messages |

A store is one [control](../../crates/torpor-store/src/control/mod.rs), which holds the check sessions
and batches requests to the placement service, and a few
[workers](../../crates/torpor-store/src/worker/mod.rs), which own the replicas. Both take inputs and
return [actions](../../crates/torpor-store/src/io.rs). Within a worker, the [reads](../../crates/torpor-store/src/read/mod.rs) and
each step of a [snapshot](../../crates/torpor-store/src/lifecycle/snapshot/mod.rs) own their state, read one
[environment](../../crates/torpor-store/src/worker/environment.rs) and write to one [output](../../crates/torpor-store/src/worker/output.rs).

## The quorum rule

A leader's term is *confirmed as of an event* when a majority of its voters was at that term or lower
after the event. Any later leader is then elected after the event. With three voters, the leader and
one follower are a majority, so one message between them confirms the term, if it was sent after the
event and the receiver compares terms. Confirmations are matched by numbers that are never reused.

## Timestamp barrier

A *barrier* for an issued timestamp T is a log index I such that every commit at or below T is, by
index I, written or present as a lock. Resolved timestamps and snapshot reads both use it.

- A write requests its commit timestamp after it has reached the leader, and is appended in the step
  that receives it ([`txn/proposer.rs`](../../crates/torpor-store/src/txn/proposer.rs)). The request dies
  with the leader's term and the region's epoch.
- A timestamp at or below the worker's latest round timestamp is discarded and requested again. So
  when a worker processes a round's T, I is simply the last index.
- For a snapshot read, the leader first waits for the writes whose timestamps it has requested.
- (T, I) counts only when the leader's term is confirmed as of T's issue. A later leader then takes
  larger timestamps.

A replica that has applied I has the resolved timestamp `min(T, smallest min_commit_ts of its locks - 1)`.
Applying a commit at or below it stops the store
([`replica/apply.rs`](../../crates/torpor-store/src/replica/apply.rs)).

## Batched leader check

Every 100 ms the control takes one timestamp T and passes it to every worker, with everything that the
neighbors have sent since the previous round. When all workers have reported, it sends **one message
to each neighbor** ([`CheckMessage`](../../crates/torpor-proto/src/check.rs)): T, the claims that changed,
the acknowledgement of the neighbor's newest round with the verdicts that changed, and the stores that
it suspects. An unchanged claim is not sent again; each round asserts it anew.

| Rule | Why | Code |
| --- | --- | --- |
| A worker takes T before it visits its leaders, and then hands over all claim changes in one step | Every standing claim is then a barrier for T | [`worker/round.rs`](../../crates/torpor-store/src/worker/round.rs) |
| A claim has indexes only after the leader has committed an entry in its term | Before that, its commit index can be behind an earlier leader's | [`leader_check/claims.rs`](../../crates/torpor-store/src/leader_check/claims.rs) |
| A follower accepts a claim only while its term is not higher, and revokes it in the step that raises its term | Acceptance is the follower's half of the quorum rule | [`replica/replication.rs`](../../crates/torpor-store/src/replica/replication.rs) |
| A round is acknowledged only after every worker has examined it | The acknowledgement must follow every revocation | [`control/mod.rs`](../../crates/torpor-store/src/control/mod.rs) |
| A replica detaches before a change of its claim or verdict counts | It must not read a watermark that was not confirmed for it | [`leader_check/resolved.rs`](../../crates/torpor-store/src/leader_check/resolved.rs) |
| A gap or a restart discards the session's claims in both directions | Messages carry only changes | [`control/session.rs`](../../crates/torpor-store/src/control/session.rs) |

A follower uses a round's T on receipt, and a leader uses the newest T that an accepting follower has
acknowledged. A hibernated replica stores no resolved timestamp: it is *attached* to those watermarks
and reads them. An awake replica keeps a few (T, I) pairs, so it advances under steady writes. A leader
that is cut off from both followers gets no acknowledgement, and its resolved timestamp stalls.

## Reads

Any replica serves reads by ReadIndex, in one round trip
([`read/read_index.rs`](../../crates/torpor-store/src/read/read_index.rs)). A follower's request carries
its term, which confirms the leader's; a leader asks one follower for its term. Both are answered from
the hibernated record, so a read wakes nothing.

A get of one key takes no timestamp. Its read index also covers the writes to that key that are still
waiting for their timestamp or their commit. Without that it would be linearizable, but not strictly
serializable together with snapshot reads. Other reads take a timestamp and use the barrier, which for
one key covers only that key. A read at
or below the replica's resolved timestamp needs no message. A read that meets a lock asks the timestamp
service for the lock's decision, and does not wait for the transaction.

A store that has had no timestamp for 10 s first asks every voter for its term, since a disaster recovery may have
replaced it ([`read/recovery_guard.rs`](../../crates/torpor-store/src/read/recovery_guard.rs)).

## Hibernation and elections

A replica that has been idle for a second drops its Raft group and shrinks to one record of 256 bytes
([`replica/hibernation.rs`](../../crates/torpor-store/src/replica/hibernation.rs)). A follower that is
down does not keep its leader awake: the leader is listed under that neighbor, and wakes when the
neighbor answers again, at a [bounded rate](flow-control.md#a-stores-return), to send what was written meanwhile.
A read there only brings that forward. No replica has a heartbeat or an election tick.

[Elections](elections.md) describes how stores judge each other, and which replica campaigns.

## Transactions

Transactions are strictly serializable. The client reads at a snapshot and sends one commit with its
read set, conditions and mutations.

**In one region**, the leader takes a timestamp, validates against the state at the end of its log
([`txn/validation.rs`](../../crates/torpor-store/src/txn/validation.rs)), and appends one entry. Writes to
one key therefore pipeline. Every answer waits for its entry, a refusal too.

**Across regions**, a [coordinator](routing.md) locks every part, and the *timestamp service* records
the decision. No region holds another region's decision, so the loss of one stalls no other. A lock's
`min_commit_ts` is above every timestamp that its leader has seen, including one that it requested in
its own term and epoch. For a lock that is older than a round, the leader asks for the decision, and
then resolves the lock or raises its `min_commit_ts`, with one entry a round for all such locks. A lock
is aborted after 2 s ([`txn/locks.rs`](../../crates/torpor-store/src/txn/locks.rs)). It is a [known issue](../../docs/known-issues.md) that an attempt in over 256 regions
exceeds this if it needs longer to lock them all. While it makes progress and its caller sends keep-alives, for up to a minute, its coordinator renews a [lease](../../crates/torpor-routing/src/gateway/lease.rs)
at the timestamp service, which postpones the abort. Its locks are queried as rarely as once a second, and end within 2 s if the caller or
the coordinator stops. While one of its regions has no leader,
a transaction holds no lock. A conflict in any part precedes a failed condition, so the read set is validated again after one.

**Contention.** Each leader has a [lock table](../../crates/torpor-store/src/txn/lock_table/mod.rs) in
memory, which decides whose turn it is. A waiting request is parked, and costs nothing until then.

| Request | At a key that is in use |
| --- | --- |
| A commit in one region | Runs at the next release |
| A reservation or lock whose transaction holds no key | Joins the key's queue, or is refused if the expected wait is too long. It then replaces the youngest reservation instead, if it is older |
| One whose transaction holds other keys | Waits if it is the oldest. Otherwise it releases those keys and joins the queue (wait-die) |

So there is no deadlock, and a hot key's queue holds up no other key. A [reservation](../../docs/api.md#contended-keys)
keeps other writers away between a transaction's read and its commit. It has no log entry, since
validation still decides. When one expires, its connection has to send its other reservations of that key again, which
removes those of a dead client.

**Retries.** Every transaction writes a hidden record of its outcome beside its smallest written key,
if that record is absent. A failed condition or a conflict is recorded too, so a delayed copy of the
request cannot commit after the client was told that it failed. If a commit that may be a resend is refused before it reaches
that record, its router asks the record's leader for the outcome, and waits while another try is in progress there.

## Change feed

A consumer polls one subscription per store, and any replica serves it
([`feed/subscription.rs`](../../crates/torpor-store/src/feed/subscription.rs)). A frame holds, for each
region with changes, every write in an interval that ends at or below its resolved timestamp. The
regions attached to the same watermarks form one *group*, which costs one timestamp per frame. Recent
writes come from memory, and older ones from the engine's time-ordered change index.

## Storage and recovery

A store has one write-ahead log with group commit, and one engine without a log of its own. The engine
holds only committed, immutable versions, and applying an entry never reads it
([`region/state.rs`](../../crates/torpor-store/src/region/state.rs)). Three things follow:

- A region's state, locks included, is stored only at checkpoints.
  [Recovery](../../crates/torpor-store/src/recovery/mod.rs) applies the log again from there.
- A replica may apply a committed entry before its own sync.
- A snapshot is incremental: the follower pulls only the versions between its own state and the offered one, and installs that
  last. One that missed only an election pulls nothing. A [task](../../crates/torpor-store/src/lifecycle/snapshot/import.rs)
  writes each chunk, within one [rate limit](../../crates/torpor-store/src/lifecycle/snapshot/rate_limit.rs) for the store.
  A voter's chunks [grow](../../crates/torpor-store/src/lifecycle/snapshot/chunk_size.rs) from 1 to 4 MiB while few regions pull and latency dominates.

A late chunk or a large append is not sent again on a timeout. A small probe follows it on the same connection, and shows
whether it was lost.

A replica that missed a split still holds the child's keys. If it has no leader, or waits for one that has stalled, it is
[dropped](../../crates/torpor-store/src/lifecycle/outdated_holders.rs), and its rows are kept for the next pulls: after 2 s, or after 300 ms if the child has no majority
without this store. If its log holds the confirmed split, it applies that instead. Meanwhile a child that its majority needs
[votes beside it](../range-ownership.md#a-vote-that-does-not-wait-for-the-range).

A restarted store loads its replicas hibernated, as followers. It never resumes leadership, because it
may have lost entries that it sent.

### Checkpoints

A checkpoint starts a log segment, has each worker record its regions, flushes the engine and deletes the older segments.
The workers record at different moments, and a crash can keep any of their records. A restart gives the same rows from each such mix.

| Rule | Why | Code |
| --- | --- | --- |
| Recovery writes no version for the log records that any stored region record follows | The engine has had them, and another region may have applied a deletion that is collected by now | [`recovery/stored_prefix.rs`](../../crates/torpor-store/src/recovery/stored_prefix.rs) |
| A worker's records wait for the children that they have split off, and for no later split or task | A parent's record forgets its split | [`lifecycle/checkpoint.rs`](../../crates/torpor-store/src/lifecycle/checkpoint.rs) |
| Recovery flushes the record of a child that only a replayed split has created | The same | [`recovery/mod.rs`](../../crates/torpor-store/src/recovery/mod.rs) |
| A child that an earlier release left without a record is rebuilt from the log, its rows and the directory | All three replicas may be in that state | [`recovery/unrecorded_children/`](../../crates/torpor-store/src/recovery/unrecorded_children/mod.rs) |
| The engine refuses to open with only a part of a flush that had completed | RocksDB takes a damaged MANIFEST record for a torn write | [`database.rs`](../../crates/torpor-rocksdb/src/database.rs) |

### Log-only replicas

If a leader does not reach the third voter, or its resolved timestamp is late, the receiver of its snapshot takes the state
and the log first. Until it has the data, it is [*log-only*](../../crates/torpor-store/src/lifecycle/log_only.rs): it votes,
accepts claims and acknowledges entries, but it applies, serves, exports and leads nothing.

| Rule | Why |
| --- | --- |
| It keeps every entry after that state, up to 64 MB for each worker | Those entries and either other voter's data complete it |
| It accepts no entry that changes the range or the voters, and reports no data for a merge | Other replicas drop data after such a change |
| Its leader [records it durably](../../crates/torpor-store/src/lifecycle/log_only_followers.rs), and tells the third voter to keep its data and log | That voter holds the second copy of the older writes |
| Its leader keeps every entry that the third voter lacks, also across a restart | That voter can then return without a snapshot, even if this one has failed |
| Its acknowledgements count only up to the leader's synced entries | The leader can become that third voter, and must then have lost no committed entry |
| Its leader withdraws its own uncommitted change that no complete follower can accept, and steps down | The change would block the log for the whole transfer |
| Its store relays the timestamps and decisions of a leader that reaches no placement member | It cannot take over |
| It gives its entries to a candidate whose log is behind its own | It would refuse that candidate, and cannot lead instead |
| It is not created while a local split may still create the replica. A durable release of its start key rules that out, so it waits for no deletion | That split's data may be the second copy |
| A rollback of the cluster drops it, and a disaster recovery counts only its data | Its state implies writes that it lacks |

## Splits, merges and moves

The [scheduler](scheduler.md) of the placement service decides, and sends a command to a region's stores. The leader
carries it out through its log ([`admin/`](../../crates/torpor-store/src/admin/mod.rs)), and appends nothing
else until that entry is applied. Every replica then reports the new descriptor to the directory, where
the highest epoch wins for each key. A region's start key never changes. A leader begins no change while
its resolved timestamp is more than `leader_timeout` late.

**Split.** An awake leader estimates its size from what was written, measures it by a scan when the
estimate calls for it, and asks for a split at a short separator
([`admin/sizing.rs`](../../crates/torpor-store/src/admin/sizing.rs)). The engine's keys hold no region ID,
so no data moves. Each side gets its part of every lock. A split takes two round trips, because it commits only with an
empty entry after it. The leader that proposed the split leads the
child's first term, without an election. A replica uses a barrier only for the range that it has once the
barrier's index is applied, so a stale parent never speaks for the child's keys.

**Merge.** A region absorbs its right neighbor on the same three stores
([`admin/merge.rs`](../../crates/torpor-store/src/admin/merge.rs)). The source freezes, and confirms no read
or timestamp until it appends its unfreeze. The target's log commits the merge when all three stores have durably applied
the freeze, and rolls it back after 500 ms or an election. Both outcomes end the source's epoch, so no
late message can act on it.

**Move.** The leader adds a learner, enters a joint configuration, leaves it, and removes the old replica
([`admin/membership.rs`](../../crates/torpor-store/src/admin/membership.rs)). A leader and one follower are
not always a majority of a joint configuration, so the region confirms no read or timestamp during those
two round trips. The first tells a majority of the old voters that they are joint, so a candidate that holds the exit needs
only the new voters. The old replica keeps its vote until a majority of the new voters knows the new
configuration. A change of the voters ends a campaign, a demoted leader steps down, and a leader without a vote
confirms nothing. A leader that is elected during a move [sends no entry](../../crates/torpor-raft/src/gate.rs) to a replica
that another majority could do without, until two placement members have logged the positions of its voters.

**Leadership** returns to a region's first voter, at a limited rate, once that store has been healthy for
5 s, and the current leader's worker has won no election in a region that prefers it for as long. It waits while more than 32
requests are queued at the region's keys. A store that is asked to stop suspects itself, so its followers take over by the ordinary rules.

## Creating, removing and collecting

| Rule | Why | Code |
| --- | --- | --- |
| Only a split or a snapshot creates a replica, and a removed replica leaves a tombstone | A replica that came back without its vote could elect a second leader | [`lifecycle/mod.rs`](../../crates/torpor-store/src/lifecycle/mod.rs) |
| A snapshot creates a replica only in a range that no other local replica holds, and that is empty or has only retained copies. Unless these lack only later versions, it pulls all, and [removes what the source lacks](../../crates/torpor-engine/src/replacement.rs) after a checkpoint | Stale versions could outlive a collected deletion | [`ownership/state.rs`](../../crates/torpor-store/src/ownership/state.rs) |
| A store with a full disk creates only a voter, and only while it suspects another voter. Otherwise it only [prunes](../../crates/torpor-store/src/lifecycle/snapshot/pruning.rs) its old rows of that voter after each commit, and the leader [hibernates](../../crates/torpor-store/src/replica/deferred_creation.rs) without it | The majority may need that replica, those rows can be the last copy, and no deletion would reach them | [`snapshot/creation.rs`](../../crates/torpor-store/src/lifecycle/snapshot/creation.rs) |
| A split commits only with an empty entry after it, which proves its commit. A replica that holds both applies the split before a later snapshot of the parent, and before its removal | Either would release one of two copies of the child | [`admin/split_confirmation.rs`](../../crates/torpor-store/src/admin/split_confirmation.rs) |
| A replica that missed a merge or a collected deletion is dropped and created again, keeping its vote, and its rows as a retained copy | An incremental snapshot of that replica cannot repair it | [`snapshot/acceptance.rs`](../../crates/torpor-store/src/lifecycle/snapshot/acceptance.rs) |
| A source refuses an incremental pull if it may have collected a deletion that follows the offer, and exports up to the span points | The receiver would hold a stale version below its complete timestamp, which a recovery would not report | [`snapshot/export.rs`](../../crates/torpor-store/src/lifecycle/snapshot/export.rs) |
| A chunk is written only while the collection point has passed no deletion that it may lack, and repeats the last deletion of a key whose history it continues | It could otherwise bring back a version whose deletion has been collected, at once or in recovery | [`snapshot/import.rs`](../../crates/torpor-store/src/lifecycle/snapshot/import.rs) |
| A replica that applies a write or a change from its log abandons its pull, and no chunk of it is written afterwards | The source may lack a deletion that this replica has collected | [`replica/apply.rs`](../../crates/torpor-store/src/replica/apply.rs) |
| The engine evicts a cached row only after it has removed the versions | A concurrent get would cache the row again | [`storage.rs`](../../crates/torpor-rocksdb/src/storage.rs) |
| Released data is deleted only after a checkpoint | Recovery must not replay into it, and no task of any worker may still read it | [`lifecycle/checkpoint.rs`](../../crates/torpor-store/src/lifecycle/checkpoint.rs) |
| Keys that a replica loses without having applied that change stay as a *retained copy*, until a snapshot has updated them to a durable replica, or their region has a live majority without this store 3 s later. | The store has missed a split or a move, and the other replicas of those keys can be lost | [`ownership/retained_copies.rs`](../../crates/torpor-store/src/ownership/retained_copies.rs) |
| A pull builds on a retained copy only once the loss of its last replica is synced, and never across a disaster recovery | A restart would bring that replica back, and the rows can have commits that the region has dropped | [`ownership/retained_copies.rs`](../../crates/torpor-store/src/ownership/retained_copies.rs) |
| A starting store deletes the rows that no replica holds, once the directory assigns them to other stores | A stop can interrupt a deletion or a pull. The rows of a replica that should exist may be the last copy | [`store/unowned_data.rs`](../../crates/torpor-server/src/store/unowned_data.rs) |
| A deleted range is used again only after the seals have advanced | An engine copy from before the deletion would mix its rows with a replayed snapshot | [`store/tasks.rs`](../../crates/torpor-server/src/store/tasks.rs) |
| Recovery replays no version of a chunk that the engine's record or tombstone covers | Its deletion may have been applied and collected | [`recovery/import.rs`](../../crates/torpor-store/src/recovery/import.rs) |
| A read that has waited checks again that its replica holds its keys | They may have been released and deleted meanwhile | [`read/mod.rs`](../../crates/torpor-store/src/read/mod.rs) |
| A replica without a leader asks the directory whether it was removed | It may have missed its own removal | [`lifecycle/directory.rs`](../../crates/torpor-store/src/lifecycle/directory.rs) |
| A read of history checks the collection point after it has read | The point only rises, so the data was still there | [`read/lookup.rs`](../../crates/torpor-store/src/read/lookup.rs) |

The collection point is one value for the whole cluster, and the oldest named feed holds it back. Keys that no
such feed covers have a higher [span point](../../crates/torpor-proto/src/range_safe_points.rs), below which only overwritten
versions are dropped. Reads and feeds check both, and a snapshot carries both. Each engine collects in the
background, so collection proposes nothing and wakes no region.
