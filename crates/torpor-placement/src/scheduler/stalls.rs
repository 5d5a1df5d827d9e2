//! Decides whether a move advances, and remembers the links on which moves have not.
//!
//! A move advances while its target receives snapshot chunks, has a link to the region's leader, and reports
//! that this region's pull is among those chunks or queued behind them.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use torpor_proto::NodeId;
use torpor_proto::placement::PULL_REPORT_INTERVAL;

use super::Context;
use super::conditions::StoreConditions;
use crate::clock::RunningTime;

/// A move that has not advanced for this long is stalled.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Also covers the start of a move, which precedes its pull.
const PULL_REPORT_TIMEOUT: Duration = PULL_REPORT_INTERVAL.saturating_mul(3);

/// The voters of a region, the preferred leader first, and the store of its learner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Transfer {
    pub voters: [NodeId; 3],
    pub target: NodeId,
    /// When the move started, or its learner last reported.
    pub reported_at: RunningTime,
}

impl Transfer {
    /// Returns the voter that is expected to lead, if the target has no link to it.
    fn find_unreachable_leader(self, conditions: &StoreConditions) -> Option<NodeId> {
        let leader = conditions.list_working_stores(self.voters).next();
        leader.filter(|leader| conditions.is_link_broken(*leader, self.target))
    }

    /// Returns whether no working voter has a link to the target, so that no longer timeout would help.
    pub fn is_disconnected(self, conditions: &StoreConditions) -> bool {
        (conditions.list_working_stores(self.voters))
            .all(|it| conditions.is_link_broken(it, self.target))
    }

    pub fn is_advancing(self, conditions: &StoreConditions, context: &Context) -> bool {
        context.liveness.is_receiving_snapshot(self.target)
            && context.now < self.reported_at + PULL_REPORT_TIMEOUT
            && self.find_unreachable_leader(conditions).is_none()
    }
}

/// Says what `transfers` wait for, unless one of them advances. A transfer can take any time, so only
/// its absence counts toward an operator's timeout.
pub(super) fn describe_stalled_moves(
    transfers: &[Transfer],
    conditions: &StoreConditions,
    context: &Context,
) -> Option<String> {
    if transfers.iter().any(|transfer| transfer.is_advancing(conditions, context)) {
        return None;
    }
    let Some(transfer) = transfers.iter().min_by_key(|transfer| transfer.target) else {
        return Some("no move has started; check `torpor status`".into());
    };
    let links = (transfer.find_unreachable_leader(conditions))
        .map_or("links to the other stores".into(), |leader| format!("link to store {leader}"));
    Some(format!(
        "store {} receives no snapshot data; check its {links}, and `torpor status`",
        transfer.target
    ))
}

/// Stores report a link only while they share a region, so the reports forget a broken one as soon as its
/// moves are canceled or its replicas are rebuilt.
#[derive(Default)]
pub(super) struct StallHistory {
    /// When a move last stalled, by its target and a voter.
    stall_times: FxHashMap<(NodeId, NodeId), RunningTime>,
    /// The stores that have been cut off, and have not received a replica since.
    unreachable_stores: FxHashSet<NodeId>,
}

impl StallHistory {
    /// Records the running stores whose replicas are being rebuilt.
    pub fn record_rebuilt_stores(&mut self, conditions: &StoreConditions, context: &Context) {
        let stores = context.directory.list_stores().map(|store| store.info.id);
        self.unreachable_stores.extend(stores.filter(|store| {
            let condition = conditions.get(*store);
            condition.is_up && !condition.is_working && condition.is_leaving
        }));
    }

    pub fn record_promotion(&mut self, target: NodeId) {
        self.unreachable_stores.remove(&target);
    }

    pub fn list_unreachable_stores(&self) -> impl Iterator<Item = NodeId> {
        self.unreachable_stores.iter().copied()
    }

    pub fn record_stall(
        &mut self,
        transfer: Transfer,
        conditions: &StoreConditions,
        now: RunningTime,
    ) {
        let is_broken = |voter: &NodeId| conditions.is_link_broken(*voter, transfer.target);
        let is_cause_known =
            conditions.list_working_stores(transfer.voters).any(|it| is_broken(&it));
        let voters = conditions.list_working_stores(transfer.voters);
        for voter in voters.filter(|voter| !is_cause_known || is_broken(voter)) {
            self.stall_times.insert((transfer.target, voter), now);
        }
        if transfer.is_disconnected(conditions) {
            self.unreachable_stores.insert(transfer.target);
        }
    }

    pub fn remove_expired(&mut self, context: &Context) {
        self.stall_times.retain(|_, time| context.now < *time + context.get_tuning().move_timeout);
    }

    /// Returns when a move over one of the links of `transfer` last stalled, or `now` if one is broken.
    pub fn find_stall_time(
        &self,
        transfer: Transfer,
        conditions: &StoreConditions,
        now: RunningTime,
    ) -> Option<RunningTime> {
        let times = conditions.list_working_stores(transfer.voters).filter_map(|voter| {
            match conditions.is_link_broken(voter, transfer.target) {
                true => Some(now),
                false => self.stall_times.get(&(transfer.target, voter)).copied(),
            }
        });
        times.max()
    }
}
