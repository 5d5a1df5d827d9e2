//! A client that records what it sends and receives.

mod consumer;
mod reads;
mod txns;

use std::rc::Rc;
use std::time::Duration;

use torpor_proto::NodeId;
use torpor_routing::{Network, Router};

use crate::history::Recorder;
pub use consumer::{ConsumerOptions, FeedProgress};
use torpor_admin::AdminClient;
use torpor_feed::FeedClient;
pub use txns::TxnDraft;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// Wraps a [`Router`], and adds every operation to the history that the checkers judge.
pub struct Session<N> {
    node: NodeId,
    router: Router<N>,
    recorder: Rc<Recorder>,
    timeout: Duration,
}

impl<N: Network> Session<N> {
    pub(crate) fn new(node: NodeId, router: Router<N>, recorder: Rc<Recorder>) -> Self {
        Self { node, router, recorder, timeout: DEFAULT_TIMEOUT }
    }

    /// Sets the timeout of each call, retries included.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the router, for calls that the history need not hold.
    pub fn get_router(&self) -> &Router<N> {
        &self.router
    }

    pub fn get_feed_client(&self) -> FeedClient<'_, N> {
        FeedClient::new(&self.router)
    }

    pub fn get_admin_client(&self) -> AdminClient<'_, N> {
        AdminClient::new(&self.router)
    }

    pub async fn sleep(&self, duration: Duration) {
        let network = self.router.get_network();
        network.sleep_until(network.now() + duration).await;
    }
}
