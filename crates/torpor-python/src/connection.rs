//! A Rust client that connects in its first call, and whose calls `close` ends.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use torpor_client::{Client, ClientConfig, Error};

use crate::call::{Call, Failure};
use crate::process::lock_mutex;
use crate::read_gate::ReadGate;
use crate::results::IntoPython;

type Attempt = Shared<BoxFuture<'static, Result<Client, Error>>>;

pub struct Connection {
    config: ClientConfig,
    client: OnceLock<Client>,
    /// The latest attempt to connect.
    attempt: Mutex<Option<Attempt>>,
    pub runtime: Handle,
    pub closing: CancellationToken,
    pub read_gate: ReadGate,
}

impl Connection {
    pub fn new(config: ClientConfig, runtime: Handle) -> Self {
        Self {
            config,
            client: OnceLock::new(),
            attempt: Mutex::default(),
            runtime,
            closing: CancellationToken::new(),
            read_gate: ReadGate::default(),
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.config.timeout
    }

    /// Returns a call of `operation`, whose client has the timeout that remains after connecting.
    pub fn create_call<T: IntoPython, F: Future<Output = Result<T, Error>> + Send>(
        self: &Arc<Self>,
        operation: impl FnOnce(Client) -> F + Send + 'static,
    ) -> Call {
        let connection = self.clone();
        // The worker allocates the large future of `operation`, so the thread with the GIL copies little.
        self.wrap_future(
            async move { Ok(Box::pin(operation(connection.get_client().await?)).await?) },
        )
    }

    pub fn wrap_future<T: IntoPython>(
        self: &Arc<Self>,
        future: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Call {
        let connection = self.clone();
        Call::new(self.runtime.clone(), async move {
            connection.closing.run_until_cancelled(future).await.ok_or(Failure::Closed)?
        })
    }

    /// Returns the configuration with the cluster and the nodes that the client knows by now.
    pub fn get_learned_config(&self) -> ClientConfig {
        let mut config = self.config.clone();
        if let Some(topology) = self.client.get().map(Client::get_topology) {
            config.cluster_id = Some(topology.cluster);
            let addresses = topology.nodes.iter().map(|node| &node.addresses.client);
            config
                .endpoints
                .extend(addresses.filter(|it| !self.config.endpoints.contains(it)).cloned());
        }
        config
    }

    pub async fn get_client(&self) -> Result<Client, Error> {
        match self.client.get() {
            Some(client) => Ok(client.clone()),
            None => Box::pin(self.connect_client()).await,
        }
    }

    /// Concurrent calls share one attempt, which has the whole timeout however little a call has left.
    async fn connect_client(&self) -> Result<Client, Error> {
        let start_time = Instant::now();
        let get_remaining_time = || self.config.timeout.saturating_sub(start_time.elapsed());
        // This attempt has begun by now, so it ends within the call's timeout.
        let mut result = self.join_attempt().await;
        loop {
            result = match result {
                Ok(client) => {
                    return Ok(self
                        .client
                        .get_or_init(|| client)
                        .with_timeout(get_remaining_time()));
                }
                Err(error @ Error::InvalidArgument(_)) => return Err(error),
                Err(error) if get_remaining_time().is_zero() => return Err(error),
                Err(error) => {
                    timeout(get_remaining_time(), self.join_attempt()).await.map_err(|_| error)?
                }
            };
        }
    }

    fn join_attempt(&self) -> Attempt {
        let mut attempt = lock_mutex(&self.attempt);
        attempt.take_if(|it| matches!(it.peek(), Some(Err(_))));
        attempt.get_or_insert_with(|| Client::connect(self.config.clone()).boxed().shared()).clone()
    }
}
