//! What the routing logic needs from its environment.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use torpor_proto::placement::Topology;
use torpor_proto::request::{Reply, Request};
use torpor_proto::{MonotonicTime, NodeId};

/// Well below the shortest timeout of a try, so that a slow link shows before that expires.
pub const SLOW_TRANSFER_DURATION: Duration = Duration::from_millis(100);

/// Why a call has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallError {
    /// The request certainly never left this process.
    NotSent,
    /// Like `NotSent`, but the node answers: the request has waited for its credit until too little
    /// time was left.
    NoCredit,
    /// The deadline passed or the connection was lost. The request may still take effect.
    NoReply,
}

/// Whether a node owes the answer to a ping or a dial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeState {
    Idle,
    /// Also while the network postpones its ping because of congestion.
    Pending,
    Failed,
}

/// What a connection's credit shows about its node. The default is that of an idle one.
#[derive(Clone, Copy, Debug, Default)]
pub struct CreditState {
    /// The node has recently reported a queue that explains a late answer.
    pub is_busy: bool,
    /// When a request that had waited for credit last left.
    pub release_time: MonotonicTime,
}

/// The network, the clocks and the randomness of one process.
pub trait Network: Send + Sync + 'static {
    /// Whether [`Self::call_until_silent`] observes its `silence_timeout`. If not, the router pings.
    const DETECTS_SILENCE: bool = false;

    /// Sends `request` to `node`, at most once, and waits for its reply.
    ///
    /// The implementation enforces `deadline`. It may be about 25 ms late, so a periodic sweep can
    /// replace a timer for each call. The request can leave before the future is polled, and the
    /// future can be dropped at any time. A wait for credit postpones `deadline`, up to the request's
    /// own timeout.
    fn call(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send;

    /// Is [`Self::call`], and also fails once `node` has been silent for `silence_timeout`, although it
    /// was pinged. The calls that wait for one node thus need no timers of their own.
    fn call_until_silent(
        &self,
        node: NodeId,
        request: Request,
        deadline: MonotonicTime,
        _silence_timeout: Option<Duration>,
    ) -> impl Future<Output = Result<Reply, CallError>> + Send {
        self.call(node, request, deadline)
    }

    /// Sends `request` if that needs no wait, and discards its reply. A destructor can call this. Nothing
    /// may depend on the delivery, so a network whose callers are never canceled sends nothing.
    fn send_request(&self, _node: NodeId, _request: Request, _deadline: MonotonicTime) {}

    fn sleep_until(&self, deadline: MonotonicTime) -> impl Future<Output = ()> + Send;

    fn now(&self) -> MonotonicTime;

    fn get_unix_ms(&self) -> u64;

    /// Estimates the physical part of the newest timestamp, which can be far from the local clock.
    fn get_cluster_ms(&self) -> u64 {
        self.get_unix_ms()
    }

    /// Is false while [`Self::get_cluster_ms`] is only the local wall clock.
    fn has_cluster_time(&self) -> bool {
        true
    }

    /// Returns when a part of a message last moved to or from `node`, as far as that is known.
    fn get_transfer_time(&self, _node: NodeId) -> MonotonicTime {
        MonotonicTime::default()
    }

    /// Returns when bytes last moved to or from `node` in a transfer that had already lasted for
    /// [`SLOW_TRANSFER_DURATION`]. Unlike [`Self::get_transfer_time`], pings do not advance it.
    fn get_slow_transfer_time(&self, _node: NodeId) -> MonotonicTime {
        MonotonicTime::default()
    }

    /// Returns the network's own view of `node`, if it has one. A router then waits for its verdict, since
    /// a busy process can leave a request unsent, or its reply unread, for longer than any timeout.
    fn get_probe_state(&self, _node: NodeId) -> Option<ProbeState> {
        None
    }

    fn get_credit_state(&self, _node: NodeId) -> CreditState {
        CreditState::default()
    }

    /// Returns the neighbors that a store's failure detector does not hear, or `None` for a client and
    /// for a store without replicas, which have no neighbors.
    fn list_silent_neighbors(&self) -> Option<Vec<NodeId>> {
        None
    }

    /// Transaction IDs consist of these values, so no two processes may share a sequence.
    fn get_random(&self) -> u64;

    /// Reports the nodes and their addresses, before any call to a new node.
    fn learn_topology(&self, _topology: &Topology) {}
}

/// Returns the output of `future`, or `None` at `deadline`.
pub async fn run_until<F: Future>(
    network: &impl Network,
    deadline: MonotonicTime,
    future: F,
) -> Option<F::Output> {
    match select(pin!(future), pin!(network.sleep_until(deadline))).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

/// Unwraps the `Response` variant that the request is documented to give.
#[macro_export]
macro_rules! expect_response {
    ($response:expr, $variant:path) => {
        match $response {
            $variant(content) => Ok(content),
            _ => Err(torpor_proto::Error::Unavailable(
                concat!("a node's response is not the expected ", stringify!($variant)).into(),
            )),
        }
    };
}
