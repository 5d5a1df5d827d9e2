//! The byte stream under a connection. Only this module knows whether it has TLS.

use std::io;

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use torpor_tls::{Connection, Credentials, Service};

pub const READ_BUFFER_BYTES: usize = 16 << 10;
/// A buffer that has grown past this size is released when it empties.
pub const MAX_RETAINED_BUFFER_BYTES: usize = 256 << 10;

pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

pub struct ReadHalf<S = Box<dyn AsyncRead + Send + Unpin>> {
    pub source: S,
    /// The bytes that have been received and not yet consumed.
    pub buffer: BytesMut,
}

impl<S: AsyncRead + Unpin> ReadHalf<S> {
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

/// A connection during its handshake.
pub type ByteStream = ReadHalf<Connection>;

impl ByteStream {
    pub async fn connect(address: &str, credentials: Option<&Credentials>) -> io::Result<Self> {
        let socket = torpor_tls::connect_socket(address).await?;
        // A frozen process completes TCP handshakes but never closes them. Closing with a reset
        // frees the local port of each abandoned attempt at once.
        socket.set_zero_linger()?;
        Connection::start_client(socket, address, Service::Peer, credentials)
            .await
            .map(Self::from_connection)
    }

    pub async fn accept(socket: TcpStream, credentials: Option<&Credentials>) -> io::Result<Self> {
        Connection::start_server(socket, Service::Peer, credentials)
            .await
            .map(Self::from_connection)
    }

    fn from_connection(source: Connection) -> Self {
        Self { source, buffer: BytesMut::new() }
    }

    pub fn split_connection(self) -> (ReadHalf, WriteHalf) {
        let Self { source, buffer } = self;
        match source {
            Connection::Plaintext(socket) => box_halves(socket.split_socket(), buffer),
            // The halves share the TLS state behind a mutex, which is held only within one poll. A
            // write never waits for a read, so any thread can still write without a runtime.
            connection => box_halves(tokio::io::split(connection), buffer),
        }
    }
}

fn box_halves(
    (source, writer): (
        impl AsyncRead + Send + Unpin + 'static,
        impl AsyncWrite + Send + Unpin + 'static,
    ),
    buffer: BytesMut,
) -> (ReadHalf, WriteHalf) {
    (ReadHalf { source: Box::new(source), buffer }, Box::new(writer))
}
