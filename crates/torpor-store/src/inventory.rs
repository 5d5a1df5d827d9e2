//! Describes a store's replicas for the recovery of the placement service.

use std::collections::BTreeSet;

use torpor_proto::feed::Shard;
use torpor_proto::inventory::{Inventory, LockInventory, ReplicaInventory};
use torpor_proto::keys::get_successor;
use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::{Epoch, KeyRange, Timestamp, TxnId, codec};

use crate::Worker;
use crate::region::{Command, Lock, RegionState, RetainedCopy};
use torpor_engine::Engine;

const CHANGE_PAGE_BYTES: usize = 4 << 20;

impl Worker {
    /// Describes the applied state, which can still change.
    pub fn take_inventory(&self) -> Inventory {
        let mut inventory = Inventory::default();
        for replica in self.replicas.values() {
            add_replica(
                &mut inventory,
                &replica.state,
                replica.get_applied(),
                [],
                replica.is_log_only(),
            );
            if replica.get_last_position() != replica.get_applied() {
                inventory
                    .unapplied_ends
                    .insert(replica.get_region_id(), replica.get_last_position());
            }
        }
        inventory.retained_copies =
            self.context.ownership.list_copies().map(describe_retained_copy).collect();
        inventory
    }
}

pub(crate) fn describe_retained_copy(copy: &RetainedCopy) -> ReplicaInventory {
    ReplicaInventory {
        descriptor: copy.state.descriptor.clone(),
        // It has no log, so a replica of the same epoch is more recent.
        log_end: LogPosition::default(),
        complete_ts: copy.complete_ts,
        has_unlogged_versions: true,
        is_log_only: false,
        size_bytes: 0,
        locks: Vec::new(),
    }
}

/// Adds a replica whose log continues after `applied` with `unapplied_entries`. A leader appends the
/// end of a lock only once the attempt's outcome is final, so that entry counts without a majority.
pub(crate) fn add_replica(
    inventory: &mut Inventory,
    state: &RegionState,
    applied: LogPosition,
    unapplied_entries: impl IntoIterator<Item = Entry>,
    is_log_only: bool,
) {
    let (mut locks, mut newest_ts) = (state.locks.clone(), state.summary.newest_commit_ts);
    let mut log_end = applied;
    for entry in unapplied_entries {
        log_end = LogPosition { index: log_end.index.next(), term: entry.term };
        if entry.data.is_empty() {
            continue;
        }
        let (_, command): (Epoch, Command) = codec::decode(&entry.data).unwrap_or_else(|error| {
            panic!("an entry of region {} is corrupt: {error}", state.descriptor.id)
        });
        match command {
            #[cfg(feature = "test-next-version")]
            Command::NextVersionWrite(..) => {}
            Command::Write { write, .. }
            | Command::Expire { write, .. }
            | Command::UnhashedWrite { write, .. } => newest_ts = newest_ts.max(write.commit_ts),
            Command::Table { table, .. } => newest_ts = newest_ts.max(table.get_last_ts()),
            Command::Record(record) => newest_ts = newest_ts.max(record.recorded_ts),
            Command::Push(pushes) => {
                newest_ts = pushes.iter().map(|push| push.1).fold(newest_ts, Timestamp::max)
            }
            Command::SinglePush { min_commit_ts, .. } => newest_ts = newest_ts.max(min_commit_ts),
            Command::Lock(lock) => locks.push(lock),
            Command::Resolve { attempt, commit_ts } => {
                locks.retain(|lock| lock.attempt != attempt);
                inventory.commits.extend(commit_ts.map(|commit_ts| (attempt, commit_ts)));
                newest_ts = newest_ts.max(commit_ts.unwrap_or_default());
            }
            Command::ResolveAdds { attempt, commit_ts, .. } => {
                locks.retain(|lock| lock.attempt != attempt);
                inventory.commits.push((attempt, commit_ts));
                newest_ts = newest_ts.max(commit_ts);
            }
            Command::Measure(_) | Command::Admin(_) => {}
        }
    }
    let lock_timestamps = locks.iter().map(|lock| lock.min_commit_ts);
    inventory.newest_ts = lock_timestamps.fold(inventory.newest_ts.max(newest_ts), Timestamp::max);
    inventory.last_region_id = inventory.last_region_id.max(state.descriptor.id);
    inventory.replicas.push(ReplicaInventory {
        descriptor: state.descriptor.clone(),
        log_end,
        complete_ts: state.get_complete_ts(),
        has_unlogged_versions: false,
        is_log_only,
        size_bytes: state.get_estimated_bytes(Timestamp::MAX),
        locks: locks.iter().filter_map(describe_lock).collect(),
    });
}

/// Returns `None` for a lock that only reads.
fn describe_lock(lock: &Lock) -> Option<LockInventory> {
    let mutations = &lock.content.mutations;
    let (first_key, last_key) = (mutations.first()?.key(), mutations.last()?.key());
    Some(LockInventory {
        attempt: lock.attempt,
        txn: lock.content.header.id,
        min_commit_ts: lock.min_commit_ts,
        range: KeyRange::new(first_key.clone(), get_successor(last_key)),
    })
}

/// Returns those of `txns` that have a version in `(from_ts, to_ts]`, each with its commit timestamp.
pub fn find_commits(
    engine: &dyn Engine,
    txns: &BTreeSet<TxnId>,
    mut from_ts: Timestamp,
    to_ts: Timestamp,
) -> Vec<(TxnId, Timestamp)> {
    let (range, mut commits) = (KeyRange::default(), Vec::new());
    while from_ts < to_ts {
        let page = engine.read_changes(&range, Shard::ALL, from_ts, to_ts, CHANGE_PAGE_BYTES);
        let writes = page.writes.iter().filter(|write| txns.contains(&write.header.id));
        commits.extend(writes.map(|write| (write.header.id, write.commit_ts)));
        from_ts = page.to;
    }
    commits
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_proto::region::RegionDescriptor;
    use torpor_proto::txn::{AttemptId, CommittedWrite, Mutation, TxnHeader};
    use torpor_proto::{RegionId, Term};

    use torpor_proto::LogIndex;

    use super::*;
    use crate::region::LockContent;
    use torpor_engine::{MemoryEngine, WriteBatch};

    fn create_lock(nonce: u64) -> Lock {
        let content = LockContent {
            header: Default::default(),
            first_try_ms: 0,
            anchor: torpor_proto::txn::Anchor::Remote,
            read_spans: Vec::new(),
            mutations: vec![Mutation::Put { key: "k".into(), value: "v".into() }],
        };
        let attempt = AttemptId { begin_ts: Timestamp(1), nonce };
        Lock { attempt, min_commit_ts: Timestamp(2), content: Arc::new(content) }
    }

    #[test]
    fn search_finds_the_named_transactions_on_every_page() {
        let writes = [1, 2, 3, 4].map(|txn: u8| {
            let header = TxnHeader { id: TxnId([txn; 16]), ..TxnHeader::default() };
            let value = vec![0; CHANGE_PAGE_BYTES].into();
            let mutations = vec![Mutation::Put { key: "k".into(), value }];
            Arc::new(CommittedWrite::new(Timestamp(txn.into()), header, mutations))
        });
        let engine = MemoryEngine::default();
        engine.write(WriteBatch { writes: writes.into(), ..WriteBatch::default() });
        let txns = [2, 4, 5].map(|txn| TxnId([txn; 16]));
        let commits = find_commits(&engine, &txns.into(), Timestamp::ZERO, Timestamp(9));
        assert_eq!(commits, [(txns[0], Timestamp(2)), (txns[1], Timestamp(4))]);
    }

    #[test]
    fn unapplied_entries_add_locks_end_them_and_prove_commits() {
        let [committed, aborted, applied, unapplied] = [1, 2, 3, 4].map(create_lock);
        let mut state = RegionState::new(RegionDescriptor {
            id: RegionId(7),
            epoch: Epoch(1),
            range: KeyRange::default(),
            voters: Default::default(),
            replica_move: None,
        });
        state.locks.extend([committed.clone(), aborted.clone(), applied.clone()]);
        let entries = [
            Command::Resolve { attempt: committed.attempt, commit_ts: Some(Timestamp(9)) },
            Command::Resolve { attempt: aborted.attempt, commit_ts: None },
            Command::Lock(unapplied.clone()),
        ]
        .map(|command| Entry { term: Term(3), data: codec::encode(&(Epoch(1), command)).into() });

        let mut inventory = Inventory::default();
        let position = LogPosition { index: LogIndex(10), term: Term(2) };
        add_replica(&mut inventory, &state, position, entries, false);
        let replica = &inventory.replicas[0];
        let attempts = Vec::from_iter(replica.locks.iter().map(|lock| lock.attempt));
        assert_eq!(attempts, [applied.attempt, unapplied.attempt]);
        assert_eq!(replica.log_end, LogPosition { index: LogIndex(13), term: Term(3) });
        assert_eq!(inventory.commits, [(committed.attempt, Timestamp(9))]);
        assert_eq!(inventory.newest_ts, Timestamp(9));
    }
}
