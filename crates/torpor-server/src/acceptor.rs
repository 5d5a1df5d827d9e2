//! Accepts the connections of the gRPC and HTTP listeners up to a limit, and runs their handshakes.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use torpor_tls::{Connection, Service, is_tls_error};

use crate::access::Caller;
use crate::connection::{AcceptedConnection, ConnectionCounter};
use crate::metrics::Metric;
use crate::process::Process;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections wait in the kernel's accept queue.
const MAX_PENDING_HANDSHAKES: usize = 4096;
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Acceptor {
    listener: TcpListener,
    service: Service,
    process: Arc<Process>,
    /// The HTTP connections, or the gRPC connections that are being refused.
    auxiliary_connections: ConnectionCounter,
    refusal_logged_at: Option<Instant>,
    /// Concurrent, so that a silent client delays no other.
    handshakes: JoinSet<io::Result<AcceptedConnection>>,
}

impl Acceptor {
    pub fn new(listener: TcpListener, service: Service, process: &Arc<Process>) -> Self {
        Self {
            listener,
            service,
            process: process.clone(),
            auxiliary_connections: ConnectionCounter::default(),
            refusal_logged_at: None,
            handshakes: JoinSet::new(),
        }
    }

    /// Closes `socket` at once if no descriptor is left for it.
    fn start_handshake(&mut self, socket: TcpStream, address: IpAddr) {
        let (service, clients) = (self.service, &self.process.client_connections);
        let is_grpc = service == Service::Grpc;
        let is_refused = is_grpc && clients.count_connections() >= self.process.get_client_limit();
        let counter = if is_grpc && !is_refused {
            Some(clients.clone())
        } else {
            let limit = self.process.descriptors.get_auxiliary_limit();
            let counter = &self.auxiliary_connections;
            (counter.count_connections() < limit).then(|| counter.clone())
        };
        if is_refused || counter.is_none() {
            self.report_refusal();
        }
        let Some(counter) = counter else { return };
        #[cfg(target_os = "linux")]
        if is_grpc {
            // A client's keepalive fails if the answer to its PING waits behind a full send buffer.
            const MAX_UNSENT_BYTES: u32 = 32 << 10;
            _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        }
        let credentials = self.process.credentials.clone();
        self.handshakes.spawn(async move {
            let start = Connection::start_server(socket, service, credentials.as_ref());
            let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, start).await?;
            let connection = result.inspect_err(|error| {
                if is_tls_error(error) {
                    let action = format!("connect to the {service:?} listener");
                    Caller { address, ..Caller::default() }.deny_action(action, error.to_string());
                }
            })?;
            Ok(AcceptedConnection::new(connection, address, counter, is_refused))
        });
    }

    fn report_refusal(&mut self) {
        self.process.metrics.add(Metric::ConnectionsRefused, 1);
        if self.refusal_logged_at.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            self.refusal_logged_at = Some(Instant::now());
            let service = self.service;
            tracing::warn!(?service, "connections are refused; raise the limit on open files");
        }
    }

    pub async fn accept_connection(&mut self) -> AcceptedConnection {
        loop {
            let has_capacity = self.handshakes.len() < MAX_PENDING_HANDSHAKES;
            tokio::select! {
                // `Listener::accept` backs off after an error such as a lack of file descriptors.
                (socket, address) = Listener::accept(&mut self.listener), if has_capacity => {
                    self.start_handshake(socket, address.ip());
                }
                Some(Ok(result)) = self.handshakes.join_next() => match result {
                    Ok(connection) => return connection,
                    Err(error) => {
                        self.process.metrics.add(Metric::TlsRefusals, is_tls_error(&error).into());
                        tracing::debug!(service = ?self.service, %error, "a TLS handshake failed");
                    }
                },
            }
        }
    }
}

impl Listener for Acceptor {
    type Io = AcceptedConnection;
    type Addr = ();

    async fn accept(&mut self) -> (AcceptedConnection, ()) {
        (self.accept_connection().await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Connected<IncomingStream<'_, Acceptor>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Acceptor>) -> Self {
        stream.io().get_caller()
    }
}
