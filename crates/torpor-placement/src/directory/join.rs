//! Nodes that join, and the nodes that they replace.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use torpor_proto::limits::check_limit;
use torpor_proto::placement::{NodeAddresses, NodeInfo, NodeRole, PlacementResponse};
use torpor_proto::region::MovePhase;
use torpor_proto::version::VersionRange;
use torpor_proto::{ClusterId, Error, NodeId};

use super::membership::{Membership, Replacement};
use super::{Directory, DirectoryCommand, NodeRecord, Step, StoreState};
use crate::config::MemberConfig;

pub(super) const MAX_STORES: usize = 10_000;
pub(super) const MAX_NAME_BYTES: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub token: u64,
    pub zone: String,
    pub addresses: NodeAddresses,
    pub replaces: Option<NodeId>,
    pub versions: VersionRange,
}

impl JoinRequest {
    pub fn validate(self) -> Result<Self, Error> {
        if self.zone.is_empty() {
            return Err(Error::InvalidArgument("zone is empty; a node needs a zone name".into()));
        }
        check_limit("zone name size in bytes", self.zone.len(), MAX_NAME_BYTES)?;
        for address in [&self.addresses.client, &self.addresses.peer, &self.addresses.http] {
            check_limit("address size in bytes", address.len(), MAX_NAME_BYTES)?;
        }
        Ok(self)
    }

    fn has_address_of(&self, node: &NodeInfo) -> bool {
        let peer = &self.addresses.peer;
        node.zone == self.zone && node.addresses.peer == *peer && !peer.is_empty()
    }

    fn make_record(&self, id: NodeId, role: NodeRole) -> NodeRecord {
        let info =
            NodeInfo { id, role, zone: self.zone.clone(), addresses: self.addresses.clone() };
        NodeRecord { token: self.token, info, state: StoreState::Active }
    }

    /// Updates the addresses of the node that has this request's token.
    fn plan_rejoin(&self, node: &NodeRecord, response: PlacementResponse) -> Result<Step, Error> {
        let NodeInfo { id, role, zone, addresses } = &node.info;
        if *zone != self.zone {
            return Err(Error::InvalidArgument(format!(
                "{role} {id} joined in zone {zone:?} and cannot move to zone {:?}",
                self.zone
            )));
        }
        if *addresses == self.addresses {
            return Ok(Step::Respond(response));
        }
        let record = self.make_record(*id, *role).with_state(node.state);
        Ok(Step::Propose(DirectoryCommand::PutNodes(vec![record])))
    }

    /// `nodes` are those that have ever had `role`.
    fn check_replaced_node<'a>(
        &self,
        role: NodeRole,
        mut nodes: impl Iterator<Item = &'a NodeInfo>,
    ) -> Result<(), Error> {
        match self.replaces {
            Some(id) if !nodes.any(|node| node.id == id && node.zone == self.zone) => {
                Err(Error::InvalidArgument(format!(
                    "cannot replace node {id}: it is not a {role} node in zone {:?}",
                    self.zone
                )))
            }
            _ => Ok(()),
        }
    }
}

impl Directory {
    /// `describe_blocker` says why a store cannot be replaced yet. Its second parameter is whether that
    /// store has the address of the joining one.
    pub fn plan_store_join(
        &self,
        request: &JoinRequest,
        cluster: ClusterId,
        mut describe_blocker: impl FnMut(NodeId, bool) -> Option<String>,
    ) -> Result<Step, Error> {
        if let Some(store) = self.list_stores().find(|store| store.token == request.token) {
            // While a region names the store, it can hold one of two copies of a write.
            if store.state == StoreState::Removed {
                return Ok(Step::Respond(PlacementResponse::Removed(store.info.id)));
            }
            self.check_versions(request)?;
            let response =
                PlacementResponse::Joined { cluster, store: store.info.id, version: self.version };
            return request.plan_rejoin(store, response);
        }
        self.check_versions(request)?;
        request.check_replaced_node(NodeRole::Store, self.list_stores().map(|it| &it.info))?;
        let (replaced, kept): (Vec<_>, Vec<_>) =
            (self.list_stores()).filter(|store| store.state != StoreState::Removed).partition(
                |it| request.replaces == Some(it.info.id) || request.has_address_of(&it.info),
            );
        // The replaced store can return, also at this address: its volume may only be unmounted. The
        // joining one tries again.
        for NodeRecord { info, state, .. } in &replaced {
            let has_same_address = request.has_address_of(info);
            if (has_same_address || *state != StoreState::Removing)
                && let Some(reason) = describe_blocker(info.id, has_same_address)
            {
                return Err(Error::Unavailable(format!(
                    "cannot replace store {} yet: {reason}; if its data directory still exists, \
                     start it with that",
                    info.id
                )));
            }
        }
        self.check_zone(&request.zone)?;
        check_limit("store count", kept.len() + 1, MAX_STORES)?;
        // A store at another address may still acknowledge writes, so it stays until its replicas have moved.
        let removed = replaced.into_iter().map(|store| {
            store.with_state(
                match request.has_address_of(&store.info) || self.count_regions() == 0 {
                    true => StoreState::Removed,
                    false => StoreState::Removing,
                },
            )
        });
        let joined = request.make_record(self.get_next_node_id(), NodeRole::Store);
        Ok(Step::Propose(DirectoryCommand::PutNodes(removed.chain([joined]).collect())))
    }

    /// The new member only becomes a learner here. The leader then continues the replacement.
    pub fn plan_member_join(
        &self,
        request: &JoinRequest,
        config: &MemberConfig,
        may_be_running: impl Fn(NodeId) -> bool,
    ) -> Result<Step, Error> {
        let joined_members = self.nodes.iter().filter(|node| node.info.role == NodeRole::Placement);
        if let Some(node) = joined_members.clone().find(|node| node.token == request.token) {
            let member = node.info.id;
            if self.is_member_removed(member) {
                return Ok(Step::Respond(PlacementResponse::Removed(member)));
            }
            let (founders, topology) = (config.members.clone().into(), self.get_topology(config));
            self.check_versions(request)?;
            let response = PlacementResponse::JoinedMember {
                member,
                founders,
                topology,
                version: self.version,
            };
            return request.plan_rejoin(node, response);
        }
        self.check_versions(request)?;
        let mut all_members = config.members.iter().chain(joined_members.map(|node| &node.info));
        request.check_replaced_node(NodeRole::Placement, all_members.clone())?;
        if request.replaces.is_none() && !all_members.any(|member| request.has_address_of(member)) {
            return Err(Error::InvalidArgument(format!(
                "no placement member in zone {:?} has the peer address {:?}; name the member to \
                 replace",
                request.zone, request.addresses.peer
            )));
        }
        let zone_index = config.members.iter().position(|founder| founder.zone == request.zone);
        let from = self.membership.voters[zone_index.expect("a successor has a founder's zone")];
        if request.replaces != Some(from) && may_be_running(from) {
            return Err(Error::Unavailable(format!(
                "placement member {from} of zone {:?} is running; stop it, or name it as the member \
                 to replace",
                request.zone
            )));
        }
        let (replacement, joined) = match self.membership.replacement {
            None => {
                let to = self.get_next_node_id();
                let replacement = Replacement { from, to, phase: MovePhase::Learning };
                (Some(replacement), Some(request.make_record(to, NodeRole::Placement)))
            }
            Some(Replacement { to, phase: MovePhase::Learning, .. }) if !may_be_running(to) => {
                (None, None)
            }
            Some(Replacement { from, to, .. }) => {
                return Err(Error::Unavailable(format!(
                    "placement member {to} is replacing member {from}; retry when it has finished"
                )));
            }
        };
        let membership = Membership { replacement, ..self.membership };
        Ok(Step::Propose(DirectoryCommand::SetMembership { membership, joined }))
    }

    fn check_versions(&self, request: &JoinRequest) -> Result<(), Error> {
        request.versions.check_cluster(self.version).map_err(Error::InvalidArgument)
    }

    /// A replica moves only within its zone, so a store in a new zone would stay empty.
    fn check_zone(&self, zone: &str) -> Result<(), Error> {
        let stores = self.list_stores().filter(|store| {
            store.state != StoreState::Removed
                || self.regions.totals.count_voters(store.info.id) > 0
        });
        let zones = BTreeSet::from_iter(stores.map(|store| store.info.zone.as_str()));
        if self.count_regions() == 0 || zones.contains(zone) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "zone {zone:?} is not one of the cluster's zones {zones:?}, so it would get no replica"
        )))
    }

    fn get_next_node_id(&self) -> NodeId {
        NodeId(self.get_last_node_id().0 + 1)
    }
}
