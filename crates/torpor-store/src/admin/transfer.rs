//! Handing leadership to another voter, and back to the preferred one after a failure.

use torpor_proto::MonotonicTime;
use torpor_proto::check::Health;
use torpor_proto::message::RegionBody;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::region::Peer;

use crate::Counter;
use crate::replica::Replica;
use crate::worker::Context;

/// A transfer refuses every request that waits for a key, and all return at once. So leadership stays
/// where it is while more than this many wait.
const MAX_QUEUED_REQUESTS: usize = 32;
/// The leader appends again if its successor has not caught up, or then won, after this many rounds.
const TRANSFER_TIMEOUT_ROUNDS: u32 = 3;

pub(super) struct Transfer {
    successor: Peer,
    deadline: MonotonicTime,
    is_requested: bool,
}

impl Replica {
    /// Returns whether `peer` has acknowledged everything that was applied a round ago. The leader
    /// appends nothing during a transfer, so a slower successor would stall the region.
    fn can_succeed(&self, peer: Peer, context: &Context) -> bool {
        let is_current = self.get_awake().is_some_and(|awake| {
            awake.group.get_matched_index(peer.replica) >= awake.previous_round_applied_index
        });
        is_current && self.is_caught_up(peer, context)
    }

    pub(super) fn choose_successor(&mut self, context: &Context) -> Option<Peer> {
        let failed_successor = self.get_administration()?.failed_successor;
        let candidates = self.state.descriptor.voters.iter().copied();
        candidates
            .filter(|voter| voter.replica != self.id && self.can_succeed(*voter, context))
            .min_by_key(|voter| {
                (Some(*voter) == failed_successor, context.env.liveness.find_probation(voter.store))
            })
    }

    /// The leader stops appending, so that the successor's log can equal its own.
    pub(super) fn start_transfer(&mut self, successor: Peer, context: &mut Context) {
        context.output.counters.increment(Counter::Transfers);
        self.fail_unappended_requests("is handing over leadership", context);
        let deadline = context.env.now + context.env.get_rounds(TRANSFER_TIMEOUT_ROUNDS);
        if let Some(administration) = self.get_administration() {
            administration.transfer = Some(Transfer { successor, deadline, is_requested: false });
        }
        self.continue_transfer(context);
    }

    pub(super) fn continue_transfer(&mut self, context: &mut Context) {
        let Some(transfer) = self.get_administration().and_then(|it| it.transfer.as_ref()) else {
            return;
        };
        let (successor, applied) = (transfer.successor, self.get_applied());
        let group = &self.wake(context).group;
        let last_index = group.get_last_index();
        if applied.index < last_index || group.get_matched_index(successor.replica) < last_index {
            return;
        }
        let transfer = self.get_administration().and_then(|it| it.transfer.as_mut());
        if let Some(transfer) = transfer.filter(|transfer| !transfer.is_requested) {
            transfer.is_requested = true;
            transfer.deadline = context.env.now + context.env.get_rounds(TRANSFER_TIMEOUT_ROUNDS);
            self.request_campaign(successor, context);
        }
    }

    fn request_campaign(&self, successor: Peer, context: &mut Context) {
        let message = RaftMessage { term: self.get_term(), body: RaftBody::TimeoutNow };
        self.send_message(successor, RegionBody::Raft(message), &mut context.output);
    }

    /// Without the placement service an entry is safe only once every voter has it, and gets wait for that.
    /// Returns a voter that has this leader's log, and reaches the voter that this leader cannot.
    fn find_connected_successor(&self, context: &Context) -> Option<Peer> {
        let (env, descriptor) = (&context.env, &self.state.descriptor);
        let group = &self.get_awake()?.group;
        let lacks_timestamps = |store| {
            env.liveness.find_status(store).is_some_and(|it| it.health == Health::NoTimestamps)
        };
        if !lacks_timestamps(env.config.store)
            || env
                .placement_contact
                .has_timestamp_within(env.now, env.config.tuning.get_stall_timeout())
            || group.get_safe_index() >= group.get_last_index()
            || descriptor.replica_move.is_some()
        {
            return None;
        }
        let followers = || descriptor.voters.iter().copied().filter(|it| it.replica != self.id);
        let unreachable = followers().find(|it| !env.liveness.can_replicate_to(it.store))?;
        followers().find(|voter| {
            lacks_timestamps(voter.store)
                && group.get_matched_index(voter.replica) == group.get_last_index()
                && [unreachable.store, env.config.store]
                    .iter()
                    .all(|store| env.liveness.find_link(voter.store, *store).is_some())
        })
    }

    /// Once a round: ends a transfer that timed out, or starts one to the preferred leader.
    pub(super) fn check_transfer(&mut self, context: &mut Context) {
        if let Some(administration) = self.get_administration()
            && let Some(transfer) =
                administration.transfer.take_if(|it| context.env.now >= it.deadline)
        {
            administration.failed_successor = Some(transfer.successor);
            let delay = context.env.config.tuning.leader_return_delay;
            context.sessions.delay_returns(transfer.successor.store, delay);
            return;
        }
        // This leader appends nothing without timestamps, and cannot apply its log first.
        if context.env.is_retry_round
            && let Some(successor) = self.find_connected_successor(context)
        {
            context.output.counters.increment(Counter::Transfers);
            return self.request_campaign(successor, context);
        }
        let preferred = self.state.descriptor.voters[0];
        if preferred.replica != self.id
            && self.state.descriptor.replica_move.is_none()
            && self.state.merge.is_none()
            && context.leader_return_budget >= 1.0
            && context.sessions.is_trusted(preferred.store)
            && self.can_succeed(preferred, context)
            && self.can_begin_change(context)
            && self
                .get_pipeline()
                .is_some_and(|it| it.count_queued_requests() <= MAX_QUEUED_REQUESTS)
        {
            context.leader_return_budget -= 1.0;
            self.start_transfer(preferred, context);
        }
    }
}
