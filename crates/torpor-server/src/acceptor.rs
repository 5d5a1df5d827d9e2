//! Accepts the connections of the gRPC and HTTP listeners, and runs their TLS handshakes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use torpor_tls::{Connection, Credentials, Service, is_tls_error};

use crate::access::Caller;
use crate::metrics::{Metric, Metrics};
use crate::process::Process;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections wait in the kernel's accept queue.
const MAX_PENDING_HANDSHAKES: usize = 4096;

pub struct Acceptor {
    listener: TcpListener,
    service: Service,
    credentials: Option<Credentials>,
    metrics: Arc<Metrics>,
    /// Concurrent, so that a silent client delays no other.
    handshakes: JoinSet<io::Result<Connection>>,
}

impl Acceptor {
    pub fn new(listener: TcpListener, service: Service, process: &Process) -> Self {
        let (credentials, metrics) = (process.credentials.clone(), process.metrics.clone());
        Self { listener, service, credentials, metrics, handshakes: JoinSet::new() }
    }

    pub async fn accept_connection(&mut self) -> Connection {
        loop {
            let has_capacity = self.handshakes.len() < MAX_PENDING_HANDSHAKES;
            tokio::select! {
                // `Listener::accept` backs off after an error such as a lack of file descriptors.
                (socket, _) = Listener::accept(&mut self.listener), if has_capacity => {
                    let (service, credentials) = (self.service, self.credentials.clone());
                    self.handshakes.spawn(async move {
                        let start = Connection::start_server(socket, service, credentials.as_ref());
                        tokio::time::timeout(HANDSHAKE_TIMEOUT, start).await?
                    });
                }
                Some(Ok(result)) = self.handshakes.join_next() => match result {
                    Ok(connection) => return connection,
                    Err(error) => {
                        self.metrics.add(Metric::TlsRefusals, is_tls_error(&error).into());
                        tracing::debug!(service = ?self.service, %error, "a TLS handshake failed");
                    }
                },
            }
        }
    }
}

impl Listener for Acceptor {
    type Io = Connection;
    type Addr = ();

    async fn accept(&mut self) -> (Connection, ()) {
        (self.accept_connection().await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Connected<IncomingStream<'_, Acceptor>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Acceptor>) -> Self {
        Self(stream.io().get_peer())
    }
}
