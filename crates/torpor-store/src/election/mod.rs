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

/// The most hibernated regions that reconcile in one batch, so that a large store's rounds stay on time.
const MAX_RECONCILED_REGIONS: usize = 4096;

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
    /// Once a round, and after each change of liveness. Behind a backlog it visits no region. Otherwise a
    /// queue of such changes would stall the worker, which changes the liveness at all its neighbors.
    pub(crate) fn reconcile_regions(&mut self) {
        self.context.check_own_links();
        if !self.context.elections.voter_sets.has_backlog() {
            self.reconcile_stale_regions();
        }
    }

    /// Once a batch.
    pub(crate) fn reconcile_backlog(&mut self) {
        if self.context.elections.voter_sets.has_backlog() {
            self.reconcile_stale_regions();
        }
    }

    fn reconcile_stale_regions(&mut self) {
        let voter_sets = &mut self.context.elections.voter_sets;
        let mut regions = voter_sets.take_stale_regions(MAX_RECONCILED_REGIONS);
        // Requests wait for the regions that are awake, so those skip the backlog.
        if voter_sets.take_view_change() && voter_sets.has_backlog() {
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
            |worker, &(region, trigger)| {
                worker.with_replica(region, |replica, context| {
                    replica.handle_election_timer(trigger, context)
                });
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use torpor_engine::MemoryEngine;
    use torpor_proto::check::{LinkState, StoreStatus};
    use torpor_proto::region::{Peer, RegionDescriptor};
    use torpor_proto::{Epoch, KeyRange, MonotonicTime, NodeId, RegionId, ReplicaId};

    use super::*;
    use crate::internal::{ToWorker, WorkerEvent};
    use crate::liveness::{Liveness, NeighborLiveness};
    use crate::{Recovery, StoreConfig, WorkerInput, create_replicas};

    const REGION_COUNT: usize = 3 * MAX_RECONCILED_REGIONS;
    const NOW: MonotonicTime = MonotonicTime(0);

    fn create_descriptor(index: usize) -> RegionDescriptor {
        let get_key = |index: usize| index.to_be_bytes().to_vec().into();
        RegionDescriptor {
            id: RegionId(index as u64 + 1),
            epoch: Epoch(1),
            range: KeyRange { start: get_key(index), end: get_key(index + 1) },
            voters: (1..=3)
                .map(|id| Peer { replica: ReplicaId(id), store: NodeId(id + 3) })
                .collect(),
            replica_move: None,
        }
    }

    /// Tells the worker that store 5 answers with `link`, and that store 6 is silent.
    fn change_liveness(worker: &mut Worker, link: LinkState) {
        let liveness = Liveness {
            store: NodeId(4),
            status: StoreStatus {
                links: [(NodeId(5), link)].into_iter().collect(),
                ..StoreStatus::default()
            },
            disk_state: Default::default(),
            holding_feed: None,
            is_stable: true,
            has_service_stalled: false,
            may_be_isolated: false,
            neighbors: [(NodeId(5), Some(NeighborLiveness::default())), (NodeId(6), None)].into(),
        };
        let event = WorkerEvent::Liveness(Arc::new(liveness));
        worker.handle_input(NOW, WorkerInput::FromControl(ToWorker(event)));
    }

    /// A replica without a leader adds itself to the membership checks when it reconciles.
    fn take_reconciled_count(worker: &mut Worker) -> usize {
        std::mem::take(&mut worker.context.membership_checks).list_regions_from(RegionId(0)).count()
    }

    #[test]
    fn queued_liveness_changes_share_one_pass_over_the_regions() {
        let (engine, config) = (Arc::new(MemoryEngine::new()), StoreConfig::create_for_test());
        let descriptors = Vec::from_iter((0..REGION_COUNT).map(create_descriptor));
        create_replicas(&*engine, config.store, &descriptors);
        let (_, mut workers) = Recovery::new(engine).unwrap().finish(config, NOW, false).unwrap();
        let worker = &mut workers[0];
        take_reconciled_count(worker);

        change_liveness(worker, LinkState::Good);
        assert_eq!(take_reconciled_count(worker), MAX_RECONCILED_REGIONS);
        for link in [LinkState::Slow, LinkState::Good, LinkState::Slow] {
            change_liveness(worker, link);
            assert_eq!(take_reconciled_count(worker), 0);
        }
        for _ in 0..REGION_COUNT / MAX_RECONCILED_REGIONS {
            assert_eq!(worker.poll_timeout(), Some(NOW));
            worker.flush(NOW);
            assert_eq!(take_reconciled_count(worker), MAX_RECONCILED_REGIONS);
        }
        worker.flush(NOW);
        assert_eq!(take_reconciled_count(worker), 0);
        assert_ne!(worker.poll_timeout(), Some(NOW));
    }
}
