//! What the parts of a process see of their machine: clocks, timers, sockets and the log.

use std::fmt;
use std::time::Duration;

use torpor_node::{AppendPosition, LogCommand, PeerAdmission};
use torpor_proto::batch::MessageBatch;
use torpor_proto::cluster_clock::ClusterClock;
use torpor_proto::message::NodeMessage;
use torpor_proto::routed::RoutedPayload;
use torpor_proto::{MonotonicTime, NodeId, Timestamp};
use torpor_witness::RollbackDetector;

use super::credit::StoreCredit;
use super::load_monitor::LoadMonitor;
use super::log_writer::LogWriter;
use super::{Conditions, LocalEvent, StoreStep};
use crate::environment::{Environment, Event, list_batched_messages};
use crate::members::Members;
use crate::network::Payload;
use crate::node_set::is_client;
use crate::time::VirtualTime;
use crate::trace::Topic;

/// The state of a process that all of its parts share.
pub(super) struct Machine {
    pub node: NodeId,
    pub generation: u32,
    /// The zero of the process's monotonic clock.
    pub started_at: VirtualTime,
    pub conditions: Conditions,
    pub is_disk_old: bool,
    pub cluster_clock: ClusterClock,
    pub load_monitor: LoadMonitor,
    /// `None` in a client.
    pub server: Option<ServerState>,
}

pub(super) struct ServerState {
    pub log_writer: LogWriter,
    pub admission: PeerAdmission,
    pub credit: StoreCredit,
    /// The members that this process knows of.
    pub members: Members,
}

impl ServerState {
    pub fn get_rollback_detector(&mut self) -> &mut RollbackDetector {
        self.admission.get_rollback_detector_mut()
    }

    /// Returns whether `members` differ from the known ones.
    pub fn set_members(&mut self, members: Members) -> bool {
        let is_changed = std::mem::replace(&mut self.members, members) != members;
        if is_changed {
            self.get_rollback_detector().set_placement_members(members.list_zones());
        }
        is_changed
    }
}

pub(super) struct Context<'a> {
    pub environment: &'a mut Environment,
    pub machine: &'a mut Machine,
}

impl Context<'_> {
    pub fn get_now(&self) -> MonotonicTime {
        MonotonicTime(self.environment.now.0 - self.machine.started_at.0)
    }

    pub fn get_unix_ms(&self) -> u64 {
        let offset_ms = self.machine.conditions.clock_offset_ms;
        self.environment.now.to_unix_ms().saturating_add_signed(offset_ms)
    }

    pub fn get_cluster_ms(&self) -> u64 {
        self.machine.cluster_clock.estimate_time_ms(self.get_now(), self.get_unix_ms())
    }

    pub fn find_observed_timestamp(&self) -> Option<(Timestamp, MonotonicTime)> {
        self.machine.cluster_clock.find_observation()
    }

    pub fn observe_timestamp(&self, newest_ts: Timestamp) {
        self.machine.cluster_clock.observe_timestamp(newest_ts, self.get_now(), self.get_unix_ms());
    }

    pub fn get_server(&mut self) -> &mut ServerState {
        self.machine.server.as_mut().expect("the process is a store or a member")
    }

    pub fn schedule_after(&mut self, delay: Duration, event: LocalEvent) {
        let Machine { node, generation, .. } = *self.machine;
        let event = Event::Local { node, generation, event };
        self.environment.queue.push(self.environment.now + delay, event);
    }

    pub fn schedule_at(&mut self, time: MonotonicTime, event: LocalEvent) {
        self.schedule_after(time - self.get_now(), event);
    }

    pub fn schedule_disk_operation(&mut self, event: LocalEvent) {
        let max_latency =
            self.environment.config.latencies.disk + self.machine.conditions.extra_disk_latency;
        let latency = self.environment.random.draw_duration(max_latency);
        self.schedule_after(latency, event);
    }

    /// A link with a fault holds, drops and delays each message by itself.
    pub fn send_batch(&mut self, to: NodeId, batch: MessageBatch, is_v7_active: bool) {
        if is_v7_active && !self.environment.network.has_fault(self.machine.node, to) {
            self.environment.count_branch("batches");
            return self.send_message(to, NodeMessage::Batch(batch));
        }
        list_batched_messages(&batch).for_each(|message| self.send_message(to, message));
    }

    pub fn send_message(&mut self, to: NodeId, message: NodeMessage) {
        let from = self.machine.node;
        if self.machine.is_disk_old && is_serving_message(&message) {
            let mut history = self.environment.recorder.history.borrow_mut();
            history.old_disk_messages.push((self.environment.now, from));
        }
        let server = self.machine.server.as_ref().filter(|_| !is_client(to));
        let stamp = server.map(|server| server.admission.get_rollback_detector().get_stamp());
        let handshake_peers = &mut self.environment.handshake_peers[from.0 as usize];
        if let Some(server) = server.filter(|_| !handshake_peers.contains(to)) {
            *handshake_peers = *handshake_peers | to;
            let handshake =
                NodeMessage::Witness(server.admission.get_rollback_detector().create_handshake(to));
            self.environment.send_payload(
                from,
                to,
                Payload::Message { stamp, message: handshake, cluster_ms: None, credit: None },
            );
            if !self.environment.handshake_peers[from.0 as usize].contains(to) {
                return self.environment.observe_message(from, to, &message);
            }
        }
        let cluster_ms = self.machine.cluster_clock.find_confirmed_time_ms(self.get_now());
        let cluster_ms = cluster_ms.filter(|_| is_client(to));
        let server = self.machine.server.as_ref().filter(|_| is_client(to));
        let credit = server.map(|server| Box::new(server.credit.get_credit()));
        self.environment.send_payload(
            from,
            to,
            Payload::Message { stamp, message, cluster_ms, credit },
        );
    }

    /// The log reports `sequence` to the writer with this index once the record is durable.
    pub fn report_divergence(&mut self, peer: NodeId) {
        self.get_server().get_rollback_detector().record_divergence(peer);
    }

    pub fn append_log(&mut self, writer_index: usize, sequence: u64, record: Vec<u8>) {
        let position = AppendPosition { writer_index, sequence };
        self.get_server().log_writer.push_command(LogCommand::AppendData { position, record });
    }

    /// Starts the log's next batch if that is ready, and returns whether it did.
    pub fn start_log_batch(&mut self) -> bool {
        let server = self.machine.server.as_mut().filter(|it| it.log_writer.is_batch_ready());
        let Some(ServerState { log_writer, admission, .. }) = server else { return false };
        log_writer
            .start_batch(admission.get_rollback_detector_mut(), self.environment.digest.as_mut());
        true
    }

    pub fn report_step(&mut self, step: StoreStep) {
        if self.environment.awaited_step == Some(step) {
            self.environment.awaited_step_store = Some(self.machine.node);
        }
    }

    pub fn record_trace(&mut self, create_topic: impl FnOnce() -> Topic, text: fmt::Arguments<'_>) {
        if self.environment.trace.is_enabled() {
            let (now, node) = (self.environment.now, self.machine.node);
            self.environment.trace.record_at_node(now, node, create_topic(), text);
        }
    }
}

fn is_serving_message(message: &NodeMessage) -> bool {
    match message {
        NodeMessage::Witness(_) => false,
        NodeMessage::Routed(routed) => !matches!(routed.payload, RoutedPayload::Witness(_)),
        NodeMessage::Reply { reply, .. } => reply.is_ok(),
        _ => true,
    }
}
