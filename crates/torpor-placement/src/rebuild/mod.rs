//! Builds the state of a new placement group, after the previous one has lost its majority.
//!
//! A survivor's state can be arbitrarily stale, so it only supplies what no store knows, and is an
//! empty state if there is none. `docs/disaster-recovery.md` has the argument for each part.

mod excerpt;
mod rollback;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use torpor_proto::disaster::{Gap, GapSpan};
use torpor_proto::inventory::{
    Inventory, LockInventory, LossRecord, PlacementExcerpt, ReplicaInventory,
};
use torpor_proto::keys::merge_ranges;
use torpor_proto::named_feed::NamedFeed;
use torpor_proto::placement::NodeInfo;
use torpor_proto::raft::LogPosition;
use torpor_proto::timeline::{Restart, Timeline, TimelineId};
use torpor_proto::txn::AttemptId;
use torpor_proto::{Error, KeyRange, LogIndex, NodeId, Term, Timestamp, TxnId};
use torpor_raft::HardState;

pub use self::rollback::{RollbackPlan, plan_rollback};
use crate::config::Tuning;
use crate::decisions::DecisionRecord;
use crate::directory::StoreState;
use crate::log::Record;
use crate::state::State;
use crate::timelines::Timelines;

/// Exceeds what the service can have issued above the newest timestamp that a store received, or
/// above the clock: one round of the stores, a leader change, and the lead of the bound.
const TIMESTAMP_MARGIN: Duration = Duration::from_secs(2);
/// Far more region IDs than the lost members can have reserved without a store's knowledge.
pub(crate) const REGION_ID_STEP: u64 = 1 << 32;
/// Above the position of the empty state, so that a later member needs a snapshot.
const FIRST_POSITION: LogPosition = LogPosition { index: LogIndex(2), term: Term(1) };

/// The nodes after a recovery. Each that runs comes with its token.
#[derive(Clone, Debug)]
pub struct RecoveredNodes {
    /// Ascending by ID.
    pub members: [(u64, NodeInfo); 3],
    pub stores: Vec<(u64, NodeInfo)>,
    pub lost_stores: Vec<NodeInfo>,
}

/// A cross-region transaction that holds locks, and whose decision no survivor has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InDoubtTxn {
    pub id: TxnId,
    /// The keys that it has locked for writing are in these.
    pub ranges: Vec<KeyRange>,
    /// Set if a region has committed its part, so that the others will. Otherwise no region does.
    pub commit_ts: Option<Timestamp>,
}

/// What a recovery keeps and loses.
#[derive(Clone, Debug)]
pub struct RebuildReport {
    /// The survivor's state reflects the changes up to about this timestamp.
    pub survivor_ts: Option<Timestamp>,
    /// The survivor's named feeds, with the checkpoints that it has.
    pub feeds: Vec<NamedFeed>,
    pub txns: Vec<InDoubtTxn>,
    pub gap: Option<Gap>,
    /// The gaps of earlier and interrupted recoveries that end within the retained history.
    pub earlier_gaps: Vec<Gap>,
    pub region_count: u64,
    /// The history that the stores still have above this timestamp is held.
    pub history_ts: Timestamp,
}

impl RebuildReport {
    /// Returns the name of the feed that holds the history above `history_ts`.
    pub fn get_hold_name(&self) -> String {
        torpor_proto::recovery_hold::choose_hold_name(&self.feeds)
    }
}

pub struct Rebuild {
    state: State,
    survivor_ts: Option<Timestamp>,
    /// At least every timestamp that was issued. The new group starts above it.
    end_ts: Timestamp,
    /// Set if the stores may run on copies.
    restart: Option<Restart>,
    undecided_locks: BTreeMap<AttemptId, Vec<LockInventory>>,
    /// The commit decisions in the stores' logs.
    logged_commits: BTreeMap<AttemptId, Timestamp>,
    unrecorded_gaps: Vec<KeyRange>,
    losses: LossRecord,
}

impl Rebuild {
    /// `survivor_images` come from [`Member::export_image`](crate::Member::export_image), and the
    /// newest is used. `inventory` covers all stores, `excerpt` is their newest, and `unix_ms` is the median
    /// of the nodes' clocks.
    pub fn new(
        survivor_images: &[Vec<Bytes>],
        inventory: &Inventory,
        excerpt: PlacementExcerpt,
        nodes: &RecoveredNodes,
        unix_ms: u64,
    ) -> Result<Self, Error> {
        let survivor = load_newest_image(survivor_images)?;
        let survivor_ts = survivor.as_ref().map(|state| state.timestamp_bound);
        let mut state = survivor.unwrap_or_default();
        // No new timestamp may have an age in the excerpt.
        let stored_ts = inventory.newest_ts.max(excerpt.bound_ts);
        state.adopt_excerpt(excerpt);
        let unrecorded_gaps = state.directory.adopt_replicas(inventory)?;
        state.directory.adopt_nodes(nodes);
        // The stores may continue from copies, and none has witnessed the new members.
        (state.stamps, state.witnesses) = Default::default();
        state.store_gc_safe_point = state.store_gc_safe_point.merge(inventory.gc_safe_point);
        state.range_safe_points = state.range_safe_points.merge(&inventory.range_safe_points);

        if inventory.timeline_record.bound_ts > state.timestamp_bound {
            state.timestamp_bound = inventory.timeline_record.bound_ts;
            state.timelines = Timelines::from_record(inventory.timeline_record.clone());
        }

        let mut losses = LossRecord { gaps: state.directory.gaps.to_vec(), pending_from_ts: None };
        losses.merge(inventory.loss_record.clone().unwrap_or_default());

        let gap_ends = losses.gaps.iter().map(|gap| gap.to_ts);
        let newest_ts = gap_ends.fold(state.timestamp_bound.max(stored_ts), Timestamp::max);
        let end_ts =
            newest_ts.max(Timestamp::from_physical_ms(unix_ms)).saturating_add(TIMESTAMP_MARGIN);
        // The survivor can be from another history than restored stores, whose own continues.
        let record = &inventory.timeline_record;
        if losses.pending_from_ts.is_some() && !record.timelines.is_empty() {
            (state.timestamp_bound, state.timelines) =
                (record.bound_ts, Timelines::from_record(record.clone()));
        }
        let is_restart = !inventory.is_record_current || losses.pending_from_ts.is_some();
        // Only the stores' own timestamps count, since a survivor can be newer than their copies.
        let restart = is_restart
            .then_some(Restart { id: TimelineId(end_ts), reached_ts: inventory.reached_ts });
        let mut undecided_locks: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for lock in list_current_locks(&inventory.replicas) {
            if state.decisions.get_decision(lock.attempt).is_none() {
                undecided_locks.entry(lock.attempt).or_default().push(lock.clone());
            }
        }
        let logged_commits = inventory.commits.iter().copied().collect();
        Ok(Self {
            state,
            survivor_ts,
            end_ts,
            restart,
            undecided_locks,
            logged_commits,
            unrecorded_gaps,
            losses,
        })
    }

    /// Returns the transactions whose versions every store must search for, and the interval
    /// `(from, to]` that holds their commit timestamps.
    pub fn get_commit_search(&self) -> (BTreeSet<TxnId>, Timestamp, Timestamp) {
        let locks = self.undecided_locks.values().flatten();
        let from_ts = locks.clone().map(|lock| lock.attempt.begin_ts).min();
        (locks.map(|lock| lock.txn).collect(), from_ts.unwrap_or(self.end_ts), self.end_ts)
    }

    /// Takes the results of that search. Returns the log records that each new member starts from.
    pub fn finish(
        mut self,
        found_commits: &BTreeMap<TxnId, Timestamp>,
    ) -> (Vec<Vec<u8>>, RebuildReport) {
        let (txns, mut spans) = self.decide_attempts(found_commits);
        let (mut state, end_ts) = (self.state, self.end_ts);
        let history_ts = state.store_gc_safe_point.history_ts;
        let unrecorded_gaps = self.unrecorded_gaps.into_iter();
        spans.extend(unrecorded_gaps.map(|range| GapSpan { range, from_ts: history_ts }));
        spans.extend(self.losses.pending_from_ts.map(|from_ts| GapSpan {
            range: KeyRange::default(),
            // The restored copies can lack earlier gaps, which this one must then cover.
            from_ts: from_ts.min(history_ts),
        }));
        let gap = (!spans.is_empty()).then(|| Gap { spans: merge_spans(spans), to_ts: end_ts });
        let mut earlier_gaps = self.losses.gaps;
        state.directory.gaps = Vec::from_iter(earlier_gaps.iter().chain(&gap).cloned()).into();
        earlier_gaps.retain(|gap| gap.to_ts > history_ts);
        let feeds = state.feeds.list_feeds().cloned().collect();
        state.feeds.adopt_recovery(history_ts, end_ts);
        state.catalog_history.raise_complete_ts(end_ts);
        let (id, previous_end_ts) = (TimelineId(end_ts), state.timestamp_bound);
        state.start_timeline(Timeline { id, previous_end_ts, is_contiguous: false });
        state.timelines.restarts.extend(self.restart);

        let (survivor_ts, region_count) = (self.survivor_ts, state.directory.count_regions());
        let report =
            RebuildReport { survivor_ts, feeds, txns, gap, earlier_gaps, region_count, history_ts };
        (encode_log(&state), report)
    }

    /// Commits each attempt that any region has committed, and expires every other. Also returns
    /// the keys of the expired ones, since their commits may have been acknowledged.
    ///
    /// A version can be from another attempt of the transaction. The lock was then taken after that
    /// commit, and its region drops it as a late duplicate.
    fn decide_attempts(
        &mut self,
        found_commits: &BTreeMap<TxnId, Timestamp>,
    ) -> (Vec<InDoubtTxn>, Vec<GapSpan>) {
        let (mut txns, mut spans) = (Vec::new(), Vec::new());
        for (attempt, locks) in &self.undecided_locks {
            let id = locks[0].txn;
            let commit_ts = self.logged_commits.get(attempt).or(found_commits.get(&id)).copied();
            match commit_ts {
                Some(commit_ts) => drop(self.logged_commits.insert(*attempt, commit_ts)),
                None => spans.extend(locks.iter().map(|lock| GapSpan {
                    range: lock.range.clone(),
                    from_ts: lock.min_commit_ts.previous(),
                })),
            }
            let ranges = merge_ranges(locks.iter().map(|lock| lock.range.clone()).collect());
            txns.push(InDoubtTxn { id, ranges, commit_ts });
        }
        for (attempt, commit_ts) in &self.logged_commits {
            self.state.decisions.decide(DecisionRecord::new_commit(*attempt, *commit_ts));
        }
        self.state.decisions.advance_gc_safe_point(self.end_ts);
        (txns, spans)
    }
}

/// Lists the stores that a survivor knows to be removed. A topology cannot show that for the highest ID.
pub fn list_removed_stores(survivor_images: &[Vec<Bytes>]) -> Result<BTreeSet<NodeId>, Error> {
    let directory = load_newest_image(survivor_images)?.unwrap_or_default().directory;
    let stores = directory.list_stores().filter(|store| store.state == StoreState::Removed);
    Ok(stores.map(|store| store.info.id).collect())
}

fn load_newest_image(images: &[Vec<Bytes>]) -> Result<Option<State>, Error> {
    let states = images.iter().map(|chunks| load_image(chunks)).collect::<Result<Vec<_>, _>>()?;
    Ok(states.into_iter().max_by_key(|it| (it.directory.get_last_node_id(), it.timestamp_bound)))
}

fn load_image(chunks: &[Bytes]) -> Result<State, Error> {
    let mut state = State::default();
    chunks.iter().try_for_each(|chunk| state.load_chunk(chunk)).map_err(|error| {
        Error::InvalidArgument(format!("the state of a surviving member is unreadable: {error}"))
    })?;
    Ok(state)
}

/// A region's most up-to-date log has every committed entry. So a lock that only another replica
/// holds has either ended or never had a majority.
fn list_current_locks(replicas: &[ReplicaInventory]) -> impl Iterator<Item = &LockInventory> {
    let get_log_end = |replica: &ReplicaInventory| (replica.log_end.term, replica.log_end.index);
    let mut newest_ends = FxHashMap::default();
    for replica in replicas {
        let newest_end = newest_ends.entry(replica.descriptor.id).or_default();
        *newest_end = get_log_end(replica).max(*newest_end);
    }
    let current_replicas =
        replicas.iter().filter(move |it| get_log_end(it) == newest_ends[&it.descriptor.id]);
    current_replicas.flat_map(|replica| &replica.locks)
}

/// Returns sorted, disjoint spans that cover `spans`.
fn merge_spans(spans: Vec<GapSpan>) -> Vec<GapSpan> {
    let ranges = merge_ranges(spans.iter().map(|span| span.range.clone()).collect());
    let mut merged =
        Vec::from_iter(ranges.into_iter().map(|range| GapSpan { range, from_ts: Timestamp::MAX }));
    for span in spans {
        let index = merged.partition_point(|other| !other.range.ends_after(&span.range.start));
        merged[index].from_ts = merged[index].from_ts.min(span.from_ts);
    }
    merged
}

fn encode_log(state: &State) -> Vec<Vec<u8>> {
    let chunks = state.take_image(Tuning::default().chunk_bytes).encode_chunks();
    let hard_state = HardState { term: FIRST_POSITION.term, vote: None };
    let records = [Record::SnapshotStart].into_iter().chain(chunks.map(Record::Chunk));
    let records = records.chain([Record::SnapshotEnd { applied: FIRST_POSITION, hard_state }]);
    records.map(|record| record.encode()).collect()
}
