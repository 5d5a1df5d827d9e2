//! Which faults keep a region from finishing its work.
//!
//! A follower that is down or cut off is no obstacle, and neither is an outage of the timestamp service
//! to anything but a write or a lock. Mild loss and delay never allow retries.

use torpor_proto::NodeId;
use torpor_proto::region::RegionDescriptor;

use super::budget::Cause;
use crate::connectivity::Connectivity;
use crate::node_set::NodeSet;
use crate::regions::{get_voter_stores, list_voter_sets};

#[derive(Clone, Copy, Default)]
pub(super) struct Obstacles {
    pub is_leader_lost: bool,
    pub is_leader_slow: bool,
    /// A replica neither keeps up with the leader nor is plainly separated from it.
    has_impaired_replica: bool,
    /// A replica can answer a message long after it was sent.
    has_late_replica: bool,
    /// A store cannot create a replica.
    pub has_full_disk: bool,
    is_moving: bool,
    lacks_timestamps: bool,
    /// A removed replica cannot ask the directory.
    lacks_directory: bool,
    pub is_return_blocked: bool,
}

impl Obstacles {
    /// `stores` are those that may have a replica, which can be a removed one.
    pub fn new(
        connectivity: &Connectivity,
        region: &RegionDescriptor,
        leader: NodeId,
        stores: NodeSet,
    ) -> Self {
        let is_impaired = |left, right| {
            !connectivity.are_connected(left, right) && !connectivity.are_separated(left, right)
        };
        let mut removed_stores =
            stores.iter().filter(|store| region.list_peers().all(|peer| peer.store != *store));
        let preferred_leader = region.voters[0].store;
        Self {
            is_leader_lost: is_lost(connectivity, region, leader),
            is_leader_slow: is_slow(connectivity, region, leader),
            has_impaired_replica: stores.iter().any(|store| is_impaired(leader, store)),
            has_late_replica: connectivity.may_delay_messages(stores),
            has_full_disk: !(connectivity.full_disks & stores).is_empty(),
            is_moving: region.replica_move.is_some(),
            lacks_timestamps: !connectivity.reaches_timestamp_service(leader),
            lacks_directory: removed_stores.any(|store| {
                !connectivity.absent.contains(store)
                    && !connectivity.reaches_timestamp_service(store)
            }),
            is_return_blocked: !connectivity.is_clique(get_voter_stores(region))
                || connectivity.is_link_degraded(leader, preferred_leader)
                || !connectivity.reaches_timestamp_service(preferred_leader)
                || is_slow(connectivity, region, preferred_leader),
        }
    }

    pub fn allows_retries(self, cause: Cause) -> bool {
        self.is_leader_lost
            || self.has_impaired_replica
            || (matches!(cause, Cause::Change | Cause::ReturningReplica)
                && (self.has_full_disk || self.lacks_directory))
    }

    pub fn delays_cause(self, cause: Cause) -> bool {
        match cause {
            Cause::Read | Cause::ReservedRead => self.has_late_replica || self.lacks_timestamps,
            _ if self.allows_retries(cause) => true,
            Cause::Write | Cause::Lock => self.lacks_timestamps,
            Cause::Change => self.is_moving,
            Cause::LostLeader | Cause::ReturningReplica | Cause::Transfer => false,
            Cause::SlowLeader => self.is_leader_slow,
            Cause::ReturningLeader => self.is_return_blocked,
        }
    }
}

pub(super) fn has_majority(
    connectivity: &Connectivity,
    region: &RegionDescriptor,
    leader: NodeId,
) -> bool {
    list_voter_sets(region).all(|voters| {
        let connected = voters.iter().filter(|voter| connectivity.are_connected(leader, *voter));
        2 * connected.count() > voters.count_nodes()
    })
}

/// Returns whether `leader` lacks a majority, or lacks timestamps while another voter may have them.
fn is_lost(connectivity: &Connectivity, region: &RegionDescriptor, leader: NodeId) -> bool {
    let mut followers = (get_voter_stores(region) - leader).iter();
    !has_majority(connectivity, region, leader)
        || (!connectivity.reaches_timestamp_service(leader)
            && followers.any(|follower| connectivity.may_reach_timestamp_service(follower)))
}

/// Returns whether `leader` lacks timestamps while another voter may get them from its zone's relay.
/// That pays for one election, and unlike [`is_lost`] for no retry.
pub(super) fn has_relayed_successor(
    connectivity: &Connectivity,
    region: &RegionDescriptor,
    leader: NodeId,
) -> bool {
    let mut followers = (get_voter_stores(region) - leader).iter();
    !connectivity.reaches_timestamp_service(leader)
        && followers.any(|follower| connectivity.may_reach_timestamp_relay(follower))
}

/// Returns whether every commit or timestamp of `leader` can cross a degraded link.
fn is_slow(connectivity: &Connectivity, region: &RegionDescriptor, leader: NodeId) -> bool {
    let is_degraded = |node| connectivity.is_link_degraded(leader, node);
    let followers = (get_voter_stores(region) - leader).iter();
    followers.filter(|follower| connectivity.are_connected(leader, *follower)).all(is_degraded)
        || connectivity.members.get_nodes().iter().any(is_degraded)
}
