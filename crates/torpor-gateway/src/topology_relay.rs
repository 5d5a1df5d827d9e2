//! Lets the clients that connect at the same time share one request for the topology.

use std::time::Duration;

use futures::lock::Mutex;
use torpor_proto::MonotonicTime;
use torpor_proto::placement::PlacementRequest;
use torpor_proto::request::{Reply, Response};
use torpor_routing::{Network, Router};

use super::FORWARD_TIMEOUT;

/// How long a request collects further callers, if they already overlap.
const BATCH_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct TopologyRelay {
    /// The last reply, and the time before which its callers must have arrived.
    last_reply: Mutex<Option<(Reply, MonotonicTime)>>,
}

impl TopologyRelay {
    /// A topology in the reply was requested after this call began, so sharing makes it no staler.
    pub async fn fetch_topology(&self, router: &Router<impl Network>) -> Reply {
        let network = router.get_network();
        let (arrival_time, is_busy) = (network.now(), self.last_reply.try_lock().is_none());
        let mut last_reply = self.last_reply.lock().await;
        if let Some((reply, _)) = last_reply.as_ref().filter(|(_, time)| arrival_time < *time) {
            return reply.clone();
        }
        if is_busy {
            network.sleep_until(network.now() + BATCH_DELAY).await;
        }
        let send_time = network.now();
        let result = router.call_placement(PlacementRequest::GetTopology, FORWARD_TIMEOUT).await;
        let reply = result.map(|response| Response::Placement(response.into()));
        // Every waiter shares an error, instead of waiting for another timeout.
        *last_reply = Some((reply.clone(), if reply.is_ok() { send_time } else { network.now() }));
        reply
    }
}
