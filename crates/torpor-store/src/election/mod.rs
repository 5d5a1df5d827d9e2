//! Elections without ticks. The checks are the only liveness signal, and a replica has a timer only
//! while it lacks a leader.
//!
//! [`view`] judges the stores of each voter set. A region reconciles with that judgment whenever it or
//! the region's claim changes, and [`campaign`] carries out the result. [`lists`] does so without
//! waking a hibernated region.

mod budget;
mod campaign;
mod disk_probe;
mod held_acceptances;
mod lists;
mod replica_query;
mod stall;
mod timers;
mod view;
mod vote_floors;
mod voter_sets;

use std::time::Duration;

use torpor_proto::check::Congestion;

use self::disk_probe::DiskProbe;
pub(crate) use self::lists::ListPhase;
use self::lists::Lists;
pub(crate) use self::stall::UncommittedRounds;
use self::timers::Timers;
pub(crate) use self::view::LeaderEligibility;
pub use self::vote_floors::{LogSurvey, VoteFloors};
use self::voter_sets::VoterSets;
use crate::worker::{Context, Worker};

/// The most regions that reconcile in one step, so that a large store's rounds stay on time.
const MAX_RECONCILED_REGIONS: usize = 65_536;

#[derive(Default)]
pub(crate) struct Elections {
    pub voter_sets: VoterSets,
    pub timers: Timers,
    lists: Lists,
    disk_probe: DiskProbe,
    /// Since the previous round.
    pub has_stalled_leader: bool,
    /// In this round, the leaders with an entry that has waited for the response timeout.
    late_leader_count: usize,
    /// Until this running time, a late commit may be due to the queues of this worker or of a neighbor.
    congestion_end: Duration,
}

impl Worker {
    /// Once a round, and after each change of liveness.
    pub(crate) fn reconcile_regions(&mut self) {
        self.context.check_own_links();
        let mut regions =
            self.context.elections.voter_sets.take_stale_regions(MAX_RECONCILED_REGIONS);
        if regions.len() == MAX_RECONCILED_REGIONS {
            self.context.output.needs_extra_round = true;
            regions.extend(&self.context.regions.awake);
        }
        self.visit_prefetched(
            &regions,
            |region| *region,
            |worker, region| {
                worker.with_replica(*region, |replica, context| replica.reconcile(context));
            },
        );
    }

    /// Once a round.
    pub(crate) fn record_congestion(&mut self) {
        let Context { elections, env, output, .. } = &mut self.context;
        if env.is_retry_round {
            let is_congested = output.admission.has_backlog
                || output.admission.neighbor_congestion >= Congestion::Storage;
            elections.timers.budget.finish_round(is_congested);
            if is_congested {
                elections.congestion_end = env.running_time + env.config.tuning.get_stall_timeout();
            }
        }
    }

    pub(crate) fn run_election_timers(&mut self) {
        let (now, max_campaigns) =
            (self.context.env.now, self.context.env.config.tuning.max_campaigns);
        let due = self.context.elections.timers.take_due(now, max_campaigns);
        self.visit_prefetched(
            &due,
            |timer| timer.0,
            |worker, &(region, timer)| {
                worker.with_replica(region, |replica, context| {
                    replica.handle_election_timer(timer, context)
                });
            },
        );
    }
}
