//! When a node's identity may be given up without an operator's order.

use std::time::Duration;

use torpor_proto::NodeId;

use super::majority::MajorityLoss;
use super::stop_check::make_check_response;
use super::{Context, Scheduler};
use crate::directory::Step;
use crate::status::NODE_TIMEOUT;

/// The longest expected time from a store's request to join until its first report.
const SUCCESSOR_START_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns `None` if `node` is down, and the placement service has a live majority without it.
fn describe_retirement_blocker(node: NodeId, context: &Context) -> Option<String> {
    let Context { now, directory, liveness, .. } = *context;
    let silence = liveness.get_service_silence(node).unwrap_or(now);
    if silence < NODE_TIMEOUT || (node <= directory.get_last_node_id() && liveness.is_unknown(node))
    {
        return Some(format!("another process may still be running as node {node}"));
    }
    // A node that has failed together with `node` counts as up for a while, but has not reported since.
    let is_live = |other| {
        liveness.is_up(other)
            && liveness.get_silence(other).is_some_and(|it| it + NODE_TIMEOUT <= silence)
            && (!directory.membership.has_member(node)
                || context.log_syncs.has_synced_since(other, now.saturating_sub(NODE_TIMEOUT)))
    };
    (!directory.membership.has_quorum(is_live))
        .then(|| format!("the placement service has no majority without node {node}"))
}

impl Scheduler {
    pub(super) fn check_retirement(&mut self, node: NodeId, context: &Context) -> Step {
        make_check_response(Vec::from_iter(self.find_retirement_delay(node, context)))
    }

    fn find_retirement_delay(&mut self, node: NodeId, context: &Context) -> Option<MajorityLoss> {
        match describe_retirement_blocker(node, context) {
            Some(reason) => Some(MajorityLoss { reason, is_pending: false }),
            None => self.find_removal_delay(node, context),
        }
    }

    /// Says why a joining store may not replace `store` yet. Only a store that an operator has named
    /// is replaced while it runs.
    pub fn describe_replacement_blocker(
        &mut self,
        store: NodeId,
        has_same_address: bool,
        context: &Context,
    ) -> Option<String> {
        self.replacement_requests.insert(store, context.now);
        let delay = match has_same_address {
            true => self.find_retirement_delay(store, context),
            false => self.find_removal_delay(store, context),
        };
        // No other event would complete the removal of a store that has no replicas.
        self.is_retry_needed |= delay.is_none();
        delay.map(|delay| delay.reason)
    }

    /// Returns whether a new store joins as soon as `store` is removed.
    pub(super) fn has_waiting_successor(&self, store: NodeId, context: &Context) -> bool {
        self.replacement_requests
            .get(&store)
            .is_some_and(|time| context.now - *time < SUCCESSOR_START_TIMEOUT)
    }
}
