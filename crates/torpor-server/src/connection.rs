//! An accepted gRPC or HTTP connection. It counts against a limit, and ends if it stays silent.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};
use torpor_tls::{Connection, SocketLabel};

use crate::access::Caller;
use crate::event_loop::WriteGate;
use crate::grpc::ReadPacer;

const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than two intervals of the gRPC server's pings, which every live client answers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(150);
const REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_secs(2);
/// Copying a larger write would cost more than its own packet.
const MAX_MERGED_WRITE_BYTES: usize = 4 << 10;
const MAX_UNSENT_BYTES: usize = 32 << 10;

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
    address: IpAddr,
    /// The connection is above the limit, and stays open only to be told so.
    pub is_refused: bool,
    pub read_pacer: Option<ReadPacer>,
    /// h2 writes and flushes every response of 256 bytes or more by itself. So the small writes of a gRPC
    /// connection wait here until `write_gate` opens. Each poll of its task begins with a read, which sends them.
    unsent: BytesMut,
    write_gate: Arc<WriteGate>,
    /// The gate has opened, and the socket has not taken all of `unsent`.
    is_sending: bool,
    /// TLS may still hold bytes that have left `unsent`.
    needs_flush: bool,
    timer: Pin<Box<Sleep>>,
    /// Bytes have arrived since `timer` was set, or the peer has made room for a blocked write.
    has_received: bool,
    is_write_blocked: bool,
    _counter: ConnectionCounter,
}

impl AcceptedConnection {
    pub fn new(
        connection: Connection,
        address: IpAddr,
        counter: ConnectionCounter,
        is_refused: bool,
    ) -> Self {
        let timeout = if is_refused { REFUSED_CONNECTION_LIFETIME } else { FIRST_BYTE_TIMEOUT };
        let timer = Box::pin(tokio::time::sleep(timeout));
        Self {
            connection,
            address,
            is_refused,
            read_pacer: None,
            unsent: BytesMut::new(),
            write_gate: Arc::default(),
            is_sending: false,
            needs_flush: false,
            timer,
            has_received: false,
            is_write_blocked: false,
            _counter: counter,
        }
    }

    pub fn get_label(&self) -> SocketLabel {
        self.connection.get_label().clone()
    }

    pub fn get_caller(&self) -> Caller {
        Caller { peer: self.connection.get_peer(), address: self.address }
    }

    fn poll_timeout<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        while self.timer.as_mut().poll(context).is_ready() {
            if self.is_refused || !std::mem::take(&mut self.has_received) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            self.timer.as_mut().reset(Instant::now() + IDLE_TIMEOUT);
        }
        Poll::Pending
    }

    fn poll_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_sending = true;
        while !self.unsent.is_empty() {
            let write = Pin::new(&mut self.connection).poll_write(context, &self.unsent);
            match ready!(self.observe_write(context, write))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.unsent.advance(byte_count),
            }
            self.needs_flush = true;
        }
        if self.needs_flush {
            let flush = Pin::new(&mut self.connection).poll_flush(context);
            ready!(self.observe_write(context, flush))?;
            (self.unsent, self.needs_flush) = (BytesMut::new(), false);
        }
        self.is_sending = false;
        Poll::Ready(Ok(()))
    }

    /// An HTTP/2 server reads nothing while a write is blocked, so that write must time out itself.
    fn observe_write<T>(
        &mut self,
        context: &mut Context<'_>,
        write: Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let was_blocked = std::mem::replace(&mut self.is_write_blocked, write.is_pending());
        if write.is_pending() {
            return self.poll_timeout(context);
        }
        self.has_received |= was_blocked;
        write
    }
}

impl AsyncRead for AcceptedConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_sending
            || !self.unsent.is_empty() && self.write_gate.poll_open(context).is_ready()
        {
            let _ = self.poll_unsent(context)?;
        }
        let Self { connection, read_pacer, .. } = &mut *self;
        let read = match read_pacer {
            Some(pacer) => pacer.poll_read(connection, context, buffer),
            None => Pin::new(connection).poll_read(context, buffer),
        };
        if let Poll::Ready(result) = read {
            self.has_received = true;
            return Poll::Ready(result);
        }
        self.poll_timeout(context)
    }
}

impl AsyncWrite for AcceptedConnection {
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
        let byte_count = slices.iter().map(|slice| slice.len()).sum();
        let is_merged = self.read_pacer.is_some() && byte_count <= MAX_MERGED_WRITE_BYTES;
        if !is_merged || self.unsent.len() + byte_count > MAX_UNSENT_BYTES {
            ready!(self.poll_unsent(context))?;
        }
        if is_merged {
            if self.unsent.is_empty() {
                self.unsent.reserve(MAX_MERGED_WRITE_BYTES);
                context.waker().wake_by_ref();
            }
            slices.iter().for_each(|slice| self.unsent.extend_from_slice(slice));
            return Poll::Ready(Ok(byte_count));
        }
        let write = Pin::new(&mut self.connection).poll_write_vectored(context, slices);
        self.observe_write(context, write)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.unsent.is_empty() {
            return Poll::Ready(Ok(()));
        }
        let write = Pin::new(&mut self.connection).poll_flush(context);
        self.observe_write(context, write)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn blocked_write_ends_at_the_idle_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _frozen_client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, address) = listener.accept().await.unwrap();
        let socket =
            Connection::start_server(socket, torpor_tls::Service::Grpc, None).await.unwrap();
        let mut connection =
            AcceptedConnection::new(socket, address.ip(), ConnectionCounter::default(), false);
        connection.timer.as_mut().reset(Instant::now());
        connection.timer.as_mut().await;
        let response = vec![0; 64 << 20];
        let write = tokio::time::timeout(Duration::from_secs(60), connection.write_all(&response));
        assert_eq!(write.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
