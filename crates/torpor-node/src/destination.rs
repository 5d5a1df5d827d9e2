//! Selects the part of a store that handles a received message or request.

use std::ops::Range;

use torpor_proto::NodeId;
use torpor_proto::batch::MessageBatch;
use torpor_proto::message::NodeMessage;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::request::{RegionRequest, Request};
use torpor_proto::routed::RoutedPayload;
use torpor_store::{ControlInput, StoreConfig, WorkerInput};

pub enum Destination {
    Worker {
        worker_index: usize,
        input: WorkerInput,
    },
    /// Each of these workers gets a [`WorkerInput::Batch`]. There are several only if the sender has another
    /// worker count.
    Workers {
        worker_indexes: Range<usize>,
        batch: MessageBatch,
    },
    Control(ControlInput),
    /// A request or a reply, or a message for the witness or a placement member.
    Driver(NodeMessage),
}

#[inline]
pub fn route_message(config: &StoreConfig, from: NodeId, message: NodeMessage) -> Destination {
    Destination::Control(match message {
        NodeMessage::Region(message) => {
            let worker_index = config.get_worker_index(message.region);
            return Destination::Worker {
                worker_index,
                input: WorkerInput::Message { from, message },
            };
        }
        NodeMessage::Batch(batch) => {
            let worker_indexes = batch.interval.list_overlapping_workers(config.worker_count);
            return Destination::Workers { worker_indexes, batch };
        }
        NodeMessage::Elections(list) => ControlInput::Elections { from, list },
        NodeMessage::Routed(routed) => match (routed.origin, routed.payload) {
            (Some(origin), RoutedPayload::ToPlacement(message)) => {
                ControlInput::RelayToPlacement { origin, message }
            }
            (Some(origin), RoutedPayload::FromPlacement(message)) => {
                ControlInput::FromPlacement { from: origin.node, relay: Some(from), message }
            }
            (_, payload) => return Destination::Driver(payload.into()),
        },
        NodeMessage::Check(message) => ControlInput::Check { from, message },
        #[cfg(feature = "test-next-version")]
        NodeMessage::NextVersionCheck(message) => ControlInput::Check { from, message },
        NodeMessage::FromPlacement(message) => {
            ControlInput::FromPlacement { from, relay: None, message }
        }
        message => return Destination::Driver(message),
    })
}

pub enum RequestDestination {
    /// The worker replies without a task of the gateway.
    Worker {
        worker_index: usize,
        request: RegionRequest,
    },
    Gateway(Request),
    /// The driver replies with `Response::Done`, so that no queue delays or refuses a ping.
    Ping,
    /// The driver replies with the topology that it knows. A client can then connect, and inspect
    /// the stores, while the placement service is down.
    CachedTopology,
}

/// `lacks_timestamps` is called only for a client's request for the topology.
#[inline]
pub fn route_request(
    config: &StoreConfig,
    request: Request,
    is_from_client: bool,
    lacks_timestamps: impl FnOnce() -> bool,
) -> RequestDestination {
    match request {
        // The gateway refuses a client's internal operations.
        Request::Region(request) if !(is_from_client && request.operation.is_internal()) => {
            RequestDestination::Worker {
                worker_index: config.get_worker_index(request.region),
                request,
            }
        }
        Request::Ping => RequestDestination::Ping,
        Request::Placement(request)
            if is_from_client
                && *request == PlacementRequest::GetTopology
                && lacks_timestamps() =>
        {
            RequestDestination::CachedTopology
        }
        request => RequestDestination::Gateway(request),
    }
}
