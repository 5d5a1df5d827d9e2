//! A simulated cluster, and the scripting interface to it.
//!
//! Time passes only inside the methods that say so. A random scenario is a script like any other.

mod bootstrap;
mod faults;
mod load;
mod operator;
mod replacement;
mod requests;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::region::RegionDescriptor;
use torpor_proto::{NodeId, RegionId, Timestamp};

use crate::checker::expiry::{record_expiries, wait_for_deadlines};
use crate::checker::recovery::{audit_cluster, check_recovery};
use crate::checker::{Violation, check_history};
use crate::config::{CLIENT_COUNT, ClusterConfig};
use crate::coverage::Coverage;
use crate::environment::{Environment, Event, SentMessage};
use crate::fault::{Fault, FaultId, MessageFilter};
use crate::history::TrafficKind;
use crate::node::{Node, StoreStep};
use crate::node_set::{FIRST_CLIENT_ID, NODE_ID_LIMIT, NodeSet};
use crate::regions::get_voter_stores;
use crate::time::VirtualTime;
use crate::trace::Trace;
pub(crate) use bootstrap::create_initial_topology;
pub use load::LoadKind;
pub use operator::Joining;
pub use requests::Pending;

/// The most events at one instant. More mean that virtual time has stopped.
const MAX_EVENTS_PER_INSTANT: u64 = 1_000_000;

pub struct Cluster {
    pub(crate) environment: Environment,
    /// Indexed by node ID. A node that has never been started stays down.
    nodes: Vec<Node>,
    stores: NodeSet,
    retired_stores: NodeSet,
    faults: BTreeMap<FaultId, Fault>,
    fault_count: u32,
    /// Below every commit timestamp.
    pub(crate) creation_ts: Timestamp,
    event_count: u64,
}

impl Cluster {
    /// Creates a cluster, and runs it until every node serves.
    pub fn new(config: ClusterConfig) -> Self {
        let mut cluster = Self::create_stopped(config);
        cluster.bootstrap();
        cluster
    }

    pub(crate) fn create_stopped(config: ClusterConfig) -> Self {
        let mut environment = Environment::new(config, create_initial_topology());
        let node_ids = (0..NODE_ID_LIMIT as u32).map(NodeId);
        Self {
            nodes: node_ids.map(|id| Node::new(id, &mut environment)).collect(),
            stores: environment.config.get_initial_stores(),
            retired_stores: NodeSet::EMPTY,
            environment,
            faults: BTreeMap::new(),
            fault_count: 0,
            creation_ts: Timestamp::ZERO,
            event_count: 0,
        }
    }

    pub fn get_time(&self) -> VirtualTime {
        self.environment.now
    }

    /// Lets `duration` pass.
    pub fn advance(&mut self, duration: Duration) {
        self.run_until(self.get_time() + duration, |_| false);
    }

    /// Lets time pass until `is_done` holds after an event, or until `deadline`. Returns whether
    /// `is_done` holds.
    pub fn run_until(&mut self, deadline: VirtualTime, is_done: impl Fn(&Self) -> bool) -> bool {
        let mut instant_event_count = 0;
        while !is_done(self) {
            let Some((time, event)) = self.environment.queue.pop_until(deadline) else {
                self.environment.set_time(deadline.max(self.get_time()));
                return false;
            };
            instant_event_count = if time == self.get_time() { instant_event_count + 1 } else { 0 };
            assert!(instant_event_count < MAX_EVENTS_PER_INSTANT, "virtual time stopped at {time}");
            self.environment.set_time(time);
            self.dispatch_event(event);
        }
        true
    }

    /// Lets time pass until a node sends a message that `filter` selects, for at most `timeout`.
    pub fn wait_for_message(
        &mut self,
        filter: MessageFilter,
        timeout: Duration,
    ) -> Option<SentMessage> {
        self.capture_message(filter, timeout).map(|(sent, _)| sent)
    }

    /// Is [`Self::wait_for_message`], and also returns a copy for [`Self::deliver_message`].
    pub fn capture_message(
        &mut self,
        filter: MessageFilter,
        timeout: Duration,
    ) -> Option<(SentMessage, NodeMessage)> {
        self.environment.awaited_filter = Some(filter);
        self.run_until(self.get_time() + timeout, |cluster| {
            cluster.environment.awaited_message.is_some()
        });
        self.environment.awaited_filter = None;
        self.environment.awaited_message.take()
    }

    /// Lets time pass until a store takes `step`, for at most `timeout`, and returns that store.
    pub(crate) fn wait_for_step(&mut self, step: StoreStep, timeout: Duration) -> Option<NodeId> {
        self.environment.awaited_step = Some(step);
        self.run_until(self.get_time() + timeout, |cluster| {
            cluster.environment.awaited_step_store.is_some()
        });
        self.environment.awaited_step = None;
        self.environment.awaited_step_store.take()
    }

    fn dispatch_event(&mut self, event: Event) {
        let id = match &event {
            Event::Arrival(packet) if !self.environment.network.is_connection_intact(packet) => {
                return;
            }
            Event::Arrival(packet) => {
                self.environment.observe_arrival(packet);
                packet.to
            }
            Event::Local { node, .. } => *node,
        };
        self.event_count += 1;
        if let Some(digest) = &mut self.environment.digest {
            digest.add_event(self.environment.now, id);
        }
        let node = &mut self.nodes[id.0 as usize];
        let (was_serving, members) = (node.is_serving(), self.environment.members);
        node.handle_event(&mut self.environment, event);
        if node.is_serving() != was_serving {
            let change = if was_serving { "stops serving" } else { "serves" };
            self.environment
                .trace
                .record_fault(self.environment.now, format_args!("n{id} {change}"));
            self.record_connectivity();
        } else if self.environment.members != members {
            self.record_connectivity();
        }
    }

    /// Returns every store that has joined, also those that have been removed since.
    pub fn get_stores(&self) -> NodeSet {
        self.stores
    }

    /// Returns the stores whose removal or replacement has been requested.
    pub fn get_retired_stores(&self) -> NodeSet {
        self.retired_stores
    }

    /// Returns the client nodes. Consecutive ones are in different zones.
    pub fn get_clients(&self) -> Vec<NodeId> {
        (FIRST_CLIENT_ID..FIRST_CLIENT_ID + CLIENT_COUNT).map(NodeId).collect()
    }

    pub fn get_serving_nodes(&self) -> NodeSet {
        self.nodes.iter().filter(|node| node.is_serving()).map(|node| node.id).collect()
    }

    /// Returns the nodes that never serve again: their disk has been replaced with an old or an empty
    /// one, or they have stopped because of a restored recent copy.
    pub fn get_lost_nodes(&self) -> NodeSet {
        let old_nodes = self.nodes.iter().filter(|node| node.storage.is_old).map(|node| node.id);
        NodeSet::from_iter(old_nodes) | self.environment.restores.stopped_nodes
    }

    /// A recovery has removed `stores`, so the checkers do not expect them to serve again.
    pub fn record_lost_stores(&mut self, stores: impl Into<NodeSet>) {
        let restores = &mut self.environment.restores;
        restores.stopped_nodes = restores.stopped_nodes | stores.into();
    }

    pub(crate) fn get_zone_servers(&self, zone_index: usize) -> NodeSet {
        let servers = (self.stores | self.get_members()).iter();
        servers
            .filter(|node| self.environment.network.get_zone_index(*node) == zone_index)
            .collect()
    }

    /// Returns the newest descriptors that any replica has applied, in key order.
    pub fn get_regions(&self) -> Vec<RegionDescriptor> {
        self.environment.recorder.history.borrow().regions.list_current()
    }

    pub fn find_region(&self, key: &[u8]) -> RegionDescriptor {
        self.environment.recorder.history.borrow().regions.find_owner(key, VirtualTime::MAX).clone()
    }

    pub fn get_replica_stores(&self, region: RegionId) -> NodeSet {
        let history = self.environment.recorder.history.borrow();
        get_voter_stores(history.regions.get_newest(region))
    }

    /// Returns the store of the newest leader that `region` has had. It may be down or cut off.
    pub fn get_leader(&self, region: RegionId) -> NodeId {
        self.environment.recorder.history.borrow().find_leader(region)
    }

    /// Returns the running member that leads the placement service in the highest term.
    pub fn get_placement_leader(&self) -> Option<NodeId> {
        let get_term = |node: &Node| Some((node.process.as_ref()?.get_placement_term()?, node.id));
        self.nodes.iter().filter_map(get_term).max().map(|(_, id)| id)
    }

    /// Returns the number of messages that `region` has sent since `start`, besides those of reads.
    pub fn count_raft_messages(&self, region: RegionId, start: VirtualTime) -> usize {
        let history = self.environment.recorder.history.borrow();
        let recent = history.traffic.iter().rev().take_while(|record| record.time >= start);
        let is_raft = |kind| {
            matches!(
                kind,
                TrafficKind::LeaderMessage(_)
                    | TrafficKind::ElectionRequest
                    | TrafficKind::SnapshotMessage
                    | TrafficKind::SnapshotOffer
                    | TrafficKind::OtherMessage
            )
        };
        recent.filter(|record| record.region == region && is_raft(record.kind)).count()
    }

    /// Returns the counters of every process that has run, and those of the simulator.
    pub fn get_coverage(&self) -> Coverage {
        let mut coverage = self.environment.coverage.clone();
        for process in self.nodes.iter().filter_map(|node| node.process.as_ref()) {
            process.add_coverage(&mut coverage);
        }
        self.environment.recorder.history.borrow().add_coverage(&mut coverage);
        coverage.add_count("simulator", "events", self.event_count);
        coverage
    }

    pub fn take_trace(&mut self) -> Trace {
        std::mem::take(&mut self.environment.trace)
    }

    /// Repairs every fault, checks that the cluster recovers, and runs all checkers on the history.
    pub fn find_violations(&mut self) -> Vec<Violation> {
        self.repair_all();
        let mut violations = match check_recovery(self)
            .map(|()| wait_for_deadlines(self))
            .and_then(|()| audit_cluster(self))
        {
            Err(violation) => vec![violation],
            Ok(audit) => {
                let Environment { config, recorder, coverage, .. } = &mut self.environment;
                record_expiries(&mut recorder.history.borrow_mut(), audit.time);
                check_history(config, &recorder.history.borrow(), &audit, coverage)
            }
        };
        let mismatch_count = self.get_coverage().get_count("store", "transfer_mismatches");
        if mismatch_count > 0 {
            let message = format!("an engine lacked a part of {mismatch_count} pulls");
            violations.push(crate::Property::Transfers.report(self.get_time(), None, message));
        }
        violations
    }

    /// Ends a script.
    ///
    /// # Panics
    /// With the trace, if [`Self::find_violations`] finds any.
    pub fn verify(mut self) {
        let reports: Vec<_> = self.find_violations().iter().map(Violation::to_string).collect();
        assert!(reports.is_empty(), "{}{}", self.take_trace(), reports.join("\n"));
    }
}
