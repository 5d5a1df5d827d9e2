//! The byte stream under a connection. Only this module knows whether it has TLS.

use std::io;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use torpor_tls::{Connection, Credentials, Service, SocketLabel};

const READ_BUFFER_BYTES: usize = 16 << 10;
/// A buffer that has grown past this size is released when it empties.
pub const MAX_RETAINED_BUFFER_BYTES: usize = 256 << 10;

pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

pub struct ReadHalf {
    source: Box<dyn AsyncRead + Send + Unpin>,
    /// The bytes that have been received and not yet consumed.
    pub buffer: BytesMut,
}

impl ReadHalf {
    /// Appends at least one byte to `buffer`. The end of the stream is an error.
    pub async fn fill_buffer(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() && self.buffer.try_reclaim(MAX_RETAINED_BUFFER_BYTES + 1) {
            self.buffer = BytesMut::with_capacity(MAX_RETAINED_BUFFER_BYTES);
        }
        self.buffer.reserve(READ_BUFFER_BYTES);
        match self.source.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

pub struct ByteStream {
    pub reader: ReadHalf,
    pub writer: WriteHalf,
    pub label: SocketLabel,
}

impl ByteStream {
    pub async fn connect(address: &str, credentials: Option<&Credentials>) -> io::Result<Self> {
        let socket = torpor_tls::connect_socket(address).await?;
        // A frozen process completes TCP handshakes but never closes them. Closing with a reset
        // frees the local port of each abandoned attempt at once.
        socket.set_zero_linger()?;
        Connection::start_client(socket, address, Service::Peer, credentials)
            .await
            .map(Self::split_connection)
    }

    pub async fn accept(socket: TcpStream, credentials: Option<&Credentials>) -> io::Result<Self> {
        Connection::start_server(socket, Service::Peer, credentials)
            .await
            .map(Self::split_connection)
    }

    fn split_connection(connection: Connection) -> Self {
        let label = connection.get_label().clone();
        match connection {
            Connection::Plaintext(socket) => Self::from_halves(socket.split_socket(), label),
            // The halves share the TLS state behind a mutex, which is held only within one poll. A
            // write never waits for a read, so any thread can still write without a runtime.
            connection => Self::from_halves(tokio::io::split(connection), label),
        }
    }

    fn from_halves(
        (source, writer): (
            impl AsyncRead + Send + Unpin + 'static,
            impl AsyncWrite + Send + Unpin + 'static,
        ),
        label: SocketLabel,
    ) -> Self {
        let reader = ReadHalf { source: Box::new(source), buffer: BytesMut::new() };
        Self { reader, writer: Box::new(writer), label }
    }
}
