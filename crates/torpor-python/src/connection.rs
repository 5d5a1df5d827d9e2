//! A Rust client that connects in its first call, and whose calls `close` ends.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;
use torpor_client::{Client, ClientConfig, Error};

use crate::call::{Call, Failure};
use crate::read_gate::ReadGate;
use crate::results::IntoPython;

pub struct Connection {
    config: ClientConfig,
    client: OnceCell<Client>,
    pub runtime: Handle,
    pub closing: CancellationToken,
    pub read_gate: ReadGate,
}

impl Connection {
    pub fn new(config: ClientConfig, runtime: Handle) -> Self {
        Self {
            config,
            client: OnceCell::new(),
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

    pub async fn get_client(&self) -> Result<Client, Error> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let start_time = Instant::now();
        let get_remaining_time = || self.config.timeout.saturating_sub(start_time.elapsed());
        // Concurrent calls take turns, so each connects within its own timeout.
        let client = Box::pin(self.client.get_or_try_init(async || {
            let config = ClientConfig { timeout: get_remaining_time(), ..self.config.clone() };
            Ok::<_, Error>(Client::connect(config).await?.with_timeout(self.config.timeout))
        }));
        Ok(client.await?.with_timeout(get_remaining_time()))
    }
}
