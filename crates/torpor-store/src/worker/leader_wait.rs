//! Keeps the requests of a region that is changing its leader, so that their clients do not poll.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_flow::classify_operation;
use torpor_proto::read::Consistency;
use torpor_proto::request::RegionOperation;
use torpor_proto::{MonotonicTime, RegionId};

use super::admission::PendingRequest;
use super::{Context, Worker};
use crate::Counter;
use crate::replica::Replica;

/// Covers the detection of a failure and one election.
pub(super) const MAX_LEADER_WAIT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(4);
/// Checking a region takes a few cache misses, so polls use about a tenth of a worker at most.
const POLL_INTERVAL_PER_REGION: Duration = Duration::from_micros(20);

#[derive(Default)]
pub(super) struct LeaderWaits {
    requests: BTreeMap<RegionId, Vec<(PendingRequest, u64)>>,
    total_cost: u64,
    next_poll_at: MonotonicTime,
}

impl LeaderWaits {
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        (!self.requests.is_empty()).then_some(self.next_poll_at)
    }
}

fn needs_leader(operation: &RegionOperation) -> bool {
    match operation {
        RegionOperation::Read(read) => {
            matches!(read.consistency, Consistency::Fresh | Consistency::FreshSnapshot)
        }
        RegionOperation::Commit(_) | RegionOperation::Reserve(_) | RegionOperation::Lock(_) => true,
        _ => false,
    }
}

impl Replica {
    /// Returns whether the region is changing its leader, and has that election go first.
    pub(super) fn await_leader_change(&self, context: &mut Context) -> bool {
        if self.is_leader() {
            return self.get_awake().is_some_and(|awake| awake.pipeline.is_none());
        }
        // After a longer silence without an election, the leader most likely serves the other voter.
        let undecided_silence = context.env.get_rounds(3) / 2
            ..context.env.config.tuning.leader_timeout + context.env.get_rounds(2);
        let is_changing = match self.find_leader().map(|it| context.sessions.get_silence(it.store))
        {
            Some(silence) if silence < undecided_silence.end => {
                undecided_silence.contains(&silence)
            }
            _ => {
                // A large store takes many rounds to reconcile all of its regions.
                if self.get_claimant().is_some()
                    && context.elections.voter_sets.is_stale(&self.state.descriptor)
                {
                    self.reconcile(context);
                }
                context.elections.timers.advance_turn_time(self.get_region_id(), context.env.now);
                context.elections.timers.contains(self.get_region_id())
            }
        };
        is_changing && self.has_answering_majority(&context.env.liveness)
    }
}

impl Worker {
    /// Returns `pending` unless it is kept.
    pub(super) fn wait_for_leader(&mut self, pending: PendingRequest) -> Option<PendingRequest> {
        let (context, waits, request) =
            (&mut self.context, &mut self.leader_waits, &pending.request);
        if context.env.now < pending.leader_deadline
            && needs_leader(&request.operation)
            && self.replicas.get(&request.region).is_some_and(|it| it.await_leader_change(context))
            && let Some((_, cost)) = classify_operation(&request.operation)
            && waits.total_cost + cost.0 <= context.env.config.tuning.max_queued_cost.0
        {
            context.output.counters.increment(Counter::LeaderWaits);
            waits.total_cost += cost.0;
            waits.requests.entry(request.region).or_default().push((pending, cost.0));
            return None;
        }
        Some(pending)
    }

    pub(super) fn end_leader_waits(&mut self) {
        let (context, waits) = (&mut self.context, &mut self.leader_waits);
        if waits.poll_timeout().is_none_or(|time| context.env.now < time) {
            return;
        }
        let interval = POLL_INTERVAL_PER_REGION * waits.requests.len() as u32;
        waits.next_poll_at = context.env.now + interval.max(MIN_POLL_INTERVAL);
        let ended = waits.requests.extract_if(.., |region, requests| {
            requests[0].0.leader_deadline <= context.env.now
                || !self.replicas.get(region).is_some_and(|it| it.await_leader_change(context))
        });
        for (pending, cost) in Vec::from_iter(ended.flat_map(|(_, requests)| requests)) {
            self.leader_waits.total_cost -= cost;
            self.admit_request(pending);
        }
    }
}
