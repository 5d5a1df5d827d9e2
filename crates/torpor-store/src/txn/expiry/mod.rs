//! Deletes the keys whose deadline has passed, each in a transaction that its leader proposes.
//!
//! A region's replicated state has a time before which none of its keys is due. A worker indexes its
//! leaders by that time, so a region with nothing due has no timer and stays hibernated.

mod clock;
mod schedule;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use torpor_engine::Engine;
use torpor_proto::elapsed_time::ElapsedTime;
use torpor_proto::limits::MAX_LOCK_WAIT;
use torpor_proto::txn::{CommittedWrite, Mutation, TxnHeader};
use torpor_proto::write_view::WriteView;
use torpor_proto::{Epoch, Key, KeyRange, MonotonicTime, RegionId, Term, Timestamp, TxnId};

use self::clock::ExpiryClock;
use self::schedule::{NEVER_MS, Schedule};
use super::proposer::Proposer;
use super::{Proposal, Submission};
use crate::Counter;
use crate::io::Token;
use crate::region::{Command, Effects, RegionState};
use crate::replica::Replica;
use crate::task::Job;
use crate::worker::{Context, Worker};

/// A worker examines this many keys in each step, which limits it to 64,000 a second.
const KEYS_PER_STEP: usize = 256;
/// The same while a store's storage or feeds are congested.
const CONGESTED_KEYS_PER_STEP: usize = 16;
const STEP_INTERVAL: Duration = Duration::from_millis(4);
/// Visiting a region, and possibly waking it, counts as this many keys.
const KEYS_PER_REGION: usize = 4;
/// A region with this many proposals in progress gets no further deletion.
const MAX_PENDING_PROPOSALS: usize = 2048;
const MAX_RUNNING_SCANS: usize = 2;
/// A worker's schedules share this much memory, within the two limits below.
const SCHEDULE_BYTES: usize = 8 << 20;
const MIN_BYTES_PER_SCHEDULE: usize = 12 << 10;
const MAX_BYTES_PER_SCHEDULE: usize = 1 << 20;
/// A region that needs two scans within this time is *busy* for as long. The busy ones share another
/// `SCHEDULE_BYTES`, so that many idle deadlines do not make them scan for every few keys.
const BUSY_DURATION_MS: u64 = 30_000;

/// A schedule is valid for one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Leadership {
    region: RegionId,
    term: Term,
    epoch: Epoch,
}

/// The deadlines of a worker's leaders.
#[derive(Default)]
pub(crate) struct Expiries {
    clock: ExpiryClock,
    schedules: FxHashMap<RegionId, (Leadership, Schedule)>,
    /// Each with the time of its latest scan.
    busy_regions: BTreeMap<RegionId, u64>,
    /// When each region needs its next visit, by region and in order.
    visit_times: FxHashMap<RegionId, u64>,
    visits: BTreeSet<(u64, RegionId)>,
    waiting_scans: VecDeque<Leadership>,
    running_scan_count: usize,
    next_step_at: MonotonicTime,
    is_paused: bool,
}

pub(crate) struct DeadlineScan {
    leadership: Leadership,
    range: KeyRange,
    clock: ExpiryClock,
    max_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct ScannedDeadlines(Leadership, Schedule);

impl DeadlineScan {
    pub fn run(self, engine: &dyn Engine) -> ScannedDeadlines {
        ScannedDeadlines(
            self.leadership,
            Schedule::read_range(engine, &self.range, &self.clock, self.max_bytes),
        )
    }
}

impl Expiries {
    pub fn observe_round(
        &mut self,
        round_ts: Timestamp,
        now: MonotonicTime,
        elapsed_time: Option<&Arc<ElapsedTime>>,
    ) {
        self.clock.observe_round(round_ts, now, elapsed_time);
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.is_paused && self.visits.first()?.0 <= self.clock.get_current_ms())
            .then_some(self.next_step_at)
    }

    pub fn has_deadlines(&self) -> bool {
        !self.visits.is_empty() || !self.schedules.is_empty()
    }

    pub fn add_leader(&mut self, state: &RegionState) {
        if let Some(due_ms) = state.summary.get_next_expiry_ms() {
            self.set_visit_time(state.descriptor.id, due_ms);
        }
    }

    pub fn remove_leader(&mut self, region: RegionId) {
        self.set_visit_time(region, NEVER_MS);
        self.schedules.remove(&region);
        self.busy_regions.remove(&region);
    }

    fn set_visit_time(&mut self, region: RegionId, time_ms: u64) {
        if let Some(previous_ms) = self.visit_times.remove(&region) {
            self.visits.remove(&(previous_ms, region));
        }
        if time_ms != NEVER_MS {
            self.visit_times.insert(region, time_ms);
            self.visits.insert((time_ms, region));
        }
    }

    fn get_max_schedule_bytes(&self, region: RegionId) -> usize {
        let is_busy = self.busy_regions.contains_key(&region);
        let region_count = if is_busy { self.busy_regions.len() } else { self.schedules.len() };
        (SCHEDULE_BYTES / region_count.max(1)).clamp(MIN_BYTES_PER_SCHEDULE, MAX_BYTES_PER_SCHEDULE)
    }

    fn mark_busy(&mut self, region: RegionId, current_ms: u64) {
        if self.busy_regions.insert(region, current_ms).is_some() {
            return;
        }
        // The new one's share comes from the others, and from those that are no longer busy.
        let regions = Vec::from_iter(self.busy_regions.keys().copied());
        self.busy_regions.retain(|_, scan_ms| *scan_ms + BUSY_DURATION_MS >= current_ms);
        for region in regions {
            let max_bytes = self.get_max_schedule_bytes(region);
            if let Some((_, schedule)) = self.schedules.get_mut(&region) {
                schedule.limit_bytes(2 * max_bytes);
            }
        }
    }

    /// The leader must have applied every entry of earlier terms.
    fn get_schedule(&mut self, state: &RegionState, term: Term) -> &mut Schedule {
        let leadership =
            Leadership { region: state.descriptor.id, term, epoch: state.descriptor.epoch };
        let horizon_ms = state.summary.get_next_expiry_ms().unwrap_or(NEVER_MS);
        let create_entry = || (leadership, Schedule::new(horizon_ms));
        let entry = self.schedules.entry(leadership.region).or_insert_with(create_entry);
        if entry.0 != leadership {
            *entry = create_entry();
        }
        &mut entry.1
    }

    fn find_schedule(&mut self, leadership: Leadership) -> Option<&mut Schedule> {
        Some(&mut self.schedules.get_mut(&leadership.region).filter(|it| it.0 == leadership)?.1)
    }

    /// The leader has dropped its unappended deletions. Its next round proposes them again.
    pub(super) fn cancel_proposals(&mut self, region: RegionId) {
        if let Some((_, schedule)) = self.schedules.get_mut(&region) {
            schedule.cancel_proposals(self.clock.get_current_ms());
        }
    }

    /// Takes every write that a leader appends.
    pub(super) fn record_write(&mut self, state: &RegionState, term: Term, write: WriteView<'_>) {
        if self.schedules.contains_key(&state.descriptor.id)
            || write.list_mutations().any(|mutation| mutation.get_expiry().is_some())
        {
            let max_bytes = self.get_max_schedule_bytes(state.descriptor.id);
            self.get_schedule(state, term).record_write(write, max_bytes);
        }
    }
}

impl Replica {
    /// Runs in each round of an awake leader, and so after every write and change, before it hibernates.
    pub(super) fn update_expiry_visit(&mut self, context: &mut Context) {
        let (region, expiries) = (self.get_region_id(), &mut context.expiries);
        let has_deadline = self.state.summary.get_next_expiry_ms().is_some();
        if (has_deadline || expiries.schedules.contains_key(&region))
            && self.get_pipeline().is_some()
        {
            let schedule = expiries.get_schedule(&self.state, self.get_term());
            match (schedule.get_next_expiry_ms(), schedule.get_next_step_ms()) {
                (NEVER_MS, _) if !has_deadline => expiries.remove_leader(region),
                (_, step_ms) => expiries.set_visit_time(region, step_ms),
            }
        }
    }

    fn propose_due_deletions(&mut self, key_budget: &mut usize, context: &mut Context) {
        let (region, term, is_awake) =
            (self.get_region_id(), self.get_term(), self.get_awake().is_some());
        // The next round visits it again, whereas a refused deletion would wait for its repetition.
        if is_awake && !self.can_propose() {
            return;
        }
        let pending_count = self.get_pipeline().map_or(0, |it| it.queue.len() + it.unapplied.len());
        let Context { expiries, random, env, .. } = context;
        let (current_ms, max_bytes) =
            (expiries.clock.get_current_ms(), expiries.get_max_schedule_bytes(region));
        if pending_count >= MAX_PENDING_PROPOSALS {
            return expiries.set_visit_time(region, current_ms + 1);
        }
        expiries.get_schedule(&self.state, term);
        let (leadership, schedule) =
            expiries.schedules.get_mut(&region).expect("it was just created");
        let mut submissions = Vec::new();
        while *key_budget > 0
            && let Some(key) = schedule.poll_due_key(&expiries.clock)
        {
            *key_budget -= 1;
            submissions.extend(key.map(|key| Submission {
                token: Token::INTERNAL,
                client: Default::default(),
                received_at: env.now,
                // It keeps its position while the key's shared locks drain. A repetition is harmless.
                deadline: env.now + MAX_LOCK_WAIT,
                proposal: Proposal::Expire(Box::new((
                    TxnId(random.random()),
                    [Mutation::Expire { key }],
                ))),
                required_grant: None,
                prefetched: None,
            }));
        }
        let has_recent_scan = schedule.get_last_scan_ms() + BUSY_DURATION_MS >= current_ms;
        let needs_scan = schedule.try_start_scan(current_ms);
        if needs_scan {
            let entries = self.get_pipeline().into_iter().flat_map(|pipeline| &pipeline.unapplied);
            entries
                .flat_map(|entry| &entry.write)
                .for_each(|write| schedule.record_write(write.get_view(), max_bytes));
            expiries.waiting_scans.push_back(*leadership);
        }
        // A region with more due keys takes its turn after the others.
        let step_ms = schedule.get_next_step_ms().max(current_ms);
        expiries.set_visit_time(region, step_ms);
        if needs_scan && has_recent_scan {
            expiries.mark_busy(region, current_ms);
        }
        submissions.into_iter().for_each(|submission| self.submit(submission, context));
    }
}

impl Worker {
    pub(crate) fn run_expiry_step(&mut self) {
        let now = self.context.env.now;
        if self.context.expiries.poll_timeout().is_none_or(|time| now < time) {
            return;
        }
        let mut key_budget =
            if self.is_any_store_congested() { CONGESTED_KEYS_PER_STEP } else { KEYS_PER_STEP };
        let context = &mut self.context;
        while key_budget > KEYS_PER_REGION
            && context.expiries.poll_timeout().is_some()
            && let Some(&(_, region)) = context.expiries.visits.first()
        {
            key_budget -= KEYS_PER_REGION;
            context.expiries.set_visit_time(region, NEVER_MS);
            match self.replicas.get_mut(&region).filter(|replica| replica.is_leader()) {
                Some(leader) => leader.propose_due_deletions(&mut key_budget, context),
                None => context.expiries.remove_leader(region),
            }
        }
        context.expiries.next_step_at = now + STEP_INTERVAL;
        self.start_deadline_scans();
    }

    fn start_deadline_scans(&mut self) {
        let Context { expiries, output, env, .. } = &mut self.context;
        while expiries.running_scan_count < MAX_RUNNING_SCANS
            && let Some(leadership) = expiries.waiting_scans.pop_front()
        {
            if expiries.find_schedule(leadership).is_some()
                && let Some(replica) = self.replicas.get(&leadership.region)
            {
                let (range, clock) =
                    (replica.state.descriptor.range.clone(), expiries.clock.clone());
                let max_bytes = expiries.get_max_schedule_bytes(leadership.region);
                expiries.running_scan_count += 1;
                output.counters.increment(Counter::DeadlineScans);
                output.run_task(
                    Job::ScanDeadlines(DeadlineScan { leadership, range, clock, max_bytes }),
                    env.now,
                );
            }
        }
    }

    pub(crate) fn finish_deadline_scan(
        &mut self,
        ScannedDeadlines(leadership, scanned): ScannedDeadlines,
    ) {
        let expiries = &mut self.context.expiries;
        let max_bytes = expiries.get_max_schedule_bytes(leadership.region);
        expiries.running_scan_count -= 1;
        if let Some(schedule) = expiries.find_schedule(leadership) {
            schedule.finish_scan(scanned, max_bytes);
            let step_ms = schedule.get_next_step_ms();
            expiries.set_visit_time(leadership.region, step_ms);
        }
        self.start_deadline_scans();
    }
}

impl Proposer<'_> {
    /// Deletes `key`, unless a write since the proposal has removed or extended its deadline.
    pub fn append_expiry(&mut self, id: TxnId, key: &Key, commit_ts: Timestamp) {
        let (state, term, expiries) =
            (self.applied_state, self.group.get_term(), &mut self.context.expiries);
        let Some(deadline) = expiries.get_schedule(state, term).find_deadline(key) else { return };
        if expiries.clock.estimate_due_ms(deadline.expiry) > expiries.clock.get_current_ms() {
            return;
        }
        let header =
            TxnHeader { id, partition_hash: deadline.partition_hash, ..TxnHeader::default() };
        let write = Arc::new(CommittedWrite::new(
            commit_ts,
            header,
            vec![Mutation::Expire { key: key.clone() }],
        ));
        expiries.record_write(state, term, WriteView::Decoded(&write));
        let current_ms = expiries.clock.get_current_ms();
        let next_ms = expiries.get_schedule(state, term).get_inherited_expiry_ms(current_ms);
        let next_expiry_ms = (next_ms != NEVER_MS).then_some(next_ms);
        self.context.output.counters.increment(Counter::Expiries);
        let index = self.append(&Command::Expire { write: Arc::clone(&write), next_expiry_ms });
        self.add_effects(index, Effects::for_commit(commit_ts, Some(write), None));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_region_gets_its_memory_beside_many_idle_ones_until_it_is_idle() {
        let mut expiries = Expiries::default();
        for region in (0..1000).map(RegionId) {
            let leadership = Leadership { region, term: Term(1), epoch: Epoch(1) };
            expiries.schedules.insert(region, (leadership, Schedule::new(NEVER_MS)));
        }
        let get_limits = |it: &Expiries| [0, 1].map(|id| it.get_max_schedule_bytes(RegionId(id)));
        expiries.mark_busy(RegionId(0), 0);
        assert_eq!(get_limits(&expiries), [MAX_BYTES_PER_SCHEDULE, MIN_BYTES_PER_SCHEDULE]);
        expiries.mark_busy(RegionId(1), BUSY_DURATION_MS + 1);
        assert_eq!(get_limits(&expiries), [MIN_BYTES_PER_SCHEDULE, MAX_BYTES_PER_SCHEDULE]);
    }
}
