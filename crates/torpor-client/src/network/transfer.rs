//! Tells a large message on a slow link from a silent node.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use torpor_proto::MonotonicTime;
use torpor_tls::{Connection, Service};

use super::clock::Clock;
use super::dial::Target;

/// The progress of the bytes in the kernel's buffer is not observed, so they must leave quickly.
const MAX_UNSENT_BYTES: u32 = 64 << 10;

/// When bytes last moved on a connection.
#[derive(Clone, Default)]
pub struct TransferTime(Arc<AtomicU64>);

impl TransferTime {
    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.0.load(Relaxed))
    }
}

pub struct ObservedConnection {
    connection: Connection,
    clock: Arc<Clock>,
    transfer_time: TransferTime,
    is_write_blocked: bool,
}

impl ObservedConnection {
    pub async fn dial(target: Target, transfer_time: TransferTime) -> io::Result<Self> {
        let Target { address, credentials, clock, .. } = target;
        let socket = torpor_tls::connect_socket(&address).await?;
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let connection =
            Connection::start_client(socket, &address, Service::Grpc, credentials.as_ref()).await?;
        Ok(Self { connection, clock, transfer_time, is_write_blocked: false })
    }

    fn record_transfer(&self) {
        self.transfer_time.0.store(self.clock.get_time().0, Relaxed);
    }

    /// A buffer with room accepts bytes for a dead node too. Only one that regains room shows progress.
    fn observe_write<T>(&mut self, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if std::mem::replace(&mut self.is_write_blocked, poll.is_pending()) && poll.is_ready() {
            self.record_transfer();
        }
        poll
    }
}

impl AsyncRead for ObservedConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.connection).poll_read(context, buffer))?;
        self.record_transfer();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ObservedConnection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.connection).poll_write_vectored(context, slices);
        self.observe_write(poll)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.connection).poll_flush(context);
        self.observe_write(poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
