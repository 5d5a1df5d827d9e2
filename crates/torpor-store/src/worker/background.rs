//! Decides how much background work a worker starts.

use std::time::Duration;

use torpor_flow::{BackgroundPacer, BackgroundShare, Cost, WorkClass, classify_request};
use torpor_proto::MonotonicTime;
use torpor_proto::check::Congestion;
use torpor_proto::request::{RegionOperation, RegionRequest};

use super::Worker;

/// Background work stays limited for this long after a foreground request.
const FOREGROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// Costs assume that requests share their packets. Paced ones arrive alone, perhaps each as a gRPC call.
const CALL_COST: Cost = Cost(200);

#[derive(Default)]
pub(crate) struct BackgroundControl {
    foreground_end_time: MonotonicTime,
    /// Of all workers of this store, as of the previous round.
    pub store_congestion: Congestion,
    pub machine_utilization: f32,
    /// As of the latest admission.
    share: BackgroundShare,
    read_pacer: BackgroundPacer,
    write_pacer: BackgroundPacer,
}

impl BackgroundControl {
    pub fn has_foreground_work(&self, now: MonotonicTime) -> bool {
        now < self.foreground_end_time
    }

    pub fn is_limited(&self) -> bool {
        self.share != BackgroundShare::Unlimited
    }

    pub fn record_admission(&mut self, class: WorkClass, cost: Cost) {
        self.get_pacer(class).record_cost(Cost(cost.0 + CALL_COST.0));
    }

    fn get_pacer(&mut self, class: WorkClass) -> &mut BackgroundPacer {
        if class.is_read() { &mut self.read_pacer } else { &mut self.write_pacer }
    }
}

impl Worker {
    /// Returns the window and the cost of `request`, or `None` if it starts at once.
    pub(super) fn classify_arrival(
        &mut self,
        request: &RegionRequest,
    ) -> Option<(WorkClass, Cost)> {
        let (class, cost) = classify_request(request)?;
        let background = &mut self.context.output.admission.background;
        let find_replica = || self.replicas.get(&request.region);
        let holds_keys = match &request.operation {
            RegionOperation::Read(_)
            | RegionOperation::Commit(_)
            | RegionOperation::Reserve(_)
            | RegionOperation::Lock(_)
                if !request.requester.is_background() =>
            {
                background.foreground_end_time = self.context.env.now + FOREGROUND_TIMEOUT;
                false
            }
            // The caller must learn of another leader without a wait.
            RegionOperation::Commit(_)
            | RegionOperation::CommitTable(_)
            | RegionOperation::Reserve(_)
                if !find_replica().is_some_and(|it| it.is_leader()) =>
            {
                return None;
            }
            RegionOperation::Commit(txn) => {
                find_replica().is_some_and(|it| it.has_reservation(txn.get_identity().id))
            }
            RegionOperation::Reserve(reservation) => reservation.holds_other_keys,
            _ => false,
        };
        if !holds_keys {
            return Some((class, cost));
        }
        // Foreground writers may wait for its keys, so it runs at their priority, and later requests pay.
        background.record_admission(class, cost);
        torpor_flow::classify_operation(&request.operation)
    }

    /// Covers this store and its neighbors.
    fn get_max_congestion(&self) -> Congestion {
        let admission = &self.context.output.admission;
        (self.get_congestion())
            .max(admission.neighbor_congestion)
            .max(admission.background.store_congestion)
    }

    pub(super) fn request_snapshot_chunks(&mut self) {
        if !self.context.pulls.is_empty() {
            let utilization = self.context.output.admission.background.machine_utilization;
            let has_foreground_work = self.get_max_congestion() >= Congestion::Foreground;
            self.context.pulls.foreground_utilization = has_foreground_work.then_some(utilization);
        }
        self.context.pulls.request_chunks(&self.context.env, &mut self.context.output);
    }

    /// Returns whether a request of the background `class` may start.
    pub(super) fn poll_background_capacity(&mut self, class: WorkClass) -> bool {
        let (admission, congestion) = (&self.context.output.admission, self.get_max_congestion());
        let share = if congestion >= Congestion::Storage || admission.has_foreground_waiters() {
            BackgroundShare::MIN
        } else if congestion >= Congestion::Foreground {
            BackgroundShare::from_utilization(class, admission.background.machine_utilization)
        } else {
            BackgroundShare::Unlimited
        };
        let response_cost = admission.take_background_response_cost();
        let background = &mut self.context.output.admission.background;
        background.share = share;
        background.read_pacer.record_cost(response_cost);
        background.get_pacer(class).poll_capacity(share, self.context.env.now)
    }
}
