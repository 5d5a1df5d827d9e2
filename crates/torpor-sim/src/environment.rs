//! Everything outside the nodes: time, randomness, the network and the records of a run.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use torpor_proto::batch::MessageBatch;
use torpor_proto::election::ElectionStep;
use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_proto::placement::{FromPlacement, ToPlacement, Topology};
use torpor_proto::raft::RaftBody;
use torpor_proto::region::{RegionAction, RegionCommand, RegionDescriptor};
use torpor_proto::request::{Request, Response};
use torpor_proto::{NodeId, RegionId};

use crate::checker::traffic::TrafficMeter;
use crate::config::ClusterConfig;
use crate::coverage::Coverage;
use crate::digest::Digest;
use crate::fault::MessageFilter;
use crate::filters::find_region_request;
use crate::history::{Recorder, TrafficKind, TrafficRecord};
use crate::members::Members;
use crate::network::{Packet, Payload, SimulatedNetwork, Transit};
use crate::node::{LocalEvent, StoreStep};
use crate::node_set::{NODE_ID_LIMIT, NodeSet};
use crate::random::Random;
use crate::restore_record::RestoreRecord;
use crate::time::{EventQueue, VirtualTime};
use crate::trace::{Topic, Trace};

pub(crate) enum Event {
    Arrival(Box<Packet>),
    /// Ignored unless the process with this generation number still runs.
    Local {
        node: NodeId,
        generation: u32,
        event: LocalEvent,
    },
}

/// A message that a script waited for. It has been sent, and has not arrived yet.
#[derive(Clone, Copy, Debug)]
pub struct SentMessage {
    pub from: NodeId,
    pub to: NodeId,
    pub region: Option<RegionId>,
}

pub(crate) struct Environment {
    pub config: ClusterConfig,
    pub now: VirtualTime,
    pub queue: EventQueue<Event>,
    pub random: Random,
    pub network: SimulatedNetwork,
    pub recorder: Rc<Recorder>,
    pub trace: Trace,
    pub coverage: Coverage,
    pub digest: Option<Digest>,
    pub traffic_meter: Option<TrafficMeter>,
    /// What a starting process is told about the cluster.
    pub topology: Topology,
    /// The members in `topology`: the newest that any member has applied.
    pub members: Members,
    /// For each node, the peers that have its handshake on the current connection.
    pub handshake_peers: [NodeSet; NODE_ID_LIMIT],
    /// Numbers calls across all processes, so that no ID is reused.
    pub call_count: u64,
    /// The nodes that have started from an old disk, which can supersede their peers.
    pub old_disk_nodes: NodeSet,
    pub restores: RestoreRecord,
    /// The nodes that have found their disks old, and tell a waiting member so.
    pub stale_nodes: NodeSet,
    /// Multiplies the CPU time of every store.
    pub cpu_slowdown: u32,
    /// By store and worker index, how late a worker begins its part of the next checkpoint.
    pub checkpoint_skews: BTreeMap<(NodeId, usize), Duration>,
    pub awaited_filter: Option<MessageFilter>,
    pub awaited_message: Option<(SentMessage, NodeMessage)>,
    pub awaited_step: Option<StoreStep>,
    /// The store that has taken `awaited_step`.
    pub awaited_step_store: Option<NodeId>,
}

impl Environment {
    pub fn new(config: ClusterConfig, topology: Topology) -> Self {
        Self {
            now: VirtualTime(0),
            queue: EventQueue::new(),
            random: Random::new(config.seed),
            network: SimulatedNetwork::new(config.latencies),
            recorder: Rc::default(),
            trace: Trace::new(config.trace_filter.clone()),
            coverage: Coverage::default(),
            digest: None,
            traffic_meter: None,
            members: Members::from_topology(&topology),
            topology,
            handshake_peers: Default::default(),
            call_count: 0,
            old_disk_nodes: NodeSet::EMPTY,
            restores: RestoreRecord::default(),
            stale_nodes: NodeSet::EMPTY,
            cpu_slowdown: 1,
            checkpoint_skews: BTreeMap::new(),
            awaited_filter: None,
            awaited_message: None,
            awaited_step: None,
            awaited_step_store: None,
            config,
        }
    }

    pub fn set_time(&mut self, now: VirtualTime) {
        self.now = now;
        self.recorder.now.set(now);
    }

    pub fn learn_members(&mut self, topology: &Topology) {
        let merged = self.topology.merge(topology);
        let members = Members::from_topology(&merged);
        if members != self.members {
            self.trace.record_fault(self.now, format_args!("members {:?}", members.get_nodes()));
            (self.topology, self.members) = (merged, members);
        }
    }

    pub fn count_branch(&mut self, branch: &'static str) {
        self.coverage.add_count("simulator", branch, 1);
    }

    pub fn send_payload(&mut self, from: NodeId, to: NodeId, payload: Payload) {
        let packet = Box::new(Packet { from, to, sent_at: self.now, payload });
        if let Some(message) = packet.get_message() {
            self.observe_message(from, to, message);
            if let Some(meter) = &mut self.traffic_meter {
                meter.record_message(self.now, [from, to], message);
            }
        }
        self.transmit(packet);
    }

    pub fn transmit(&mut self, packet: Box<Packet>) {
        if let Some(digest) = &mut self.digest {
            digest.add_packet(&packet);
        }
        let nodes = (packet.from, packet.to);
        // A server's connection delivers nothing after lost lineages, and the next one repeats them.
        let is_handshake = self.network.has_fault(packet.from, packet.to)
            && matches!(packet.get_message(), Some(NodeMessage::Witness(payload))
            if torpor_witness::has_lineages(payload));
        let description = packet.get_message().filter(|_| self.trace.is_enabled());
        let description = description.map(|message| (find_topic(message), format_message(message)));
        let fate = match self.network.transmit(self.now, &mut self.random, packet) {
            Transit::Arrives(time, packet) => {
                self.queue.push(time, Event::Arrival(packet));
                Ok(time - self.now)
            }
            Transit::Lost => {
                if is_handshake {
                    let handshake_peers = &mut self.handshake_peers[nodes.0.0 as usize];
                    *handshake_peers = *handshake_peers - nodes.1;
                }
                Err("lost")
            }
            Transit::Held => Err("held"),
        };
        if let Some((topic, text)) = description {
            let fate = fate.map_or_else(String::from, |delay| format!("+{delay:.1?}"));
            let text = format_args!("n{} -> n{} ({fate}) {text}", nodes.0, nodes.1);
            self.trace.record(self.now, [nodes.0, nodes.1].into(), topic, text);
        }
    }

    pub fn record_traffic(&self, region: RegionId, store: NodeId, kind: TrafficKind) {
        let record = TrafficRecord { time: self.now, region, store, kind };
        self.recorder.history.borrow_mut().traffic.push(record);
    }

    pub fn observe_arrival(&self, packet: &Packet) {
        if let Some(NodeMessage::FromPlacement(FromPlacement::Commands(commands, _))) =
            packet.get_message()
        {
            for region in commands.iter().flat_map(list_commanded_regions) {
                self.record_traffic(region, packet.to, TrafficKind::Change);
            }
        }
    }

    pub fn record_descriptor(&mut self, store: NodeId, descriptor: &RegionDescriptor) {
        if self.recorder.history.borrow_mut().regions.record_descriptor(self.now, descriptor) {
            self.record_traffic(descriptor.id, store, TrafficKind::Change);
            let topic = Topic::Regions(vec![descriptor.id]);
            self.trace.record_at_node(
                self.now,
                store,
                topic,
                format_args!("applies {descriptor:?}"),
            );
        }
    }

    pub fn observe_message(&mut self, from: NodeId, to: NodeId, message: &NodeMessage) {
        match message {
            NodeMessage::Batch(batch) => {
                return list_batched_messages(batch)
                    .for_each(|it| self.observe_message(from, to, &it));
            }
            NodeMessage::Region(message) => {
                self.record_traffic(message.region, from, classify_message(&message.body));
            }
            NodeMessage::Elections(list) => {
                for item in &list.items {
                    let kind = match list.step {
                        ElectionStep::HandOver
                        | ElectionStep::RequestPreVote
                        | ElectionStep::RequestVote { .. } => TrafficKind::ElectionRequest,
                        ElectionStep::Append => TrafficKind::LeaderMessage(item.term),
                        _ => TrafficKind::OtherMessage,
                    };
                    self.record_traffic(item.region, from, kind);
                }
            }
            NodeMessage::FromPlacement(FromPlacement::Timestamps { first, .. }) => {
                let newest_ts = &mut self.recorder.history.borrow_mut().newest_issued_ts;
                *newest_ts = (*first).max(*newest_ts);
            }
            NodeMessage::Check(_) => {
                self.recorder.history.borrow_mut().checks.push((self.now, from, to));
            }
            _ => {}
        }
        if self.awaited_filter.take_if(|filter| filter.is_match(message)).is_some() {
            let region = match find_topic(message) {
                Topic::Regions(regions) => regions.first().copied(),
                Topic::Fault | Topic::Round => None,
            };
            self.awaited_message = Some((SentMessage { from, to, region }, message.clone()));
        }
    }
}

pub(crate) fn list_batched_messages(batch: &MessageBatch) -> impl Iterator<Item = NodeMessage> {
    batch.decode_messages().map(|it| NodeMessage::Region(it.expect("a worker has encoded it")))
}

fn format_message(message: &NodeMessage) -> String {
    match message {
        NodeMessage::Batch(batch) => format!("{:?}", Vec::from_iter(list_batched_messages(batch))),
        NodeMessage::Member(payload) => torpor_placement::format_member_message(payload),
        message => format!("{message:?}"),
    }
}

fn list_commanded_regions(command: &RegionCommand) -> impl Iterator<Item = RegionId> {
    let source = match &command.action {
        RegionAction::Merge { source } => Some(source.id),
        _ => None,
    };
    std::iter::once(command.region).chain(source)
}

fn classify_message(body: &RegionBody) -> TrafficKind {
    match body {
        RegionBody::Raft(message) => match message.body {
            RaftBody::Append { .. } => TrafficKind::LeaderMessage(message.term),
            RaftBody::TimeoutNow
            | RaftBody::PreVoteRequest { .. }
            | RaftBody::VoteRequest { .. } => TrafficKind::ElectionRequest,
            _ => TrafficKind::OtherMessage,
        },
        RegionBody::ReadIndexRequest { .. }
        | RegionBody::ReadIndexReply { .. }
        | RegionBody::TermRequest { .. }
        | RegionBody::TermReply { .. } => TrafficKind::ReadMessage,
        RegionBody::SnapshotOffer { .. } => TrafficKind::SnapshotOffer,
        RegionBody::SnapshotPull(_)
        | RegionBody::SnapshotChunk { .. }
        | RegionBody::LockPull { .. }
        | RegionBody::LockChunk { .. } => TrafficKind::SnapshotMessage,
        _ => TrafficKind::OtherMessage,
    }
}

fn find_topic(message: &NodeMessage) -> Topic {
    match message {
        NodeMessage::Region(message) => Topic::Regions(vec![message.region]),
        NodeMessage::Batch(batch) => {
            Topic::Regions(batch.decode_messages().flatten().map(|it| it.region).collect())
        }
        NodeMessage::Elections(list) => {
            Topic::Regions(list.items.iter().map(|item| item.region).collect())
        }
        NodeMessage::Check(check)
            if !check.claims.is_empty() || !check.claim_responses.is_empty() =>
        {
            let claimed = check.claims.iter().map(|update| update.region);
            Topic::Regions(
                claimed
                    .chain(check.claim_responses.iter().map(|claim_response| claim_response.region))
                    .collect(),
            )
        }
        NodeMessage::Request { request, .. } if !matches!(**request, Request::PollFeed(_)) => {
            Topic::Regions(
                find_region_request(request).iter().map(|request| request.region).collect(),
            )
        }
        NodeMessage::Reply { reply, .. } if !matches!(**reply, Ok(Response::Feed(_))) => {
            Topic::Regions(Vec::new())
        }
        NodeMessage::FromPlacement(FromPlacement::Commands(commands, _)) => {
            Topic::Regions(commands.iter().flat_map(list_commanded_regions).collect())
        }
        NodeMessage::ToPlacement(ToPlacement::Regions { reports, .. }) => {
            Topic::Regions(reports.iter().map(|report| report.descriptor.id).collect())
        }
        NodeMessage::ToPlacement(ToPlacement::Decisions { .. })
        | NodeMessage::FromPlacement(FromPlacement::Decisions { .. }) => Topic::Regions(Vec::new()),
        _ => Topic::Round,
    }
}
