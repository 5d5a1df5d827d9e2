//! What an operator does: changes regions, and adds and removes stores.

use std::time::Duration;

use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{
    FromPlacement, NodeInfo, NodeRole, PlacementRequest, PlacementResponse,
};
use torpor_proto::version::VersionRange;
use torpor_proto::{Error, NodeId, Timestamp};

use super::bootstrap::create_addresses;
use super::{Cluster, Pending};
use crate::config::{AUDITOR, ZONES};
use crate::environment::Event;
use crate::network::{Packet, Payload};
use crate::node::Runtime;
use crate::session::Session;
use torpor_proto::message::NodeMessage;
use torpor_proto::region::RegionCommand;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that joins keeps trying, as long as a task may take.
const JOIN_TIMEOUT: Duration = Duration::from_secs(110);

/// A store or a member that has asked to join.
pub struct Joining {
    pub(super) zone_index: usize,
    pub(super) task: Pending<Result<PlacementResponse, Error>>,
}

impl Joining {
    pub fn has_answer(&self) -> bool {
        self.task.has_ended()
    }
}

impl Cluster {
    /// Repeats `request` until its progress is complete, for at most `timeout`. The task returns
    /// the last response.
    pub fn start_operation(
        &mut self,
        request: OperatorRequest,
        timeout: Duration,
    ) -> Pending<Result<OperatorResponse, Error>> {
        if request != OperatorRequest::ListNodes {
            self.environment
                .trace
                .record_fault(self.get_time(), format_args!("operate {request:?}"));
        }
        if let OperatorRequest::Remove(store) = request {
            self.retired_stores = self.retired_stores | store;
        }
        self.spawn(AUDITOR, async move |session| repeat_request(&session, request, timeout).await)
    }

    /// Lets time pass until the operation is complete.
    pub fn operate(&mut self, request: OperatorRequest) -> Result<OperatorResponse, Error> {
        let pending = self.start_operation(request, OPERATION_TIMEOUT);
        match self.wait_for_task(pending).expect("the auditor never crashes")? {
            OperatorResponse::Progress(progress) if progress.remaining_count > 0 => {
                Err(Error::Unavailable(format!("the operation is not complete: {progress:?}")))
            }
            response => Ok(response),
        }
    }

    /// Sends `command` to one store, as if from the placement service. The child of a split needs an
    /// ID that the service never assigns.
    pub fn send_command(&mut self, store: NodeId, command: RegionCommand) {
        let message =
            NodeMessage::FromPlacement(FromPlacement::Commands(vec![command], Timestamp::MAX));
        self.environment.observe_message(NodeId(1), store, &message);
        self.deliver_message(NodeId(1), store, message);
    }

    /// Delivers `message` now, whatever the faults of the link, as a delayed duplicate arrives.
    pub fn deliver_message(&mut self, from: NodeId, to: NodeId, message: NodeMessage) {
        let payload = Payload::Message { stamp: None, message, cluster_ms: None, credit: None };
        let packet = Box::new(Packet { from, to, sent_at: self.get_time(), payload });
        self.environment.queue.push(self.get_time(), Event::Arrival(packet));
    }

    /// Registers a new store in the zone of `neighbor`, which it may replace.
    pub fn start_join(&mut self, neighbor: NodeId, is_replacement: bool) -> Joining {
        let zone_index = self.environment.network.get_zone_index(neighbor);
        let token = self.environment.random.draw_u64();
        let replaces = is_replacement.then_some(neighbor);
        self.retired_stores =
            self.retired_stores | replaces.into_iter().collect::<crate::NodeSet>();
        let (zone, addresses) = (ZONES[zone_index].into(), create_addresses(token));
        self.send_join(
            neighbor,
            PlacementRequest::Join {
                token,
                zone,
                addresses,
                replaces,
                versions: VersionRange::SUPPORTED,
            },
        )
    }

    pub(super) fn send_join(&mut self, neighbor: NodeId, request: PlacementRequest) -> Joining {
        let zone_index = self.environment.network.get_zone_index(neighbor);
        let task = self.spawn(AUDITOR, async |session| {
            session.get_router().call_placement(request, JOIN_TIMEOUT).await
        });
        Joining { zone_index, task }
    }

    /// Lets time pass until the store has its ID, and starts it.
    pub fn finish_join(&mut self, joining: Joining) -> NodeId {
        let response = self.wait_for_task(joining.task);
        let Some(Ok(PlacementResponse::Joined { store, .. })) = response else {
            panic!("a new store's request to join gave {response:?}")
        };
        let environment = &mut self.environment;
        environment.trace.record_fault(environment.now, format_args!("n{store} joins"));
        environment.count_branch("stores_joined");
        environment.topology.nodes.retain(|node| node.id != store);
        environment.topology.nodes.push(NodeInfo {
            id: store,
            role: NodeRole::Store,
            zone: ZONES[joining.zone_index].into(),
            addresses: create_addresses(store.0.into()),
        });
        environment.topology.nodes.sort_by_key(|node| node.id);
        self.stores = self.stores | store;
        self.start_joined_node(store, joining.zone_index);
        store
    }

    pub(super) fn start_joined_node(&mut self, node: NodeId, zone_index: usize) {
        self.environment.network.set_zone_index(node, zone_index);
        let node = &mut self.nodes[node.0 as usize];
        // Otherwise the repair of the crash starts it.
        if !node.conditions.is_crashed {
            node.schedule_start(&mut self.environment);
        }
    }
}

async fn repeat_request(
    session: &Session<Runtime>,
    request: OperatorRequest,
    timeout: Duration,
) -> Result<OperatorResponse, Error> {
    let mut remaining_duration = timeout;
    loop {
        let request = PlacementRequest::Operate(request.clone());
        let response =
            match session.get_router().call_placement(request, remaining_duration).await? {
                PlacementResponse::Operator(response) => response,
                response => panic!("an operator's request gave {response:?}"),
            };
        remaining_duration = remaining_duration.saturating_sub(POLL_INTERVAL);
        match &response {
            OperatorResponse::Progress(progress)
                if progress.remaining_count > 0 && !remaining_duration.is_zero() =>
            {
                session.sleep(POLL_INTERVAL).await;
            }
            OperatorResponse::Pending if !remaining_duration.is_zero() => {
                session.sleep(POLL_INTERVAL).await;
            }
            _ => return Ok(response),
        }
    }
}
