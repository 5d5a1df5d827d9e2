//! Tells a large message on a slow link from a silent node.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use torpor_proto::MonotonicTime;
use torpor_routing::SLOW_TRANSFER_DURATION;
use torpor_tls::{Connection, DestinationRole, Service, TrafficKind};

use super::clock::Clock;
use super::dial::Target;

/// The progress of the bytes in the kernel's buffer is not observed, so they must leave quickly.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// So few bytes can be HTTP/2 control frames, which begin no message.
const MAX_CONTROL_FRAME_BYTES: usize = 512;
/// A send buffer that blocks again within this time holds the same backlog.
const MAX_BACKLOG_GAP: Duration = Duration::from_millis(10);

/// How bytes move on a connection.
#[derive(Default)]
pub struct TransferProgress {
    transfer_time: AtomicU64,
    /// When the first bytes since the latest complete message arrived, or 0.
    receive_start_time: AtomicU64,
}

impl TransferProgress {
    /// Returns when bytes last moved.
    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.transfer_time.load(Relaxed))
    }

    pub fn record_complete_message(&self) {
        self.receive_start_time.store(0, Relaxed);
    }
}

pub struct ObservedConnection {
    connection: Connection,
    clock: Arc<Clock>,
    progress: Arc<TransferProgress>,
    slow_transfer_time: Arc<AtomicU64>,
    /// The bytes read since `receive_start_time`.
    received_bytes: usize,
    backlog_start_time: MonotonicTime,
    /// When the send buffer last regained room.
    unblock_time: MonotonicTime,
    is_write_blocked: bool,
}

impl ObservedConnection {
    pub async fn dial(target: Target, progress: Arc<TransferProgress>) -> io::Result<Self> {
        let Target { address, credentials, clock, slow_transfer_time, accept_time, .. } = target;
        let socket = torpor_tls::connect_socket(&address).await?;
        *accept_time.lock() = Some(Instant::now());
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let connection =
            Connection::start_client(socket, &address, Service::Grpc, credentials.as_ref()).await?;
        if target.is_feed {
            connection.get_label().set_traffic(TrafficKind::Feed, DestinationRole::Node, &address);
        }
        Ok(Self {
            connection,
            clock,
            progress,
            slow_transfer_time,
            received_bytes: 0,
            backlog_start_time: MonotonicTime::default(),
            unblock_time: MonotonicTime::default(),
            is_write_blocked: false,
        })
    }

    /// Records that bytes have moved at `now`, in a transfer that began at `start_time`.
    fn record_transfer(&self, start_time: MonotonicTime, now: MonotonicTime) {
        self.progress.transfer_time.store(now.0, Relaxed);
        if now - start_time >= SLOW_TRANSFER_DURATION {
            self.slow_transfer_time.store(now.0, Relaxed);
        }
    }

    fn observe_read(&mut self, byte_count: usize) {
        let (now, start_time) = (self.clock.get_time(), &self.progress.receive_start_time);
        if start_time.load(Relaxed) == 0 {
            self.received_bytes = 0;
        }
        if self.received_bytes <= MAX_CONTROL_FRAME_BYTES {
            start_time.store(now.0, Relaxed);
        }
        self.received_bytes += byte_count;
        let start_time = Some(start_time.load(Relaxed)).filter(|time| *time != 0);
        self.record_transfer(start_time.map_or(now, MonotonicTime), now);
    }

    /// A buffer with room accepts bytes for a dead node too. Only one that regains room shows progress.
    fn observe_write<T>(&mut self, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if std::mem::replace(&mut self.is_write_blocked, poll.is_pending()) != poll.is_pending() {
            let now = self.clock.get_time();
            if poll.is_ready() {
                self.unblock_time = now;
                self.record_transfer(self.backlog_start_time, now);
            } else if now - self.unblock_time > MAX_BACKLOG_GAP {
                self.backlog_start_time = now;
            }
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
        let old_length = buffer.filled().len();
        ready!(Pin::new(&mut self.connection).poll_read(context, buffer))?;
        self.observe_read(buffer.filled().len() - old_length);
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
