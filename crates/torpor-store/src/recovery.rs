//! Builds a store from its engine and its log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torpor_proto::codec::{self, DecodeError};
use torpor_proto::raft::LogPosition;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{LogIndex, MonotonicTime, NodeId, RegionId, Term};
use torpor_raft::{DurableState, HardState, LogAppend, LogGap};

use crate::engine::{Engine, WriteBatch};
use crate::region::{LogItem, RegionRecord, RegionState};
use crate::{Control, StoreConfig, Worker};

/// Every replica of a new region starts here, as if its first voter had been elected.
const INITIAL_POSITION: LogPosition = LogPosition { index: LogIndex(1), term: Term(1) };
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
    #[error("the engine holds region {region}, which has no replica on store {store}")]
    ForeignRegion { region: RegionId, store: NodeId },
}

/// Writes the records of a new store's regions. They are durable after [`Engine::flush`].
pub fn create_replicas(engine: &dyn Engine, descriptors: &[RegionDescriptor]) {
    let encode_record = |descriptor: &RegionDescriptor| {
        let hard_state = HardState { term: INITIAL_POSITION.term, vote: None };
        let state = RegionState::new(descriptor.clone());
        (
            descriptor.id,
            codec::encode(&RegionRecord { hard_state, applied: INITIAL_POSITION, state }),
        )
    };
    let region_records = descriptors.iter().map(encode_record).collect();
    engine.write(WriteBatch { region_records, ..WriteBatch::default() });
}

pub struct Recovery {
    engine: Arc<dyn Engine>,
    /// Ascending by region ID.
    records: Vec<RegionRecord>,
    /// The regions that the log mentions.
    logs: FxHashMap<RegionId, DurableState>,
    /// A checkpoint deletes the segments before it and then writes the unapplied entries again. So a
    /// gap can precede that write, but none may remain at the end of the log.
    gaps: BTreeMap<RegionId, LogGap>,
}

impl Recovery {
    pub fn new(engine: Arc<dyn Engine>) -> Result<Self, RecoveryError> {
        let (mut records, mut error) = (Vec::new(), None);
        engine.visit_region_records(&mut |_, bytes| match codec::decode(bytes) {
            Ok(record) => records.push(record),
            Err(cause) => error = Some(cause),
        });
        match error {
            Some(cause) => Err(cause.into()),
            None => Ok(Self { engine, records, logs: FxHashMap::default(), gaps: BTreeMap::new() }),
        }
    }

    /// Returns every store that a local region names, in ascending order.
    pub fn get_stores(&self) -> Vec<NodeId> {
        let mut stores = BTreeSet::new();
        for record in &self.records {
            stores.extend(record.state.descriptor.voters.iter().map(|voter| voter.store));
        }
        stores.into_iter().collect()
    }

    /// Replays one record of the log. Records older than the engine's state are harmless.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), RecoveryError> {
        for item in codec::decode::<Vec<LogItem>>(record)? {
            match item {
                LogItem::Append { region, append } => self.replay_append(region, append)?,
                LogItem::Applied { region, index } => self.apply_through(region, index)?,
                LogItem::Snapshot(record) => self.replay_snapshot(*record)?,
                LogItem::Import(chunk) => self.engine.write(WriteBatch {
                    writes: chunk.writes.into_iter().map(Arc::new).collect(),
                    retry_records: chunk.retry_records,
                    region_records: Vec::new(),
                }),
            }
        }
        Ok(())
    }

    fn find_replica(
        &mut self,
        region: RegionId,
    ) -> Result<(&mut RegionRecord, &mut DurableState), RecoveryError> {
        let search =
            self.records.binary_search_by_key(&region, |record| record.state.descriptor.id);
        let record = &mut self.records[search.map_err(|_| RecoveryError::UnknownRegion(region))?];
        let new_log = || DurableState::new(record.hard_state, record.applied);
        let log = self.logs.entry(region).or_insert_with(new_log);
        Ok((record, log))
    }

    fn replay_append(&mut self, region: RegionId, append: LogAppend) -> Result<(), RecoveryError> {
        let has_entries = !append.entries.is_empty();
        match self.find_replica(region)?.1.replay(append) {
            Ok(()) if has_entries => drop(self.gaps.remove(&region)),
            Ok(()) => {}
            Err(gap) => drop(self.gaps.insert(region, gap)),
        }
        self.apply_through(region, LogIndex(0))
    }

    /// Applies the entries that are known to be committed, which includes those up to `index`.
    fn apply_through(&mut self, region: RegionId, index: LogIndex) -> Result<(), RecoveryError> {
        if self.gaps.contains_key(&region) {
            return Ok(());
        }
        let mut batch = WriteBatch::default();
        let (record, log) = self.find_replica(region)?;
        log.commit = log.commit.max(index);
        for (index, entry) in log.take_committed_entries() {
            let effects = record.state.apply_entry(index, &entry.data);
            batch.writes.extend(effects.write);
            batch.retry_records.extend(effects.record);
        }
        record.applied = log.applied;
        if !batch.is_empty() {
            self.engine.write(batch);
        }
        Ok(())
    }

    fn replay_snapshot(&mut self, snapshot: RegionRecord) -> Result<(), RecoveryError> {
        let region = snapshot.state.descriptor.id;
        self.gaps.remove(&region);
        let (record, log) = self.find_replica(region)?;
        // The snapshot replaced the whole log, also if the engine's record is newer than it.
        log.entries.clear();
        if snapshot.applied.index > record.applied.index {
            *log = DurableState::new(log.hard_state.max(snapshot.hard_state), snapshot.applied);
            *record = snapshot;
        }
        Ok(())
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
        let grace_count = if is_first_start { self.records.len() as u32 } else { 0 };
        let grace = grace_count * CREATION_GRACE_PER_REPLICA;
        let control = Control::new(config.clone(), neighbors, grace, now);
        let mut workers: Vec<_> = (0..config.worker_count)
            .map(|index| {
                let (engine, liveness) = (self.engine.clone(), control.get_liveness().clone());
                Worker::new(config.clone(), index, engine, liveness, now)
            })
            .collect();
        for record in self.records {
            let region = record.state.descriptor.id;
            let Some(peer) = record.state.descriptor.find_peer(config.store) else {
                return Err(RecoveryError::ForeignRegion { region, store: config.store });
            };
            let is_leader = is_first_start && record.state.descriptor.voters[0] == peer;
            let log = self.logs.remove(&region);
            workers[config.get_worker_index(region)].load_replica(peer, record, log, is_leader);
        }
        Ok((control, workers))
    }
}
