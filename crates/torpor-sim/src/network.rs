//! The links between nodes: their delays, their faults and the messages that they hold.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_flow::Credit;
use torpor_proto::message::{Lane, NodeMessage};
use torpor_proto::{NodeId, codec};
use torpor_witness::Stamp;

use crate::config::{Latencies, ZONES};
use crate::fault::{Fault, Links};
use crate::node_set::{NODE_ID_LIMIT, NodeSet};
use crate::random::Random;
use crate::time::VirtualTime;

pub(crate) struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub sent_at: VirtualTime,
    pub payload: Payload,
}

pub(crate) enum Payload {
    /// Messages from or to a client have no stamp. Only those to a client carry the cluster's time, and a
    /// credit.
    Message {
        stamp: Option<Stamp>,
        message: NodeMessage,
        cluster_ms: Option<u64>,
        credit: Option<Box<Credit>>,
    },
    /// No process listened, so the call with this ID, or else a node's message, had no effect.
    Refused { call_id: Option<u64> },
    /// The connection is gone, with every call that began before this packet was sent.
    Reset,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// For each lane. Later packets arrive no earlier, unless a fault reorders them.
    last_arrivals: [VirtualTime; 3],
    /// Packets sent before this time are lost.
    connected_at: VirtualTime,
}

pub(crate) struct SimulatedNetwork {
    latencies: Latencies,
    zone_indexes: [usize; NODE_ID_LIMIT],
    links: Vec<Link>,
    faults: Vec<Fault>,
    /// For each sender, the receivers whose link has a fault.
    faulty_receivers: [NodeSet; NODE_ID_LIMIT],
    held_packets: VecDeque<Box<Packet>>,
    /// The size of all messages that were sent under [`Fault::LimitBandwidth`].
    pub limited_byte_count: usize,
}

pub(crate) enum Transit {
    Arrives(VirtualTime, Box<Packet>),
    Lost,
    Held,
}

impl SimulatedNetwork {
    pub fn new(latencies: Latencies) -> Self {
        Self {
            latencies,
            // Nodes take the zones in turn, from node 1.
            zone_indexes: std::array::from_fn(|id| (id + 2) % ZONES.len()),
            links: vec![Link::default(); NODE_ID_LIMIT * NODE_ID_LIMIT],
            faults: Vec::new(),
            faulty_receivers: Default::default(),
            held_packets: VecDeque::new(),
            limited_byte_count: 0,
        }
    }

    pub fn get_zone_index(&self, node: NodeId) -> usize {
        self.zone_indexes[node.0 as usize]
    }

    pub fn set_zone_index(&mut self, node: NodeId, zone_index: usize) {
        self.zone_indexes[node.0 as usize] = zone_index;
    }

    /// Replaces the faults, and returns the held packets, which the caller transmits again.
    pub fn set_faults<'a>(
        &mut self,
        faults: impl Iterator<Item = &'a Fault>,
    ) -> VecDeque<Box<Packet>> {
        self.faults = faults.filter(|fault| fault.get_links().is_some()).cloned().collect();
        for sender in NodeSet::ALL.iter() {
            let links = self.faults.iter().filter_map(Fault::get_links);
            self.faulty_receivers[sender.0 as usize] =
                links.fold(NodeSet::EMPTY, |set, links| set | links.get_receivers(sender));
        }
        std::mem::take(&mut self.held_packets)
    }

    pub fn break_connections(&mut self, now: VirtualTime, links: Links) {
        for from in NodeSet::ALL.iter() {
            for to in links.get_receivers(from).iter() {
                self.links[get_link_index(from, to)].connected_at = now;
            }
        }
    }

    pub fn has_fault(&self, from: NodeId, to: NodeId) -> bool {
        self.faulty_receivers[from.0 as usize].contains(to)
    }

    pub fn is_connection_intact(&self, packet: &Packet) -> bool {
        packet.sent_at >= self.links[get_link_index(packet.from, packet.to)].connected_at
    }

    pub fn transmit(
        &mut self,
        now: VirtualTime,
        random: &mut Random,
        packet: Box<Packet>,
    ) -> Transit {
        let (from, to) = (packet.from, packet.to);
        let is_same_zone = self.get_zone_index(from) == self.get_zone_index(to);
        let latency =
            if is_same_zone { self.latencies.same_zone } else { self.latencies.cross_zone };
        let arrival = now + latency + random.draw_duration(latency);
        let (mut delay, mut is_reordered) = (Duration::ZERO, false);
        let mut transfer_duration = Duration::ZERO;
        for fault in if self.has_fault(from, to) { &self.faults[..] } else { &[] } {
            match *fault {
                _ if !fault.get_links().is_some_and(|links| links.contains(from, to)) => {}
                Fault::HoldMessages(_, filter) => {
                    if packet.get_message().is_some_and(|message| filter.is_match(message)) {
                        self.held_packets.push_back(packet);
                        return Transit::Held;
                    }
                }
                Fault::DelayLinks(_, fixed_delay) => delay += fixed_delay,
                Fault::DegradeLinks { loss_percent, max_delay, is_reordering, .. }
                    if !random.draw_bool(loss_percent) =>
                {
                    delay += random.draw_duration(max_delay);
                    is_reordered |= is_reordering;
                }
                Fault::LimitBandwidth { bytes_per_second, .. } => {
                    let byte_count = packet.get_message().map_or(0, |it| codec::encode(it).len());
                    self.limited_byte_count += byte_count;
                    transfer_duration = Duration::from_secs(byte_count as u64) / bytes_per_second;
                }
                _ => return Transit::Lost,
            }
        }
        if is_reordered {
            return Transit::Arrives(arrival + delay, packet);
        }
        let lane_index = match packet.get_message().map(get_lane) {
            None | Some(Lane::Interactive | Lane::Worker(_)) => 0,
            Some(Lane::Bulk) => 1,
            Some(Lane::Control) => 2,
        };
        let last_arrival = &mut self.links[get_link_index(from, to)].last_arrivals[lane_index];
        *last_arrival = (arrival + delay).max(*last_arrival) + transfer_duration;
        Transit::Arrives(*last_arrival, packet)
    }
}

impl Packet {
    pub fn get_message(&self) -> Option<&NodeMessage> {
        match &self.payload {
            Payload::Message { message, .. } => Some(message),
            Payload::Refused { .. } | Payload::Reset => None,
        }
    }
}

fn get_lane(message: &NodeMessage) -> Lane {
    match message {
        NodeMessage::Member(payload) => torpor_placement::classify_member_message(payload).0,
        message => message.get_lane(),
    }
}

fn get_link_index(from: NodeId, to: NodeId) -> usize {
    from.0 as usize * NODE_ID_LIMIT + to.0 as usize
}
