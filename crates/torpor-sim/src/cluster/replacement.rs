//! Replaces members of the placement service.

use torpor_proto::NodeId;
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::version::VersionRange;

use super::bootstrap::create_addresses;
use super::{Cluster, Joining};
use crate::config::{AUDITOR, ZONES};
use crate::node_set::NodeSet;

impl Cluster {
    /// Returns the members of the placement service: four while one is being replaced.
    pub fn get_members(&self) -> NodeSet {
        self.environment.members.get_nodes()
    }

    /// Returns whether `node` is or has been a member.
    pub(crate) fn is_member(&self, node: NodeId) -> bool {
        self.nodes[node.0 as usize].is_member
    }

    /// Returns whether the service lists `node` as a member, and its process has no ID yet.
    pub(super) fn is_member_joining(&self, node: NodeId) -> bool {
        self.get_members().contains(node) && !self.is_member(node)
    }

    pub fn is_replacing_member(&self) -> bool {
        self.get_members().count_nodes() > ZONES.len()
    }

    /// Registers a process on another machine as the successor of `member`, which may be running.
    pub fn start_member_replacement(&mut self, member: NodeId) -> Joining {
        self.request_membership(member, true)
    }

    /// Registers the process that has found the disk of `member` old or empty. It names no member,
    /// and has the addresses of the one that it replaces.
    pub fn start_member_rejoin(&mut self, member: NodeId) -> Joining {
        self.request_membership(member, false)
    }

    fn request_membership(&mut self, member: NodeId, is_named: bool) -> Joining {
        let environment = &mut self.environment;
        environment.trace.record_fault(environment.now, format_args!("replace member n{member}"));
        let info = environment.topology.find_node(member).expect("the node is a member").clone();
        let token = environment.random.draw_u64();
        let addresses = if is_named { create_addresses(token) } else { info.addresses };
        let (zone, replaces) = (info.zone, is_named.then_some(member));
        self.send_join(
            member,
            PlacementRequest::JoinMember {
                token,
                zone,
                addresses,
                replaces,
                versions: VersionRange::SUPPORTED,
            },
        )
    }

    /// Lets time pass until the new member has its ID, and starts it.
    pub fn finish_member_join(&mut self, joining: Joining) -> NodeId {
        let response = self.wait_for_task(joining.task);
        let Some(Ok(PlacementResponse::JoinedMember { member, topology, .. })) = response else {
            panic!("a new member's request to join gave {response:?}")
        };
        let environment = &mut self.environment;
        environment.trace.record_fault(environment.now, format_args!("member n{member} joins"));
        environment.count_branch("members_joined");
        environment.learn_members(&topology);
        self.nodes[member.0 as usize].is_member = true;
        self.start_joined_node(member, joining.zone_index);
        // The operator has started this node, so it knows its address after all earlier ones have stopped.
        self.spawn(AUDITOR, async move |session| session.get_router().merge_topology(&topology));
        self.record_connectivity();
        member
    }
}
