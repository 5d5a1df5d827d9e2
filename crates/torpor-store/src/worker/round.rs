//! A worker's step in a check round. It visits the awake replicas, and no others.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use torpor_proto::placement::StoreReport;
use torpor_proto::{RegionId, Timestamp};

use super::round_progress::{RoundProgress, RoundStep};
use super::{Context, Worker};
use crate::Counter;
use crate::election::LeaderEligibility;
use crate::internal::{ControlEvent, RoundInput, RoundReport};
use crate::liveness::Liveness;
use crate::stored_log::trim_log;

/// The most idle regions per second that one worker of a returning store is brought up to date in.
/// A read or a write does not wait for this.
const CATCH_UPS_PER_SECOND: f64 = 1000.0;

/// Longer than the retransmission interval, at which a leader notices that its voter is stalled.
const LAG_TIMEOUT_ROUNDS: u32 = 6;

/// The cost of returning a leadership in a list, as a share of an ordinary return.
const LISTED_RETURN_COST: f64 = 0.125;

/// What the awake replicas held at the previous round.
#[derive(Clone, Copy, Default)]
pub(super) struct MemoryUse {
    log_tail_bytes: usize,
    recent_write_bytes: usize,
}

/// A round lasts at most this fraction of the round interval, plus one batch.
const ROUND_DURATION_DIVISOR: u32 = 5;

pub(super) struct RunningRound {
    input: RoundInput,
    /// The running time since the previous round.
    elapsed: Duration,
    progress: RoundProgress,
    visits: Visits,
}

/// The limits that a round's visits apply, and the totals that they collect.
#[derive(Default)]
struct Visits {
    log_use: f64,
    recent_write_use: f64,
    unsent_floor_ts: Timestamp,
    backlog_ts: Option<Timestamp>,
    awake_leader_count: u64,
    log_only_count: u64,
    log_only_regions: Vec<RegionId>,
}

impl Worker {
    /// Takes the round's timestamp. Every claim that stands after the round is a barrier for it.
    pub(super) fn start_round(&mut self, mut round: RoundInput, liveness: Arc<Liveness>) {
        assert!(self.running_round.is_none(), "a round starts before the previous one's report");
        let elapsed = round.running_time - self.context.env.running_time;
        self.context.env.start_round(&round);
        self.context.expiries.observe_round(
            round.round_ts,
            self.context.env.now,
            round.elapsed_time.as_ref(),
        );
        self.context.output.admission.neighbor_congestion = liveness.get_neighbor_congestion();
        self.context.set_liveness(liveness);
        let Context { sessions, elections, env, .. } = &mut self.context;
        sessions.advance_time(elapsed, &env.liveness, |store| {
            elections.voter_sets.get_eligibility(store) == LeaderEligibility::Fit
        });
        for neighbor in mem::take(&mut round.closed_sessions) {
            self.close_session(neighbor);
        }
        let (sessions, awake_count) =
            (mem::take(&mut round.sessions), self.context.regions.awake.len());
        let progress = RoundProgress::new(sessions, awake_count, self.context.env.now);
        let running = RunningRound { input: round, elapsed, progress, visits: Visits::default() };
        self.running_round = Some(Box::new(running));
        self.run_round_slice();
    }

    pub(super) fn run_round_slice(&mut self) {
        let Some(mut running) = self.running_round.take() else { return };
        let (now, tuning) = (self.context.env.now, &self.context.env.config.tuning);
        let max_duration = tuning.round_interval / ROUND_DURATION_DIVISOR;
        running.progress.start_slice(now, tuning.round_slice_length, max_duration);
        while let Some(step) = running.progress.take_step() {
            match step {
                RoundStep::ResetSession(neighbor) => self.reset_session(neighbor),
                RoundStep::ExamineClaims(neighbor, claims) => {
                    self.examine_claims(neighbor, &claims)
                }
                RoundStep::FinishSession(session) => self.finish_session_input(session),
                RoundStep::PrepareVisits => {
                    running.visits = self.prepare_visits(&running.input, running.elapsed);
                    running
                        .progress
                        .set_regions(self.context.regions.awake.iter().copied().collect());
                }
                RoundStep::VisitReplicas(regions) => {
                    self.visit_awake_replicas(&regions, &mut running.visits);
                    if running.progress.is_slice_finished() {
                        self.add_to_feed_frames(&regions);
                    }
                }
                RoundStep::Finish => return self.finish_round(*running),
            }
        }
        self.running_round = Some(running);
    }

    /// Returns whether a session's reset has discarded claims that a later slice may restore. The liveness
    /// can already call that session synchronized, so their regions would seem to have no leader.
    pub(super) fn is_restoring_claims(&self) -> bool {
        self.running_round.as_ref().is_some_and(|it| it.progress.is_restoring_claims())
    }

    fn prepare_visits(&mut self, round: &RoundInput, elapsed: Duration) -> Visits {
        self.reconcile_regions();
        if let Some(gc_safe_point) = round.gc_safe_point {
            self.context.env.engine.raise_gc_safe_point(gc_safe_point);
        }
        if let Some(range_safe_points) = &round.range_safe_points {
            self.context.env.engine.raise_range_safe_points(range_safe_points);
        }
        self.handle_range_release_request(&round.range_release_request);
        self.check_deferred_creations();
        self.wake_leaders_with_work(elapsed);
        self.advance_replicas();
        self.enforce_stored_log_budget();
        self.compute_visit_limits()
    }

    fn finish_round(&mut self, running: RunningRound) {
        let RunningRound { input: round, elapsed, visits, .. } = running;
        self.advance_replicas();
        let (counts, log_only_regions) = (self.count_replicas(&visits), visits.log_only_regions);
        self.announce_unsent_claims();
        self.context.borrow_reader().check_pending_reads(&mut self.replicas);
        self.refuse_expired_requests();
        self.check_snapshots();
        self.check_log_only_replicas(log_only_regions);
        self.run_membership_checks();
        self.report_expired_history();
        self.take_over_deletions();
        self.check_retained_copies();
        self.report_region_costs();
        self.check_hand_overs();
        self.record_congestion();
        self.send_feed_frames();
        self.update_admission_limits();
        if self.context.env.is_retry_round {
            self.context.validation_budget.start_round();
        }
        self.context.shrink_buffers();
        let lag_timeout = self.context.env.get_rounds(LAG_TIMEOUT_ROUNDS);
        let report = RoundReport {
            congestion: self.get_congestion(),
            sessions: self.context.sessions.take_reports(),
            sync_wait: (self.context.output.log.get_sync_wait(round.running_time))
                .max(self.held_appends.get_flush_wait(round.running_time)),
            counts,
            audit: round.is_audit_requested.then(|| self.audit_replicas()),
            slowest: self.find_slowest_replica().map(Box::new),
            neighbors: self.context.sessions.list_neighbors(),
            lagging_stores: self.context.sessions.take_lagging_stores(elapsed, lag_timeout),
            log_only_stores: self.context.log_only_followers.list_stores(&self.replicas),
            range_release_request: mem::take(&mut self.range_release_request),
            has_stalled_leader: mem::take(&mut self.context.elections.has_stalled_leader),
            has_slow_disk: self.context.probe_disk(round.needs_disk_probe),
            speed_sample: self.context.output.speed_meter.take_sample(self.context.env.now),
            preferred_stores: self.context.sessions.list_preferred_stores(),
            has_late_commits: self.context.take_late_commits(),
            has_deadlines: self.context.expiries.has_deadlines(),
        };
        self.context.output.send_to_control(ControlEvent::RoundFinished(Box::new(report)));
        self.release_deferred_messages();
    }

    /// Wakes, at a bounded rate, the leaders whose lagging follower or preferred store is back.
    fn wake_leaders_with_work(&mut self, elapsed: Duration) {
        let context = &mut self.context;
        let tuning = &context.env.config.tuning;
        // The rates are the receiver's. It has about as many neighbors as this store, and all send at once.
        let share = elapsed.min(tuning.round_interval).as_secs_f64()
            / context.sessions.count_neighbors().max(1) as f64;
        let catch_up_count = (CATCH_UPS_PER_SECOND * share).ceil() as usize;
        let lagging_regions = context.sessions.take_lagging_regions(catch_up_count);
        // Awake and idle regions each have the whole budget.
        let new_budget = f64::from(tuning.leader_returns_per_second) * share;
        context.leader_return_budget =
            context.leader_return_budget.min(new_budget.max(1.0)) + new_budget;
        let mut unused_budget = new_budget;
        for (neighbor, region) in lagging_regions {
            if let Some(replica) = self.replicas.get_mut(&region)
                && replica.list_lagging_stores().any(|store| store == neighbor)
            {
                replica.wake(context);
            }
        }
        while unused_budget > 0.0
            && let Some(region) = context.sessions.take_displaced_region()
        {
            unused_budget -= LISTED_RETURN_COST;
            // The preferred leader may have changed since the region was listed.
            let Some(replica) = self.replicas.get_mut(&region) else { continue };
            let Some(store) = replica.find_preferred_link().map(|link| link.peer.store) else {
                continue;
            };
            if !context.sessions.is_trusted(store) {
                context.sessions.add_displaced_region(store, region);
            } else if !replica.hand_over_in_list(context) {
                unused_budget -= 1.0 - LISTED_RETURN_COST;
                replica.wake(context);
            }
        }
    }

    fn check_log_only_replicas(&mut self, regions: Vec<RegionId>) {
        for region in regions {
            let is_blocked = self.blocked_offers.contains(region);
            self.with_replica(region, |replica, context| {
                if replica.is_log_only() {
                    replica.request_offers(is_blocked, context);
                }
            });
        }
        let Context { log_only_followers, env, output, .. } = &mut self.context;
        for (region, follower) in log_only_followers.check_followers(&self.replicas, env, output) {
            self.with_replica(region, |leader, context| {
                leader.update_group(context, |group| group.retransmit_if_lost(follower))
            });
        }
    }

    fn compute_visit_limits(&mut self) -> Visits {
        let context = &mut self.context;
        let previous_use = mem::take(&mut self.memory_use);
        let tuning = &context.env.config.tuning;
        let log_use = previous_use.log_tail_bytes as f64 / tuning.max_log_tail_bytes.max(1) as f64;
        let recent_write_use =
            previous_use.recent_write_bytes as f64 / tuning.recent_write_bytes.max(1) as f64;
        let excess_bytes =
            previous_use.recent_write_bytes.saturating_sub(tuning.recent_write_bytes);
        let unsent_floor_ts = (context.feeds.find_oldest_live_cursor(context.env.round_ts))
            .filter(|_| excess_bytes < tuning.unsent_write_bytes)
            .unwrap_or(Timestamp::MAX);
        let backlog_ts = context.feeds.find_backlog_start(context.env.round_ts);
        context.feeds.expired_writes.drop_all();
        Visits { log_use, recent_write_use, unsent_floor_ts, backlog_ts, ..Visits::default() }
    }

    fn visit_awake_replicas(&mut self, regions: &[RegionId], visits: &mut Visits) {
        // Claims carry commit indexes, so applying now lets followers use this round's watermarks.
        self.advance_replicas();
        let Visits { log_use, recent_write_use, unsent_floor_ts, backlog_ts, .. } = *visits;
        self.visit_prefetched(
            regions,
            |region| *region,
            |worker, &region| {
                let Self { replicas, context, memory_use, slowest_search, .. } = worker;
                // The replica may have been removed since the round's first slice.
                let replica = replicas.get_mut(&region).filter(|it| it.get_awake().is_some());
                let Some(replica) = replica else { return };
                replica.observe_claimed_commit(context);
                replica.check_commit_progress(context);
                if !replica.is_log_only() {
                    replica.run_barrier(context);
                } else {
                    visits.log_only_regions.push(region);
                }
                replica.check_pipeline(context);
                replica.check_changes(context);
                replica.check_replication(context);
                let is_log_stored = trim_log(replica, log_use, context);
                replica.pace_catch_up(context);
                replica.trim_recent_writes(recent_write_use, unsent_floor_ts, context);
                // Hibernation drops the recent writes, and each feed would read them from the engine.
                if is_log_stored
                    && backlog_ts.is_none_or(|ts| replica.state.summary.newest_commit_ts <= ts)
                {
                    replica.try_hibernate(context);
                }
                if let Some(awake) = replica.get_awake() {
                    slowest_search.add_awake_replica(replica);
                    visits.awake_leader_count += u64::from(replica.is_leader());
                    visits.log_only_count += u64::from(
                        replica.is_log_only()
                            && replica.has_answering_majority(&context.env.liveness),
                    );
                    memory_use.log_tail_bytes += awake.group.get_tail_bytes();
                    memory_use.recent_write_bytes += awake.recent_writes.get_bytes();
                }
            },
        );
    }

    fn count_replicas(&self, visits: &Visits) -> StoreReport {
        let context = &self.context;
        let Visits { awake_leader_count, log_only_count, .. } = *visits;
        StoreReport {
            replica_count: self.replicas.len() as u64,
            voter_count: context.elections.voter_sets.count_voters(context.env.config.store),
            leader_count: context.regions.leader_count,
            awake_replica_count: context.regions.awake.len() as u64,
            awake_leader_count,
            log_only_count,
            snapshot_chunk_count: context.output.counters.get(Counter::SnapshotChunks),
            max_conflict_count: self
                .list_contended_keys()
                .first()
                .map_or(0, |key| key.conflict_count),
            ..StoreReport::default()
        }
    }
}
