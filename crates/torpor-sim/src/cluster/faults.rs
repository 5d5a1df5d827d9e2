//! Injects and repairs faults.

use std::time::Duration;

use torpor_engine::{Engine, WriteBatch};
use torpor_proto::txn::{CommittedWrite, Mutation};
use torpor_proto::{NodeId, Timestamp};

use super::Cluster;
use crate::connectivity::Connectivity;
use crate::fault::{Fault, FaultId, Links};
use crate::network::Payload;
use crate::node::{Conditions, LocalEvent, Storage};
use crate::node_set::NodeSet;

impl Cluster {
    pub fn inject(&mut self, fault: Fault) -> FaultId {
        self.fault_count += 1;
        let id = FaultId(self.fault_count);
        self.environment
            .trace
            .record_fault(self.get_time(), format_args!("inject #{} {fault:?}", id.0));
        self.environment.coverage.add_count("fault", (&fault).into(), 1);
        if let Fault::Crash { node, is_power_loss } = fault {
            self.nodes[node.0 as usize].crash(&mut self.environment, is_power_loss);
        }
        self.faults.insert(id, fault);
        self.apply_faults();
        id
    }

    /// # Panics
    /// If the fault has been repaired already.
    pub fn repair(&mut self, id: FaultId) {
        let fault = self.faults.remove(&id).unwrap_or_else(|| panic!("{id:?} is not active"));
        self.environment
            .trace
            .record_fault(self.get_time(), format_args!("repair #{} {fault:?}", id.0));
        self.apply_faults();
        if let Fault::Crash { node, .. } | Fault::HandOver(node) = fault
            && !self.nodes[node.0 as usize].conditions.is_crashed
            && !self.is_member_joining(node)
        {
            let node = &mut self.nodes[node.0 as usize];
            if matches!(fault, Fault::HandOver(_)) {
                node.crash(&mut self.environment, false);
            }
            node.schedule_start(&mut self.environment);
            self.record_connectivity();
        }
    }

    pub fn repair_all(&mut self) {
        while let Some((&id, _)) = self.faults.first_key_value() {
            self.repair(id);
        }
    }

    /// Loses the messages in transit and fails the calls in progress. New connections work at once.
    pub fn break_connections(&mut self, left: impl Into<NodeSet>, right: impl Into<NodeSet>) {
        let (links, now) = (Links::between(left, right), self.get_time());
        self.environment.trace.record_fault(now, format_args!("break connections {links:?}"));
        self.environment.coverage.add_count("fault", "break_connections", 1);
        if self.stores.iter().any(|store| !(links.get_receivers(store) & self.stores).is_empty()) {
            self.environment.recorder.history.borrow_mut().session_breaks.push(now);
        }
        self.environment.network.break_connections(now, links);
        for from in NodeSet::ALL.iter() {
            let receivers = links.get_receivers(from);
            receivers.iter().for_each(|to| self.environment.send_payload(from, to, Payload::Reset));
            let handshake_peers = &mut self.environment.handshake_peers[from.0 as usize];
            *handshake_peers = *handshake_peers - receivers;
        }
    }

    /// Returns the size of all messages that were sent under [`Fault::LimitBandwidth`].
    pub fn get_limited_byte_count(&self) -> usize {
        self.environment.network.limited_byte_count
    }

    /// Starts a checkpoint on `store`, or one more after the running one.
    pub fn start_checkpoint(&mut self, store: NodeId) {
        let node = &mut self.nodes[store.0 as usize];
        node.schedule_event(&mut self.environment, LocalEvent::StartCheckpoint);
    }

    /// Starts a checkpoint on `store`, in which one worker begins `skew` after the others.
    pub fn start_skewed_checkpoint(&mut self, store: NodeId, worker_index: usize, skew: Duration) {
        self.environment.checkpoint_skews.insert((store, worker_index), skew);
        self.start_checkpoint(store);
    }

    /// Makes the engine's writes durable, as a full write buffer can at any time.
    pub fn flush_engine(&mut self, store: NodeId) {
        self.nodes[store.0 as usize].storage.engine.flush();
    }

    /// Lasts until the store crashes.
    pub fn refuse_imports(&mut self, store: NodeId, is_refusing: bool) {
        self.nodes[store.0 as usize].storage.engine.refuse_imports(is_refusing);
    }

    /// Returns the newest value of `key` in one store's engine, also if no replica holds it.
    pub fn read_engine(&self, store: NodeId, key: &[u8]) -> Option<torpor_proto::Value> {
        self.nodes[store.0 as usize].storage.engine.get(key, Timestamp::MAX)?.value
    }

    pub fn count_log_pages(&self, store: NodeId) -> usize {
        self.nodes[store.0 as usize].storage.engine.count_log_pages()
    }

    /// Adds versions to one store's engine only, so that its replica differs from the others.
    pub fn write_to_engine(
        &mut self,
        store: NodeId,
        commit_ts: Timestamp,
        mutations: Vec<Mutation>,
    ) {
        let write = CommittedWrite::new(commit_ts, Default::default(), mutations);
        let batch = WriteBatch { writes: vec![write.into()], ..WriteBatch::default() };
        self.nodes[store.0 as usize].storage.engine.write(batch);
    }

    /// Removes `range` from one store's engine, without the knowledge of its workers.
    pub fn delete_from_engine(&mut self, store: NodeId, range: &torpor_proto::KeyRange) {
        self.nodes[store.0 as usize].storage.engine.delete_range(range);
    }

    pub fn copy_disk(&mut self, node: NodeId) -> Storage {
        self.environment
            .trace
            .record_fault(self.get_time(), format_args!("copy the disk of n{node}"));
        self.nodes[node.0 as usize].storage.create_copy(self.environment.random.draw_u64())
    }

    pub fn create_empty_disk(&mut self) -> Storage {
        Storage::new(&mut self.environment)
    }

    /// Restarts `node` on an old or empty disk. The checkers then require that it never serves.
    pub fn replace_disk(&mut self, node: NodeId, mut storage: Storage) {
        let crash = self.inject(Fault::Crash { node, is_power_loss: true });
        self.environment
            .trace
            .record_fault(self.get_time(), format_args!("replace the disk of n{node}"));
        self.environment.coverage.add_count("fault", "replace_disk", 1);
        storage.is_old = true;
        self.environment.old_disk_nodes = self.environment.old_disk_nodes | node;
        self.nodes[node.0 as usize].storage = storage;
        self.repair(crash);
    }

    /// Gives the crashed `node` a copy of its disk that may lack only uncertified stamps. It may then
    /// serve or stop, and a peer that saw a lost stamp may stop.
    pub(crate) fn restore_recent_copy(&mut self, node: NodeId, copy: Storage) {
        let environment = &mut self.environment;
        environment
            .trace
            .record_fault(environment.now, format_args!("restore the disk of n{node}"));
        environment.coverage.add_count("fault", "restore_recent_copy", 1);
        environment.restores.restored_nodes = environment.restores.restored_nodes | node;
        environment.restores.last_time = Some(environment.now);
        environment.recorder.history.borrow_mut().restored_disks.push((environment.now, node));
        self.nodes[node.0 as usize].storage = copy;
    }

    /// Ends the wait of a starting `member`, as `torpor node attest` does.
    pub fn attest_disk(&mut self, member: NodeId) {
        self.nodes[member.0 as usize].schedule_event(&mut self.environment, LocalEvent::AttestDisk);
    }

    fn apply_faults(&mut self) {
        for node in &mut self.nodes {
            node.set_conditions(
                &mut self.environment,
                Conditions::new(node.id, self.faults.values()),
            );
        }
        for packet in self.environment.network.set_faults(self.faults.values()) {
            self.environment.transmit(packet);
        }
        self.record_connectivity();
    }

    pub(super) fn record_connectivity(&mut self) {
        let mut connectivity = Connectivity::new(
            self.get_serving_nodes(),
            self.environment.members,
            self.faults.values(),
        );
        for (zone_index, zone) in connectivity.relaying_zones.iter_mut().enumerate() {
            let is_in_zone =
                |it: &NodeId| self.environment.network.get_zone_index(*it) == zone_index;
            let stores: NodeSet = self.stores.iter().filter(is_in_zone).collect();
            if stores.iter().count() > self.environment.config.store_tuning.max_direct_stores {
                *zone = stores;
            }
        }
        let mut history = self.environment.recorder.history.borrow_mut();
        history.timeline.record_change(self.get_time(), connectivity);
    }
}
