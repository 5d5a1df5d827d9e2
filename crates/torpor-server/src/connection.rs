//! An accepted gRPC or HTTP connection. It counts against a limit, and ends if it stays silent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};
use torpor_tls::{Connection, Peer};

use crate::grpc::ReadPacer;

const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than two intervals of the gRPC server's pings, which every live client answers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(2);

/// Counts its live clones. Each open socket holds one.
#[derive(Clone, Default)]
pub struct ConnectionCounter(Arc<()>);

impl ConnectionCounter {
    pub fn count_connections(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub struct AcceptedConnection {
    connection: Connection,
    /// The connection is above the limit, and stays open only to be told so.
    pub is_refused: bool,
    pub read_pacer: Option<ReadPacer>,
    timer: Pin<Box<Sleep>>,
    /// Bytes have arrived since `timer` was set.
    has_received: bool,
    _counter: ConnectionCounter,
}

impl AcceptedConnection {
    pub fn new(connection: Connection, counter: ConnectionCounter, is_refused: bool) -> Self {
        let timeout = if is_refused { REFUSED_CONNECTION_LIFETIME } else { FIRST_BYTE_TIMEOUT };
        let timer = Box::pin(tokio::time::sleep(timeout));
        Self {
            connection,
            is_refused,
            read_pacer: None,
            timer,
            has_received: false,
            _counter: counter,
        }
    }

    pub fn get_peer(&self) -> Peer {
        self.connection.get_peer()
    }
}

impl AsyncRead for AcceptedConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { connection, read_pacer, .. } = &mut *self;
        let read = match read_pacer {
            Some(pacer) => pacer.poll_read(connection, context, buffer),
            None => Pin::new(connection).poll_read(context, buffer),
        };
        if let Poll::Ready(result) = read {
            self.has_received = true;
            return Poll::Ready(result);
        }
        while self.timer.as_mut().poll(context).is_ready() {
            if self.is_refused || !std::mem::take(&mut self.has_received) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            self.timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
        }
        Poll::Pending
    }
}

impl AsyncWrite for AcceptedConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
