//! Which nodes run and reach each other, as the checkers of P4 and P5 need to know it.

use std::time::Duration;

use torpor_proto::NodeId;

use crate::fault::Fault;
use crate::members::Members;
use crate::node_set::{NODE_ID_LIMIT, NodeSet};
use crate::time::VirtualTime;

/// A node whose disk is slower than this does not count as running.
const MAX_HEALTHY_DISK_LATENCY: Duration = Duration::from_millis(50);
/// A link that adds more delay than this does not count as connecting its ends.
const MAX_HEALTHY_LINK_DELAY: Duration = Duration::from_millis(20);

/// Facts that hold at one instant, or throughout an interval.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Connectivity {
    /// Nodes that serve, with no pause and a working disk.
    pub running: NodeSet,
    /// Nodes that are down, paused or cut from every other node in both directions.
    pub absent: NodeSet,
    /// Nodes that are connected to every member that is not absent, as those are to each other.
    pub unimpaired: NodeSet,
    pub correct_clocks: NodeSet,
    /// Every node that is a placement member at some instant.
    pub members: Members,
    /// No fault is active, not even one that is mild enough to leave the other facts true.
    pub is_faultless: bool,
    /// For each sender, the nodes that receive all of its messages promptly and in order.
    receivers: [NodeSet; NODE_ID_LIMIT],
}

impl Connectivity {
    pub fn new<'a>(
        serving: NodeSet,
        members: Members,
        faults: impl Iterator<Item = &'a Fault>,
    ) -> Self {
        let mut connectivity = Self {
            running: serving,
            absent: NodeSet::ALL - serving,
            unimpaired: NodeSet::EMPTY,
            correct_clocks: NodeSet::ALL,
            members,
            is_faultless: true,
            receivers: [NodeSet::ALL; NODE_ID_LIMIT],
        };
        faults.for_each(|fault| connectivity.apply_fault(fault));
        let present_members = members.get_nodes() - connectivity.absent;
        connectivity.unimpaired =
            serving.iter().filter(|node| connectivity.is_clique(present_members | *node)).collect();
        connectivity
    }

    fn apply_fault(&mut self, fault: &Fault) {
        self.is_faultless = false;
        match *fault {
            Fault::DegradeLinks { loss_percent: 0, is_reordering: false, max_delay, .. }
                if max_delay <= MAX_HEALTHY_LINK_DELAY => {}
            Fault::SlowDisk { max_latency, .. } if max_latency <= MAX_HEALTHY_DISK_LATENCY => {}
            Fault::FillDisk(_) => {}
            Fault::CutLinks(links)
            | Fault::LimitBandwidth { links, .. }
            | Fault::HoldMessages(links, _)
            | Fault::DelayLinks(links, _)
            | Fault::DegradeLinks { links, .. } => {
                for node in NodeSet::ALL.iter() {
                    let receivers = &mut self.receivers[node.0 as usize];
                    *receivers = *receivers - links.get_receivers(node);
                    let mut others = (NodeSet::ALL - node).iter();
                    if matches!(fault, Fault::CutLinks(_))
                        && others
                            .all(|peer| links.contains(node, peer) && links.contains(peer, node))
                    {
                        self.absent = self.absent | node;
                    }
                }
            }
            Fault::PauseProcess(node) | Fault::Crash { node, .. } => {
                self.running = self.running - node;
                self.absent = self.absent | node;
            }
            Fault::PauseWorker { store: node, .. }
            | Fault::SlowDisk { node, .. }
            | Fault::HandOver(node)
            | Fault::HangDisk(node) => self.running = self.running - node,
            Fault::StepClock { node, .. } => self.correct_clocks = self.correct_clocks - node,
        }
    }

    /// Returns whether both nodes run, and each receives the other's messages.
    pub fn are_connected(&self, left: NodeId, right: NodeId) -> bool {
        self.is_clique([left, right].into())
    }

    /// Returns the majorities of the three `voters` whose two nodes are connected.
    pub fn find_majorities(&self, voters: NodeSet) -> impl Iterator<Item = NodeSet> {
        voters.iter().map(move |excluded| voters - excluded).filter(|pair| self.is_clique(*pair))
    }

    /// Returns whether every two of `nodes` are connected.
    pub fn is_clique(&self, nodes: NodeSet) -> bool {
        self.running.contains_all(nodes) && self.are_links_healthy(nodes)
    }

    /// Returns whether the network connects every two of `nodes`, whether they run or not.
    pub fn are_links_healthy(&self, nodes: NodeSet) -> bool {
        nodes.iter().all(|node| self.receivers[node.0 as usize].contains_all(nodes))
    }

    /// Returns the majorities of the placement members whose nodes are all connected.
    pub fn find_member_majorities(&self) -> impl Iterator<Item = NodeSet> {
        self.members.list_majorities().filter(|majority| self.is_clique(*majority))
    }

    /// Returns whether `node` is connected to a member of a connected majority of the members.
    pub fn reaches_timestamp_service(&self, node: NodeId) -> bool {
        self.find_member_majorities()
            .any(|majority| majority.iter().any(|member| self.are_connected(node, member)))
    }

    fn intersect(mut self, other: &Self) -> Self {
        self.running = self.running & other.running;
        self.absent = self.absent & other.absent;
        self.members = self.members.join(other.members);
        self.is_faultless &= other.is_faultless;
        self.unimpaired = self.unimpaired & other.unimpaired;
        self.correct_clocks = self.correct_clocks & other.correct_clocks;
        for (receivers, other_receivers) in self.receivers.iter_mut().zip(other.receivers) {
            *receivers = *receivers & other_receivers;
        }
        self
    }
}

/// Every change of connectivity in a run.
pub(crate) struct Timeline(Vec<(VirtualTime, Connectivity)>);

impl Default for Timeline {
    fn default() -> Self {
        Self(vec![(
            VirtualTime(0),
            Connectivity::new(NodeSet::EMPTY, Members::default(), std::iter::empty()),
        )])
    }
}

impl Timeline {
    pub fn record_change(&mut self, time: VirtualTime, connectivity: Connectivity) {
        if self.0.last().is_none_or(|(_, last)| *last != connectivity) {
            self.0.push((time, connectivity));
        }
    }

    pub fn get_change_times(&self) -> impl DoubleEndedIterator<Item = VirtualTime> {
        self.0.iter().map(|(time, _)| *time)
    }

    /// Returns the start of the first interval of `duration` in `from..until` throughout which
    /// `predicate` holds.
    pub fn find_interval(
        &self,
        from: VirtualTime,
        duration: Duration,
        until: VirtualTime,
        predicate: impl Fn(&Connectivity) -> bool,
    ) -> Option<VirtualTime> {
        // The first such interval starts at `from` or at a change.
        let starts =
            std::iter::once(from).chain(self.get_change_times().filter(|time| *time > from));
        let mut starts = starts.take_while(|start| *start + duration < until);
        starts.find(|start| predicate(&self.get_throughout(*start, *start + duration)))
    }

    /// Returns what holds at every instant from `start` to `end`.
    pub fn get_throughout(&self, start: VirtualTime, end: VirtualTime) -> Connectivity {
        let first_index = self.0.partition_point(|(time, _)| *time <= start) - 1;
        let later = self.0[first_index + 1..].iter().take_while(|(time, _)| *time <= end);
        later.fold(self.0[first_index].1.clone(), |common, (_, next)| common.intersect(next))
    }
}
