//! Builds a store from its engine and its log.

mod import;
mod rollback;
mod stored_logs;
mod stored_prefix;
mod unrecorded_children;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use rustc_hash::FxHashMap;
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::disaster::Gap;
use torpor_proto::inventory::Inventory;
use torpor_proto::message::DataSummary;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{Key, KeyRange, LogIndex, MonotonicTime, NodeId, RegionId, Timestamp};
use torpor_raft::{AppliedEntries, DurableState, LogAppend, LogGap};

use self::stored_prefix::StoredPrefix;
use self::unrecorded_children::ChildSearch;
use crate::inventory::{add_replica, describe_retained_copy};
use crate::lifecycle::RateLimit;
use crate::ownership::SharedRangeTable;
use crate::region::{
    HeldData, LogItem, LogOnlyFollower, RegionRecord, RegionState, RetainedCopy, StoredRegion,
    Tombstone,
};
use crate::stored_log::StoredLog;
use crate::worker::{Context, Environment};
use crate::{Control, StoreConfig, VoteFloors, Worker};
use torpor_engine::{Engine, WriteBatch};

/// In a new cluster, the extra time per local replica that neighbors get to create theirs.
const CREATION_GRACE_PER_REPLICA: Duration = Duration::from_micros(10);

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("a record of the store is corrupt: {0}")]
    Corrupt(#[from] DecodeError),
    #[error(
        "the log names region {0}, which the engine does not hold; they do not belong together"
    )]
    UnknownRegion(RegionId),
    #[error(
        "the log of region {region} ends at index {} and continues at index {}; the engine is \
         older than the log",
        gap.last_index,
        gap.first_appended_index
    )]
    Gap { region: RegionId, gap: LogGap },
    #[error("the engine holds a replica of region {region} that does not belong to store {store}")]
    ForeignRegion { region: RegionId, store: NodeId },
}

/// Writes the records of the regions that were created on `store` with the cluster. They are durable
/// after [`Engine::flush`].
pub fn create_replicas(engine: &dyn Engine, store: NodeId, descriptors: &[RegionDescriptor]) {
    write_initial_records(engine, store, descriptors.iter().map(|descriptor| (descriptor, None)));
}

/// Is [`create_replicas`] for regions whose versions `engine` already holds.
pub fn create_restored_replicas(
    engine: &dyn Engine,
    store: NodeId,
    descriptors: &[RegionDescriptor],
    summaries: &[DataSummary],
) {
    write_initial_records(engine, store, descriptors.iter().zip(summaries.iter().map(Some)));
}

fn write_initial_records<'a>(
    engine: &dyn Engine,
    store: NodeId,
    regions: impl Iterator<Item = (&'a RegionDescriptor, Option<&'a DataSummary>)>,
) {
    let encode_record = |(descriptor, summary): (&RegionDescriptor, Option<&DataSummary>)| {
        let peer = descriptor.find_peer(store)?;
        let mut record =
            RegionRecord::for_new_region(peer.replica, RegionState::new(descriptor.clone()));
        match summary {
            // It stays unreported, since the directory lacks its size.
            Some(summary) => record.state.summary = *summary,
            None => record.reported_epoch = descriptor.epoch,
        }
        Some((descriptor.id, codec::encode(&StoredRegion::Replica(record))))
    };
    let region_records = regions.filter_map(encode_record).collect();
    engine.write(WriteBatch { region_records, ..WriteBatch::default() });
}

/// Moves the bounds into a few shared buffers. A key of its own costs about 40 bytes more.
fn pack_range_keys<'a>(ranges: impl Iterator<Item = &'a mut KeyRange>) {
    const BUFFER_BYTES: usize = 16 << 10;
    let (mut buffer, mut previous_key) = (BytesMut::new(), Key::new());
    for key in ranges.flat_map(|range| [&mut range.start, &mut range.end]) {
        if *key != previous_key {
            if buffer.capacity() < key.len() {
                buffer = BytesMut::with_capacity(BUFFER_BYTES);
            }
            buffer.extend_from_slice(key);
            previous_key = buffer.split().freeze();
        }
        *key = previous_key.clone();
    }
}

/// Takes one record of the log.
pub type RecordVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), RecoveryError>;

pub struct Recovery {
    engine: Arc<dyn Engine>,
    records: BTreeMap<RegionId, Box<RegionRecord>>,
    tombstones: BTreeMap<RegionId, Tombstone>,
    /// The replicas that the log mentions.
    logs: FxHashMap<RegionId, DurableState>,
    /// The tombstones that only the log holds.
    logged_tombstones: BTreeSet<RegionId>,
    /// A checkpoint deletes the segments before it and then writes the unapplied entries again. So a
    /// gap can precede that write, but none may remain at the end of the log.
    gaps: BTreeMap<RegionId, LogGap>,
    released_ranges: Vec<KeyRange>,
    retained_copies: BTreeMap<(RegionId, Key), RetainedCopy>,
    import_bounds: BTreeMap<RegionId, Timestamp>,
    log_only_replicas: BTreeMap<RegionId, HeldData>,
    log_only_followers: BTreeMap<RegionId, Option<LogOnlyFollower>>,
    retained_entries: BTreeMap<RegionId, AppliedEntries>,
    /// Those that the engine's records name.
    stored_logs: BTreeMap<RegionId, StoredLog>,
    /// The log record that is being replayed is in the [stored prefix](stored_prefix).
    is_in_stored_prefix: bool,
    /// The first records of the children that a replayed split has created, and no log item has.
    unlogged_children: BTreeMap<RegionId, RegionRecord>,
    /// No version that an [unrecorded child](unrecorded_children) took from its parent is above this.
    max_inherited_ts: Timestamp,
    vote_floors: Arc<VoteFloors>,
    recovery_gaps: Arc<[Gap]>,
}

impl Recovery {
    pub fn new(engine: Arc<dyn Engine>) -> Result<Self, RecoveryError> {
        let (mut records, mut tombstones, mut error) = (Vec::new(), Vec::new(), None);
        let mut log_only_replicas = BTreeMap::new();
        let (mut logs, mut stored_logs) = (FxHashMap::default(), BTreeMap::new());
        engine.visit_region_records(&mut |region, bytes| match codec::decode(bytes) {
            Ok(StoredRegion::Replica(record)) => records.push((region, Box::new(record))),
            Ok(StoredRegion::Tombstone(tombstone)) => tombstones.push((region, tombstone)),
            Ok(StoredRegion::LogOnly(record, data)) => {
                records.push((region, Box::new(record)));
                log_only_replicas.insert(region, data);
            }
            Ok(StoredRegion::WithLog(record, held_data, log)) => {
                if let Some(data) = held_data {
                    log_only_replicas.insert(region, data);
                    logs.insert(region, DurableState::new(record.hard_state, log.get_end()));
                }
                records.push((region, Box::new(record)));
                stored_logs.insert(region, log);
            }
            Err(cause) => error = Some(cause),
        });
        if let Some(cause) = error {
            return Err(cause.into());
        }
        Ok(Self {
            engine,
            records: records.into_iter().collect(),
            tombstones: tombstones.into_iter().collect(),
            logs,
            stored_logs,
            logged_tombstones: BTreeSet::new(),
            gaps: BTreeMap::new(),
            released_ranges: Vec::new(),
            retained_copies: BTreeMap::new(),
            import_bounds: BTreeMap::new(),
            log_only_replicas,
            log_only_followers: BTreeMap::new(),
            retained_entries: BTreeMap::new(),
            is_in_stored_prefix: false,
            unlogged_children: BTreeMap::new(),
            max_inherited_ts: Timestamp::ZERO,
            vote_floors: Arc::default(),
            recovery_gaps: Arc::default(),
        })
    }

    pub fn set_vote_floors(&mut self, floors: VoteFloors) {
        self.vote_floors = Arc::new(floors);
    }

    /// `gaps` must include those of every recovery of the placement service. Each of these restarts every store.
    pub fn set_recovery_gaps(&mut self, gaps: Vec<Gap>) {
        self.recovery_gaps = gaps.into();
    }

    /// Returns every store that a local region names, in ascending order.
    pub fn get_stores(&self) -> Vec<NodeId> {
        let mut stores = BTreeSet::new();
        for record in self.records.values() {
            stores.extend(record.state.descriptor.list_peers().map(|peer| peer.store));
        }
        stores.into_iter().collect()
    }

    /// Describes the replicas after the whole log has been replayed.
    pub fn take_inventory(&self) -> Inventory {
        let last_region_id = self.tombstones.keys().copied().next_back().unwrap_or_default();
        let retained_copies = self.retained_copies.values().map(describe_retained_copy).collect();
        let mut inventory = Inventory { last_region_id, retained_copies, ..Inventory::default() };
        for (region, record) in &self.records {
            let unapplied_entries = self.list_unapplied_entries(*region);
            let is_log_only = self.log_only_replicas.contains_key(region);
            add_replica(
                &mut inventory,
                &record.state,
                record.applied,
                unapplied_entries,
                is_log_only,
            );
            let import_bound = self.get_import_bound(*region);
            inventory.newest_ts = inventory.newest_ts.max(import_bound);
            let replica = inventory.replicas.last_mut().expect("the replica was just added");
            replica.has_unlogged_versions = import_bound > record.state.get_complete_ts();
        }
        inventory
    }

    fn get_import_bound(&self, region: RegionId) -> Timestamp {
        self.import_bounds.get(&region).copied().unwrap_or_default()
    }

    /// Replays the log. Each call of `read_log` must pass it all records, in the order of the log.
    pub fn replay_log<E>(
        &mut self,
        mut read_log: impl FnMut(RecordVisitor<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut prefix, mut search) = (StoredPrefix::default(), ChildSearch::default());
        read_log(&mut |record| {
            let items = codec::decode::<Vec<LogItem>>(record)?;
            prefix.scan_record(&items, self);
            items.iter().for_each(|item| search.scan_item(item, self, &prefix));
            Ok(())
        })?;
        if let Some(mut parent_logs) = search.into_parent_logs() {
            read_log(&mut |record| {
                let items = codec::decode::<Vec<LogItem>>(record)?;
                items.into_iter().for_each(|item| parent_logs.add_item(item));
                Ok(())
            })?;
            self.add_provisional_children(&parent_logs);
        }
        let mut record_count = 0;
        read_log(&mut |record| {
            record_count += 1;
            self.is_in_stored_prefix = record_count <= prefix.record_count;
            self.replay_record(record)
        })?;
        self.is_in_stored_prefix = false;
        self.store_unlogged_children();
        Ok(())
    }

    /// A parent's next record forgets its split, so each child must be durable by itself before that.
    fn store_unlogged_children(&mut self) {
        let children = mem::take(&mut self.unlogged_children).into_iter();
        let children = children.filter(|(_, record)| !record.is_provisional());
        self.store_records(
            children.map(|(region, record)| (region, StoredRegion::Replica(record))),
        );
    }

    /// Must follow the whole replay, since a record implies that the engine has the earlier versions.
    fn store_records(&self, records: impl IntoIterator<Item = (RegionId, StoredRegion)>) {
        let records = records.into_iter().map(|(region, record)| (region, codec::encode(&record)));
        let region_records = Vec::from_iter(records);
        if !region_records.is_empty() {
            self.engine.write(WriteBatch { region_records, ..WriteBatch::default() });
            self.engine.flush();
        }
    }

    fn write_versions(&self, batch: WriteBatch) {
        if !self.is_in_stored_prefix && !batch.is_empty() {
            self.engine.write(batch);
        }
    }

    fn replay_record(&mut self, record: &[u8]) -> Result<(), RecoveryError> {
        for item in codec::decode::<Vec<LogItem>>(record)? {
            match item {
                LogItem::Append { region, append } => self.replay_append(region, append)?,
                LogItem::Applied { region, index } => self.apply_through(region, index)?,
                LogItem::Snapshot(record) => self.replay_snapshot(record, None),
                LogItem::LogOnly(record, data) => self.replay_snapshot(record, Some(data)),
                LogItem::HeldData { region, base, data } => {
                    if self.records.get(&region).is_some_and(|it| it.applied.index == base) {
                        self.log_only_replicas.entry(region).and_modify(|held| *held = data);
                    }
                }
                LogItem::LogOnlyFollower { region, follower } => {
                    self.log_only_followers.insert(region, follower);
                }
                LogItem::RetainedEntries { region, entries } => {
                    // Otherwise the engine's record is from another checkpoint.
                    if self
                        .records
                        .get(&region)
                        .is_some_and(|it| it.applied == entries.get_last_position())
                    {
                        self.retained_entries.insert(region, entries);
                    }
                }
                LogItem::Import { region, chunk, gc_safe_point } => {
                    self.replay_import(region, *chunk, gc_safe_point);
                }
                LogItem::Tombstone { region, tombstone } => {
                    self.replay_tombstone(region, tombstone)
                }
                #[cfg(feature = "test-next-version")]
                LogItem::NextVersion(_) => {}
                LogItem::Release(range) => self.released_ranges.push(range),
                LogItem::RetainedCopy(copy) => {
                    drop(self.retained_copies.insert(copy.get_id(), *copy))
                }
                LogItem::RetainedCopyRelease(id) => drop(self.retained_copies.remove(&id)),
                LogItem::RangeSafePoints(points) => self.engine.raise_range_safe_points(&points),
                LogItem::ImportBound { region, max_commit_ts } => {
                    self.import_bounds
                        .insert(region, max_commit_ts.max(self.get_import_bound(region)));
                }
            }
        }
        Ok(())
    }

    /// Returns `None` for a replica that was removed after the log item.
    fn find_replica(
        &mut self,
        region: RegionId,
    ) -> Result<Option<(&mut RegionRecord, &mut DurableState)>, RecoveryError> {
        match self.records.get_mut(&region) {
            Some(record) => {
                let new_log = || DurableState::new(record.hard_state, record.applied);
                let log = self.logs.entry(region).or_insert_with(new_log);
                Ok(Some((record, log)))
            }
            None if self.tombstones.contains_key(&region) => Ok(None),
            None => Err(RecoveryError::UnknownRegion(region)),
        }
    }

    fn replay_append(&mut self, region: RegionId, append: LogAppend) -> Result<(), RecoveryError> {
        let has_entries = !append.entries.is_empty();
        let Some((_, log)) = self.find_replica(region)? else { return Ok(()) };
        match log.replay(append) {
            Ok(()) if has_entries => drop(self.gaps.remove(&region)),
            Ok(()) => {}
            Err(gap) => drop(self.gaps.insert(region, gap)),
        }
        self.apply_through(region, LogIndex(0))
    }

    /// Applies the entries that are known to be committed, which includes those up to `index`.
    fn apply_through(&mut self, region: RegionId, index: LogIndex) -> Result<(), RecoveryError> {
        if self.gaps.contains_key(&region) || self.log_only_replicas.contains_key(&region) {
            return Ok(());
        }
        let Some((record, log)) = self.find_replica(region)? else { return Ok(()) };
        let (mut batch, mut children) = (WriteBatch::default(), Vec::new());
        log.commit = log.commit.max(index);
        let (mut previous, entries) = (log.applied, log.take_committed_entries());
        for (index, entry) in &entries {
            let mut effects = record.state.apply_entry(*index, &entry.data);
            effects.move_to_batch(&mut batch);
            let child = effects.change.and_then(|change| change.child);
            children.extend(child.map(|state| RegionRecord::for_new_region(record.replica, state)));
        }
        record.applied = log.applied;
        if let Some(Some(_)) = self.log_only_followers.get(&region) {
            let retained = self.retained_entries.entry(region).or_default();
            for (_, entry) in entries {
                retained.push_entry(previous, entry);
                previous = retained.get_last_position();
            }
        }
        self.write_versions(batch);
        for child in children {
            let region = child.state.descriptor.id;
            if !self.is_region_known(region) {
                self.replay_snapshot(Box::new(child.clone()), None);
                self.unlogged_children.insert(region, child);
            }
        }
        Ok(())
    }

    fn is_region_known(&self, region: RegionId) -> bool {
        self.records.contains_key(&region) || self.tombstones.contains_key(&region)
    }

    fn is_snapshot_newer(&self, snapshot: &RegionRecord, is_complete: bool) -> bool {
        let RegionRecord { replica, applied, state, .. } = snapshot;
        let region = state.descriptor.id;
        match self.records.get(&region) {
            Some(record) if record.is_provisional() => true,
            Some(record) => {
                let is_record_complete = !self.log_only_replicas.contains_key(&region);
                (applied.index, is_complete) > (record.applied.index, is_record_complete)
            }
            None => {
                self.tombstones.get(&region).is_none_or(|it| it.admits(*replica, *applied, state))
            }
        }
    }

    fn is_tombstone_newer(&self, region: RegionId, tombstone: &Tombstone) -> bool {
        match self.records.get(&region) {
            Some(record) => !tombstone.admits(record.replica, record.applied, &record.state),
            // Without a replica, the engine already holds this tombstone or a later one.
            None => !self.tombstones.contains_key(&region),
        }
    }

    /// `held_data` is `None` for a complete replica.
    fn replay_snapshot(&mut self, snapshot: Box<RegionRecord>, held_data: Option<HeldData>) {
        let region = snapshot.state.descriptor.id;
        self.gaps.remove(&region);
        if snapshot.applied == RegionRecord::INITIAL_POSITION {
            self.unlogged_children.remove(&region);
        }
        let mut hard_state = snapshot.hard_state;
        if let Ok(Some((_, log))) = self.find_replica(region) {
            // The snapshot replaced the whole log, also if the engine's record is newer than it.
            log.entries.clear();
            hard_state = hard_state.max(log.hard_state);
        }
        if !self.is_snapshot_newer(&snapshot, held_data.is_none()) {
            return;
        }
        match held_data {
            Some(data) => self.log_only_replicas.insert(region, data),
            None => self.log_only_replicas.remove(&region),
        };
        self.tombstones.remove(&region);
        self.logs.insert(region, DurableState::new(hard_state, snapshot.applied));
        self.records.insert(region, snapshot);
    }

    fn replay_tombstone(&mut self, region: RegionId, tombstone: Tombstone) {
        if self.is_tombstone_newer(region, &tombstone) {
            self.records.remove(&region);
            self.logs.remove(&region);
            self.log_only_replicas.remove(&region);
            self.gaps.remove(&region);
            self.tombstones.insert(region, tombstone);
            self.logged_tombstones.insert(region);
        }
    }

    /// `is_first_start` is true only in the process that ran [`create_replicas`], and only if no
    /// process of this store has sent a message before. It then leads the regions whose first voter
    /// it is, without an election.
    pub fn finish(
        mut self,
        config: StoreConfig,
        now: MonotonicTime,
        is_first_start: bool,
    ) -> Result<(Control, Vec<Worker>), RecoveryError> {
        if let Some((region, gap)) = self.gaps.pop_first() {
            return Err(RecoveryError::Gap { region, gap });
        }
        let neighbors = self.get_stores().into_iter().filter(|store| *store != config.store);
        let creation_grace =
            is_first_start.then(|| self.records.len() as u32 * CREATION_GRACE_PER_REPLICA);
        let control = Control::new(config.clone(), neighbors, creation_grace, now);
        let (range_table, rate_limit) = (SharedRangeTable::default(), RateLimit::default());
        let mut workers: Vec<_> = (0..config.worker_count)
            .map(|index| {
                let (engine, liveness) = (self.engine.clone(), control.get_liveness().clone());
                let mut env = Environment::new(config.clone(), engine, liveness, now);
                env.vote_floors = self.vote_floors.clone();
                env.gaps = self.recovery_gaps.clone();
                Worker::new(Context::new(env, index, range_table.clone(), rate_limit.clone()))
            })
            .collect();
        let page_ids = self.stored_logs.values().flat_map(StoredLog::list_page_ids);
        self.engine.retain_log_pages(&page_ids.collect());
        let regions = self.stored_logs.keys().copied();
        let unapplied_logs =
            BTreeSet::from_iter(regions.filter(|it| self.find_unapplied_log(*it).is_some()));
        pack_range_keys(self.records.values_mut().map(|it| &mut it.state.descriptor.range));
        for (region, record) in self.records {
            let descriptor = &record.state.descriptor;
            if record.is_provisional() {
                return Err(RecoveryError::UnknownRegion(region));
            }
            if descriptor.find_store(record.replica).is_some_and(|store| store != config.store) {
                return Err(RecoveryError::ForeignRegion { region, store: config.store });
            }
            let is_leader = is_first_start && descriptor.voters[0].replica == record.replica;
            let held_data = self.log_only_replicas.remove(&region);
            let worker = &mut workers[config.get_worker_index(region)];
            if held_data != Some(HeldData::Nothing) {
                worker.context.ownership.add_replica(&record.state.get_covered_range());
            }
            let log = self.logs.remove(&region);
            worker.load_replica(*record, log, is_leader);
            if let Some(data) = held_data {
                worker
                    .with_replica(region, |replica, context| replica.mark_log_only(data, context));
            }
            if let Some(follower) = self.log_only_followers.remove(&region).flatten() {
                worker.context.log_only_followers.load_follower(region, follower);
                if let Some(entries) = self.retained_entries.remove(&region) {
                    worker.with_replica(region, |replica, context| {
                        replica.wake(context).group.restore_applied_entries(entries)
                    });
                }
            }
        }
        for (region, log) in self.stored_logs {
            let worker = &mut workers[config.get_worker_index(region)];
            worker.load_stored_log(region, log, unapplied_logs.contains(&region));
        }
        for (region, tombstone) in self.tombstones {
            let is_logged = self.logged_tombstones.contains(&region);
            workers[config.get_worker_index(region)].load_tombstone(region, tombstone, is_logged);
        }
        for (region, bound) in self.import_bounds {
            workers[config.get_worker_index(region)].import_bounds.load_bound(region, bound);
        }
        for ((region, _), copy) in self.retained_copies {
            let Context { ownership, output, .. } =
                &mut workers[config.get_worker_index(region)].context;
            ownership.load_retained_copy(copy, now, output);
        }
        range_table.compact();
        for worker in &mut workers {
            worker.context.sessions.compact();
            worker.context.elections.voter_sets.compact();
        }
        let Context { ownership, output, .. } = &mut workers[0].context;
        self.released_ranges
            .iter()
            .for_each(|range| ownership.release_vacant_parts(range, now, output));
        Ok((control, workers))
    }
}
