use std::sync::Arc;

use torpor_proto::raft::{Entry, LogPosition};
use torpor_proto::region::Peer;
use torpor_proto::txn::{Anchor, AttemptId, CommittedWrite, Mutation, TxnHeader};
use torpor_proto::{Epoch, MonotonicTime, Term, codec};
use torpor_raft::{HardState, LogAppend};

use super::*;
use crate::StoreConfig;
use crate::region::{AdminCommand, Command, Lock, LockContent, LogItem};
use torpor_engine::{MemoryEngine, WriteBatch};

const PARENT: RegionId = RegionId(1);
const NEIGHBOR: RegionId = RegionId(2);
const CHILD: RegionId = RegionId(3);
const GRANDCHILD: RegionId = RegionId(4);
const REPLICA: ReplicaId = ReplicaId(2);
const HARD_STATE: HardState = HardState { term: Term(3), vote: Some(ReplicaId(1)) };

/// The files that the earlier release left, and the records that it had in memory.
struct CrashedStore {
    engine: Arc<MemoryEngine>,
    log: Vec<Vec<u8>>,
    records: std::collections::BTreeMap<RegionId, RegionRecord>,
}

fn get_store() -> NodeId {
    StoreConfig::create_for_test().store
}

fn create_descriptor(id: RegionId, range: KeyRange) -> RegionDescriptor {
    let stores = [NodeId(90), get_store(), NodeId(91)];
    let voters = (1..).zip(stores).map(|(id, store)| Peer { replica: ReplicaId(id), store });
    RegionDescriptor { id, epoch: Epoch(1), range, voters: voters.collect(), replica_move: None }
}

fn create_put(key: &'static str) -> Vec<Mutation> {
    vec![Mutation::Put { key: key.into(), value: "value".into() }]
}

fn create_write(key: &'static str, commit_ts: u64) -> Command {
    let write = CommittedWrite::new(Timestamp(commit_ts), TxnHeader::default(), create_put(key));
    Command::UnhashedWrite { write: Arc::new(write), first_try_ms: 0 }
}

fn create_split(key: &'static str, child: RegionId) -> Command {
    Command::Admin(Box::new(AdminCommand::Split { key: key.into(), child }))
}

impl CrashedStore {
    /// `PARENT` has `["a", "m")`. `CHILD` takes the keys from "e", with one row and one lock.
    fn new() -> Self {
        let state = RegionState::new(create_descriptor(PARENT, KeyRange::new("a", "m")));
        let records = [(PARENT, RegionRecord::for_new_region(REPLICA, state))].into();
        let mut store = Self { engine: Arc::default(), log: Vec::new(), records };
        store.apply_command(PARENT, create_write("f", 10));
        store.log.clear();
        let content = LockContent {
            header: TxnHeader::default(),
            first_try_ms: 0,
            anchor: Anchor::Remote,
            read_spans: Vec::new(),
            mutations: create_put("k"),
        };
        let attempt = AttemptId { begin_ts: Timestamp(11), nonce: 0 };
        let lock = Lock { attempt, min_commit_ts: Timestamp(12), content: Arc::new(content) };
        store.apply_command(PARENT, Command::Lock(lock));
        store.apply_command(PARENT, create_split("e", CHILD));
        let parent = StoredRegion::Replica(store.records[&PARENT].clone());
        let region_records = vec![(PARENT, codec::encode(&parent))];
        store.engine.write(WriteBatch { region_records, ..WriteBatch::default() });
        store
    }

    fn append_command(&mut self, region: RegionId, command: Command) -> Entry {
        let RegionRecord { applied, state, .. } = &self.records[&region];
        let data = codec::encode(&(state.descriptor.epoch, command)).into();
        let entry = Entry { term: HARD_STATE.term, data };
        let (commit, first_index) = (applied.index, applied.index.next());
        let append = LogAppend {
            hard_state: HARD_STATE,
            commit,
            first_index,
            entries: [entry.clone()].into(),
        };
        self.log.push(codec::encode(&vec![LogItem::Append { region, append }]));
        entry
    }

    fn apply_command(&mut self, region: RegionId, command: Command) {
        let entry = self.append_command(region, command);
        let record = self.records.get_mut(&region).unwrap();
        let index = record.applied.index.next();
        (record.applied, record.hard_state) = (LogPosition { index, term: entry.term }, HARD_STATE);
        let (mut effects, mut batch) =
            (record.state.apply_entry(index, &entry.data), WriteBatch::default());
        effects.move_to_batch(&mut batch);
        self.engine.write(batch);
        if let Some(state) = effects.change.and_then(|change| change.child) {
            self.records.insert(state.descriptor.id, RegionRecord::for_new_region(REPLICA, state));
        }
        self.log.push(codec::encode(&vec![LogItem::Applied { region, index }]));
    }

    fn replay_log(&self) -> Recovery {
        let mut recovery = Recovery::new(self.engine.clone()).unwrap();
        recovery.replay_log(|visit| self.log.iter().try_for_each(|record| visit(record))).unwrap();
        recovery
    }

    /// The directory has the current descriptors of `reported_regions`, and that of the next region.
    /// Returns the recovery of the start after that one, which needs no directory.
    fn restart_twice(&self, reported_regions: &[RegionId]) -> Recovery {
        let mut routes = Vec::from_iter(
            reported_regions.iter().map(|it| self.records[it].state.descriptor.clone()),
        );
        routes.push(create_descriptor(NEIGHBOR, KeyRange::new("m", "")));
        let mut recovery = self.replay_log();
        for (region, _) in recovery.list_unrecorded_children() {
            recovery.rebuild_child(get_store(), region, &routes).unwrap();
        }
        recovery.finish(StoreConfig::create_for_test(), MonotonicTime(0), false).unwrap();
        self.replay_log()
    }
}

#[track_caller]
fn assert_rebuilt(recovery: &Recovery, expected: &RegionRecord) {
    let describe = |record: &RegionRecord| {
        let RegionRecord { replica, applied, state, .. } = record;
        (
            *replica,
            *applied,
            state.descriptor.clone(),
            state.range_epoch,
            codec::encode(&state.locks),
        )
    };
    assert_eq!(describe(&recovery.records[&expected.state.descriptor.id]), describe(expected));
}

#[test]
fn child_without_log_items_is_rebuilt_with_its_lock_and_rows() {
    for reported_regions in [&[CHILD][..], &[]] {
        let store = CrashedStore::new();
        let recovery = store.restart_twice(reported_regions);
        assert_rebuilt(&recovery, &store.records[&CHILD]);
        assert_eq!(recovery.records[&CHILD].state.summary.newest_commit_ts, Timestamp(10));
    }
}

#[test]
fn child_keeps_its_vote_and_its_entries() {
    let mut store = CrashedStore::new();
    store.apply_command(CHILD, create_write("g", 20));
    let unapplied_entry = store.append_command(CHILD, create_write("h", 30));
    let recovery = store.restart_twice(&[CHILD]);
    assert_rebuilt(&recovery, &store.records[&CHILD]);
    assert_eq!(recovery.records[&CHILD].state.summary.newest_commit_ts, Timestamp(20));
    assert_eq!(recovery.logs[&CHILD].hard_state, HARD_STATE);
    assert_eq!(recovery.logs[&CHILD].entries, [unapplied_entry]);
}

#[test]
fn child_that_has_split_is_rebuilt_with_its_own_child() {
    for reported_regions in [&[CHILD, GRANDCHILD][..], &[CHILD], &[]] {
        for is_handoff_logged in [false, true] {
            let mut store = CrashedStore::new();
            store.apply_command(CHILD, create_split("j", GRANDCHILD));
            let handoff = LogItem::Snapshot(Box::new(store.records[&GRANDCHILD].clone()));
            store.log.extend(is_handoff_logged.then(|| codec::encode(&vec![handoff])));
            let recovery = store.restart_twice(reported_regions);
            store.records.values().for_each(|record| assert_rebuilt(&recovery, record));
        }
    }
}

#[test]
fn child_whose_reported_split_is_unapplied_keeps_its_whole_range() {
    let mut store = CrashedStore::new();
    let expected = store.records[&CHILD].clone();
    store.apply_command(CHILD, create_split("j", GRANDCHILD));
    store.log.pop();
    assert_rebuilt(&store.restart_twice(&[CHILD, GRANDCHILD]), &expected);
}

#[test]
fn child_that_has_missed_a_split_is_dropped_with_its_vote_kept() {
    let mut store = CrashedStore::new();
    store.apply_command(CHILD, create_write("g", 20));
    let record_count = store.log.len();
    store.apply_command(CHILD, create_split("j", GRANDCHILD));
    store.log.truncate(record_count);
    let recovery = store.restart_twice(&[CHILD, GRANDCHILD]);
    assert!(!recovery.records.contains_key(&CHILD));
    assert_eq!(recovery.tombstones[&CHILD].find_hard_state(REPLICA), Some(HARD_STATE));
}

#[test]
fn child_whose_lock_precedes_the_log_serves_only_if_it_is_trusted() {
    let mut store = CrashedStore::new();
    store.log.drain(..2);
    let mut recovery = store.restart_twice(&[CHILD]);
    assert!(recovery.records[&CHILD].state.locks.is_empty());
    assert_eq!(recovery.list_unverified_children()[0].id, CHILD);
    let is_child_complete = || {
        let config = StoreConfig::create_for_test();
        let (_, workers) = store.replay_log().finish(config, MonotonicTime(0), false).unwrap();
        workers[0].list_complete_replicas().any(|(descriptor, _)| descriptor.id == CHILD)
    };
    assert!(!is_child_complete());
    recovery.trust_child(CHILD);
    assert!(is_child_complete());
}

#[test]
fn split_that_a_snapshot_has_replaced_has_no_child() {
    let mut store = CrashedStore::new();
    store.log.clear();
    store.append_command(PARENT, create_split("c", GRANDCHILD));
    let mut record = store.records[&PARENT].clone();
    let index = record.applied.index.next();
    (record.applied, record.hard_state.term) = (LogPosition { index, term: Term(4) }, Term(4));
    let items = vec![
        LogItem::Snapshot(Box::new(record.clone())),
        LogItem::Applied { region: PARENT, index },
    ];
    store.log.push(codec::encode(&items));
    let region_records = vec![(PARENT, codec::encode(&StoredRegion::Replica(record)))];
    store.engine.write(WriteBatch { region_records, ..WriteBatch::default() });
    assert!(store.replay_log().list_unrecorded_children().is_empty());
}
