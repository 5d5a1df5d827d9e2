//! Which nodes run and reach each other, as the checkers of P4 and P5 need to know it.

use std::time::Duration;

use torpor_proto::NodeId;

use crate::fault::Fault;
use crate::members::Members;
use crate::node_set::{NODE_ID_LIMIT, NodeSet};
use crate::time::VirtualTime;

/// A node whose disk is slower than this does not count as running.
const MAX_HEALTHY_DISK_LATENCY: Duration = Duration::from_millis(50);
/// A link connects its ends if it adds at most this in each direction. A failover takes a second to
/// begin and about five round trips, which is all that the 3 s of P4 leave at this delay.
const MAX_MILD_DELAY: Duration = Duration::from_millis(200);
/// The same for a link that reorders. At half a round, no check overtakes the previous round's.
const MAX_MILD_REORDERING_DELAY: Duration = Duration::from_millis(50);
/// The same for the loss of whole messages. A failover's ten messages then all arrive in four of five
/// tries, and P4 leaves time for several. At 20% they would in one of nine.
const MAX_MILD_LOSS_PERCENT: u32 = 2;

/// Facts that hold at one instant, or throughout an interval.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Connectivity {
    /// Nodes that serve, with no pause and a working disk.
    pub running: NodeSet,
    /// Nodes that are down, paused or cut from every other node in both directions.
    pub absent: NodeSet,
    /// Nodes that keep their messages for later: a thread is paused, or waits for the disk.
    pub stalled: NodeSet,
    pub full_disks: NodeSet,
    pub correct_clocks: NodeSet,
    /// Every node that is a placement member at some instant.
    pub members: Members,
    /// The stores of each zone that is large enough to send its requests through relays.
    pub relaying_zones: [NodeSet; 3],
    /// No fault is active, not even one that is mild enough to leave the other facts true.
    pub is_faultless: bool,
    /// For each sender, the nodes that receive its messages with at most mild loss and delay.
    receivers: [NodeSet; NODE_ID_LIMIT],
    /// For each sender, the nodes that receive none of its messages.
    cut_receivers: [NodeSet; NODE_ID_LIMIT],
    /// For each sender, the nodes whose link loses, delays or holds messages, however mildly.
    degraded_receivers: [NodeSet; NODE_ID_LIMIT],
}

impl Connectivity {
    pub fn new<'a>(
        serving: NodeSet,
        members: Members,
        faults: impl Iterator<Item = &'a Fault> + Clone,
    ) -> Self {
        let mut connectivity = Self {
            running: serving,
            absent: NodeSet::ALL - serving,
            stalled: NodeSet::EMPTY,
            full_disks: NodeSet::EMPTY,
            correct_clocks: NodeSet::ALL,
            members,
            relaying_zones: Default::default(),
            is_faultless: true,
            receivers: [NodeSet::ALL; NODE_ID_LIMIT],
            cut_receivers: Default::default(),
            degraded_receivers: Default::default(),
        };
        faults.clone().for_each(|fault| connectivity.apply_fault(fault));
        for (index, sender) in NodeSet::ALL.iter().enumerate() {
            let degraded = connectivity.degraded_receivers[index].iter();
            let severe: NodeSet =
                degraded.filter(|it| !is_link_mild(faults.clone(), sender, *it)).collect();
            connectivity.receivers[index] = connectivity.receivers[index] - severe;
        }
        connectivity
    }

    fn apply_fault(&mut self, fault: &Fault) {
        self.is_faultless = false;
        if let Some(links) = fault.get_links() {
            let faulty_receivers = match fault {
                Fault::CutLinks(_) => &mut self.cut_receivers,
                _ => &mut self.degraded_receivers,
            };
            for (sender, receivers) in NodeSet::ALL.iter().zip(faulty_receivers) {
                *receivers = *receivers | links.get_receivers(sender);
            }
        }
        if let Fault::PauseProcess(node)
        | Fault::PauseWorker { store: node, .. }
        | Fault::SlowDisk { node, .. }
        | Fault::ExhaustWriteBuffer(node)
        | Fault::HangDisk(node) = *fault
        {
            self.stalled = self.stalled | node;
        }
        match *fault {
            Fault::SlowDisk { max_latency, .. } if max_latency <= MAX_HEALTHY_DISK_LATENCY => {}
            Fault::DelayLinks(..) | Fault::DegradeLinks { .. } | Fault::LimitBandwidth { .. } => {}
            Fault::FillDisk(node) => self.full_disks = self.full_disks | node,
            Fault::CutLinks(links) | Fault::HoldMessages(links, _) => {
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
            | Fault::ExhaustWriteBuffer(node)
            | Fault::HangDisk(node) => self.running = self.running - node,
            Fault::StepClock { node, .. } => self.correct_clocks = self.correct_clocks - node,
        }
    }

    /// Returns whether both nodes run, and each receives the other's messages.
    pub fn are_connected(&self, left: NodeId, right: NodeId) -> bool {
        self.is_clique([left, right].into())
    }

    /// Returns whether the two nodes get no answer from each other. Nodes that are neither separated nor
    /// connected have an impaired link or disk.
    pub fn are_separated(&self, left: NodeId, right: NodeId) -> bool {
        [(left, right), (right, left)].into_iter().any(|(from, to)| {
            self.absent.contains(from) || self.cut_receivers[from.0 as usize].contains(to)
        })
    }

    /// In an interval, returns whether either direction is degraded at some instant.
    pub fn is_link_degraded(&self, left: NodeId, right: NodeId) -> bool {
        self.degraded_receivers[left.0 as usize].contains(right)
            || self.degraded_receivers[right.0 as usize].contains(left)
    }

    /// Returns whether a message between two of `nodes` can be handled late.
    pub fn may_delay_messages(&self, nodes: NodeSet) -> bool {
        let list_late_receivers = |sender: NodeId| {
            self.degraded_receivers[sender.0 as usize] - self.receivers[sender.0 as usize]
        };
        nodes.iter().any(|it| !((self.stalled | list_late_receivers(it)) & nodes).is_empty())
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

    /// Is [`Self::reaches_timestamp_service`] if every impaired link and disk happens to work.
    pub fn may_reach_timestamp_service(&self, node: NodeId) -> bool {
        let members = self.members.get_nodes();
        members.iter().any(|member| {
            !self.are_separated(node, member)
                && (members - member).iter().any(|peer| !self.are_separated(member, peer))
        })
    }

    /// Is [`Self::may_reach_timestamp_service`] through a relay of the zone of `store`. A relay uses none.
    pub fn may_reach_timestamp_relay(&self, store: NodeId) -> bool {
        let zones = self.relaying_zones.iter().filter(|zone| zone.contains(store));
        let relays = NodeSet::from_iter(
            zones.flat_map(|zone| zone.iter().step_by((zone.iter().count() - 1).isqrt() + 1)),
        );
        !relays.contains(store)
            && relays.iter().any(|relay| {
                !self.are_separated(store, relay) && self.may_reach_timestamp_service(relay)
            })
    }

    fn intersect(mut self, other: &Self) -> Self {
        self.running = self.running & other.running;
        self.absent = self.absent & other.absent;
        self.members = self.members.join(other.members);
        self.is_faultless &= other.is_faultless;
        self.stalled = self.stalled | other.stalled;
        self.full_disks = self.full_disks | other.full_disks;
        self.correct_clocks = self.correct_clocks & other.correct_clocks;
        for index in 0..NODE_ID_LIMIT {
            self.receivers[index] = self.receivers[index] & other.receivers[index];
            self.cut_receivers[index] = self.cut_receivers[index] & other.cut_receivers[index];
            self.degraded_receivers[index] =
                self.degraded_receivers[index] | other.degraded_receivers[index];
        }
        self
    }
}

/// Returns whether the sum of the losses and delays of `faults` from `sender` to `receiver` is mild.
fn is_link_mild<'a>(
    faults: impl Iterator<Item = &'a Fault>,
    sender: NodeId,
    receiver: NodeId,
) -> bool {
    let (mut total_loss_percent, mut total_delay, mut delay_limit) =
        (0, Duration::ZERO, MAX_MILD_DELAY);
    for fault in faults.filter(|it| it.get_links().is_some_and(|it| it.contains(sender, receiver)))
    {
        match *fault {
            // Its delay depends on the queue.
            Fault::LimitBandwidth { .. } => return false,
            Fault::DelayLinks(_, delay) => total_delay += delay,
            Fault::DegradeLinks { loss_percent, max_delay, is_reordering, .. } => {
                total_loss_percent += loss_percent;
                total_delay += max_delay;
                if is_reordering {
                    delay_limit = MAX_MILD_REORDERING_DELAY;
                }
            }
            _ => {}
        }
    }
    total_loss_percent <= MAX_MILD_LOSS_PERCENT && total_delay <= delay_limit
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
