//! A TCP connection with or without TLS, and who is at its other end.

use std::error::Error as StdError;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper_util::rt::TokioIo;
use rustls::pki_types::{ServerName, UnixTime};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tonic::transport::Uri;
use tonic::transport::server::Connected;
use tower::util::BoxService;

use crate::credentials::{CertificateSummary, Configuration, summarize_certificate};
use crate::{CountedSocket, Credentials, DestinationRole, Role, SocketLabel, TrafficKind};

/// rustls asks for 4 KiB at a time, which would be one system call each.
const SOCKET_BUFFER_BYTES: usize = 32 << 10;

/// The three listeners of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Both ends must have the node role.
    Peer,
    /// The client must have a certificate.
    Grpc,
    /// The client may have no certificate, as a health probe.
    Http,
}

impl Service {
    /// `dialed_address` is `None` for an accepted socket.
    fn count_writes(self, socket: TcpStream, dialed_address: Option<&str>) -> CountedSocket {
        let is_to_node = dialed_address.is_some() || self == Self::Peer;
        let role = if is_to_node { DestinationRole::Node } else { DestinationRole::Client };
        let (kind, destination) = match self {
            Self::Peer => (TrafficKind::PeerHandshake, ""),
            Self::Grpc => (TrafficKind::Grpc, dialed_address.unwrap_or_default()),
            Self::Http => (TrafficKind::Http, ""),
        };
        CountedSocket::new(socket, kind, role, destination)
    }

    pub(crate) fn get_alpn_protocol(self) -> &'static str {
        match self {
            Self::Peer => "torpor-peer",
            Self::Grpc => "h2",
            Self::Http => "http/1.1",
        }
    }
}

/// The other end of a connection.
#[derive(Clone, Debug, Default)]
pub enum Peer {
    /// The connection has TLS, and the peer has no certificate.
    #[default]
    Anonymous,
    Certified(Arc<CertificateSummary>),
    /// This process runs without TLS, so it trusts everyone who can connect.
    Plaintext,
}

pub enum Connection {
    Plaintext(CountedSocket),
    Tls(Box<TlsConnection>),
}

/// It fails once the peer's certificate or its authority has expired, is revoked or is no longer trusted.
pub struct TlsConnection {
    stream: TlsStream<BufReader<CountedSocket>>,
    certificate: Option<Arc<CertificateSummary>>,
    credentials: Credentials,
    verified_with: Arc<Configuration>,
    /// Of the peer's chain. The handshake does not report it, so the first check finds it.
    expiry: Option<UnixTime>,
    checked_tick_count: u64,
}

impl Connection {
    /// Connects to the `host:port` of a node.
    pub async fn dial(
        address: &str,
        service: Service,
        credentials: Option<&Credentials>,
    ) -> io::Result<Self> {
        let socket = crate::connect_socket(address).await?;
        Self::start_client(socket, address, service, credentials).await
    }

    /// With `credentials`, the other end must have a node certificate for the host of `address`.
    pub async fn start_client(
        socket: TcpStream,
        address: &str,
        service: Service,
        credentials: Option<&Credentials>,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let socket = service.count_writes(socket, Some(address));
        let Some(credentials) = credentials else { return Ok(Self::Plaintext(socket)) };
        let configuration = credentials.get_configuration();
        let mut stream = TlsConnector::from(configuration.build_client_config(service))
            .connect(parse_server_name(address)?, buffer_socket(socket))
            .await?;
        if service == Service::Grpc {
            // A server refuses a certificate after the client's side of the handshake has ended.
            // HTTP/2 would report only a closed connection, so wait for its settings or the alert.
            stream.fill_buf().await?;
        }
        Self::identify_peer(stream.into(), credentials, configuration, true)
    }

    pub async fn start_server(
        socket: TcpStream,
        service: Service,
        credentials: Option<&Credentials>,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let socket = service.count_writes(socket, None);
        let Some(credentials) = credentials else { return Ok(Self::Plaintext(socket)) };
        let configuration = credentials.get_configuration();
        let acceptor = TlsAcceptor::from(configuration.build_server_config(service));
        let stream = acceptor.accept(buffer_socket(socket)).await?;
        Self::identify_peer(stream.into(), credentials, configuration, service == Service::Peer)
    }

    fn identify_peer(
        stream: TlsStream<BufReader<CountedSocket>>,
        credentials: &Credentials,
        verified_with: Arc<Configuration>,
        must_be_node: bool,
    ) -> io::Result<Self> {
        let leaf = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate =
            leaf.map(summarize_certificate).transpose().map_err(create_refusal)?.map(Arc::new);
        let role = certificate.as_ref().map(|certificate| certificate.principal.get_role());
        if must_be_node && role != Some(Role::Node) {
            return Err(create_refusal("the other end's certificate does not have the node role"));
        }
        let (credentials, checked_tick_count) = (credentials.clone(), credentials.get_tick_count());
        let connection = TlsConnection {
            stream,
            certificate,
            credentials,
            verified_with,
            expiry: None,
            checked_tick_count,
        };
        Ok(Self::Tls(Box::new(connection)))
    }

    pub fn get_peer(&self) -> Peer {
        let Self::Tls(connection) = self else { return Peer::Plaintext };
        connection.certificate.clone().map_or(Peer::Anonymous, Peer::Certified)
    }

    pub fn get_label(&self) -> &SocketLabel {
        match self {
            Self::Plaintext(socket) => &socket.label,
            Self::Tls(connection) => &connection.stream.get_ref().0.get_ref().label,
        }
    }

    /// Makes the calling runtime watch the socket, in place of the one that opened it.
    pub fn register_with_current_runtime(&mut self) -> io::Result<()> {
        let socket = &mut self.get_socket_mut().socket;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn get_socket_mut(&mut self) -> &mut CountedSocket {
        match self {
            Self::Plaintext(socket) => socket,
            Self::Tls(connection) => connection.stream.get_mut().0.get_mut(),
        }
    }

    fn get_stream(self: Pin<&mut Self>) -> io::Result<Pin<&mut dyn Stream>> {
        match self.get_mut() {
            Self::Plaintext(socket) => Ok(Pin::new(socket)),
            Self::Tls(connection) => {
                connection.check_certificate()?;
                Ok(Pin::new(&mut connection.stream))
            }
        }
    }
}

impl TlsConnection {
    /// Costs one atomic load, except once in each reload interval.
    fn check_certificate(&mut self) -> io::Result<()> {
        let tick_count = self.credentials.get_tick_count();
        if tick_count == self.checked_tick_count {
            return Ok(());
        }
        let configuration = self.credentials.get_configuration();
        if let Some(chain) = self.stream.get_ref().1.peer_certificates()
            && (!Arc::ptr_eq(&configuration, &self.verified_with)
                || self.expiry.is_none_or(|expiry| UnixTime::now() > expiry))
        {
            self.expiry = Some(configuration.verify_chain(chain).map_err(create_refusal)?);
        }
        (self.verified_with, self.checked_tick_count) = (configuration, tick_count);
        Ok(())
    }
}

pub(crate) fn parse_server_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)
}

fn buffer_socket(socket: CountedSocket) -> BufReader<CountedSocket> {
    BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket)
}

/// It has the kind that `tokio-rustls` gives to its own refusals.
fn create_refusal(reason: impl Into<Box<dyn StdError + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

/// Returns the connector for a `tonic::transport::Endpoint` with the URI `http://host:port`.
pub fn create_grpc_connector(
    credentials: Option<Credentials>,
) -> BoxService<Uri, TokioIo<Connection>, io::Error> {
    create_observed_grpc_connector(credentials, None)
}

/// Also notifies `read_signal` whenever bytes arrive, before they complete a TLS record or an HTTP/2 frame.
pub fn create_observed_grpc_connector(
    credentials: Option<Credentials>,
    read_signal: Option<Arc<Notify>>,
) -> BoxService<Uri, TokioIo<Connection>, io::Error> {
    BoxService::new(tower::service_fn(move |uri: Uri| {
        let (credentials, read_signal) = (credentials.clone(), read_signal.clone());
        async move {
            let address = uri.authority().map_or("", |authority| authority.as_str());
            let mut connection =
                Connection::dial(address, Service::Grpc, credentials.as_ref()).await?;
            connection.get_socket_mut().read_signal = read_signal;
            Ok(TokioIo::new(connection))
        }
    }))
}

/// Puts the [`Peer`] among the extensions of every gRPC request.
impl Connected for Connection {
    type ConnectInfo = Peer;

    fn connect_info(&self) -> Peer {
        self.get_peer()
    }
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
