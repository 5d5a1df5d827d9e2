//! When a node's identity may be given up without an operator's order.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_proto::operator::OperatorResponse;

use super::node_requests::{
    describe_majority_loss, describe_removal_delay, describe_removal_loss, describe_stop_loss,
    find_present_store,
};
use super::{Context, Scheduler, make_response};
use crate::directory::Step;
use crate::status::NODE_TIMEOUT;

/// The longest expected time from a store's request to join until its first report.
const SUCCESSOR_START_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn check_retirement(node: NodeId, context: &Context) -> Step {
    let blocker = describe_retirement_blocker(node, context);
    make_response(OperatorResponse::StopCheck(Vec::from_iter(blocker)))
}

/// Returns `None` if `node` is down, and every Raft group that names it has a live majority without it.
/// A region's majority must also have caught up.
fn describe_retirement_blocker(node: NodeId, context: &Context) -> Option<String> {
    let Context { now, directory, liveness, .. } = *context;
    let silence = liveness.get_service_silence(node).unwrap_or(now);
    if silence < NODE_TIMEOUT {
        return Some(format!("another process may still be running as node {node}"));
    }
    // A node that has failed together with `node` counts as up for a while, but has not reported since.
    let is_live = |other| {
        liveness.is_up(other)
            && liveness.get_silence(other).is_some_and(|it| it + NODE_TIMEOUT <= silence)
    };
    if !directory.membership.has_quorum(is_live) {
        return Some(format!("the placement service has no majority without node {node}"));
    }
    let is_usable = |other| is_live(other) && find_present_store(other, context).is_ok();
    // Unlike in a removal, any lag counts: no store reports the lagging voter of a leaderless region.
    describe_majority_loss(&[node].into(), is_usable, context)
        .or_else(|| describe_stop_loss(&[node].into(), context))
}

impl Scheduler {
    /// Says why a joining store may not replace `store` yet. Only a store that an operator has named
    /// is replaced while it runs.
    pub fn describe_replacement_blocker(
        &mut self,
        store: NodeId,
        has_same_address: bool,
        context: &Context,
    ) -> Option<String> {
        self.replacement_requests.insert(store, context.now);
        match has_same_address {
            true => describe_retirement_blocker(store, context),
            false => describe_removal_loss(store, context)
                .or_else(|| describe_removal_delay(store, context)),
        }
    }

    /// Returns whether a new store joins as soon as `store` is removed.
    pub(super) fn has_waiting_successor(&self, store: NodeId, context: &Context) -> bool {
        self.replacement_requests
            .get(&store)
            .is_some_and(|time| context.now - *time < SUCCESSOR_START_TIMEOUT)
    }
}
