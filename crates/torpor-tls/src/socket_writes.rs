//! Counts the writes to every socket of this process, by kind of traffic and destination.
//!
//! It counts below TLS, so a write is one successful system call. Each sends at least one packet,
//! unless the kernel already holds data back. TCP's own packets are not counted.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

/// For each kind and role. It covers a store's neighbors, and every store of a small cluster.
const MAX_NAMED_DESTINATIONS: usize = 32;
const OTHER_DESTINATIONS: &str = "other";
/// Linux's shortest delay of an acknowledgement.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);

static REMOTE_WRITE_COUNT: AtomicU64 = AtomicU64::new(0);
static REGISTRY: Mutex<Registry> = Mutex::new(Registry(BTreeMap::new()));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum TrafficKind {
    PeerHandshake,
    PeerInteractive,
    PeerBulk,
    PeerControl,
    Grpc,
    /// A gRPC connection whose latest call is a feed.
    Feed,
    Http,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum DestinationRole {
    Store,
    Placement,
    /// A store or a placement member.
    Node,
    Client,
}

/// Totals since the start of the process.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SocketWrites {
    pub kind: TrafficKind,
    pub role: DestinationRole,
    /// A node ID or an address. It is `other` after the first 32 of a kind and role, and empty where
    /// destinations are not distinguished, as among clients.
    pub destination: String,
    pub write_count: u64,
    pub byte_count: u64,
    /// The part of `byte_count` that a node wrote to nodes of other zones.
    pub cross_zone_byte_count: u64,
}

/// Returns the socket writes of all of Torpor's connections in this process.
pub fn list_socket_writes() -> Vec<SocketWrites> {
    REGISTRY.lock().list_writes()
}

/// Returns how many of those writes were for another machine.
pub fn count_remote_writes() -> u64 {
    REMOTE_WRITE_COUNT.load(Relaxed)
}

#[derive(Default)]
struct Counter {
    write_count: AtomicU64,
    byte_count: AtomicU64,
    cross_zone_byte_count: AtomicU64,
}

struct Registry(BTreeMap<(TrafficKind, DestinationRole), BTreeMap<String, Arc<Counter>>>);

impl Registry {
    fn get_counter(
        &mut self,
        kind: TrafficKind,
        role: DestinationRole,
        destination: &str,
    ) -> Arc<Counter> {
        let counters = self.0.entry((kind, role)).or_default();
        let is_named =
            counters.len() < MAX_NAMED_DESTINATIONS || counters.contains_key(destination);
        let destination = if is_named { destination } else { OTHER_DESTINATIONS };
        counters.entry(destination.into()).or_default().clone()
    }

    fn list_writes(&self) -> Vec<SocketWrites> {
        let writes = self.0.iter().flat_map(|(&(kind, role), counters)| {
            counters.iter().map(move |(destination, counter)| SocketWrites {
                kind,
                role,
                destination: destination.clone(),
                write_count: counter.write_count.load(Relaxed),
                byte_count: counter.byte_count.load(Relaxed),
                cross_zone_byte_count: counter.cross_zone_byte_count.load(Relaxed),
            })
        });
        writes.collect()
    }
}

/// Selects the counter of one socket, whose purpose is known only after a handshake or a request.
#[derive(Clone)]
pub struct SocketLabel {
    counter: Arc<Mutex<Arc<Counter>>>,
    is_remote: bool,
    is_cross_zone: Arc<AtomicBool>,
}

impl SocketLabel {
    pub fn set_traffic(&self, kind: TrafficKind, role: DestinationRole, destination: &str) {
        let counter = REGISTRY.lock().get_counter(kind, role, destination);
        *self.counter.lock() = counter;
    }

    pub fn set_cross_zone(&self, is_cross_zone: bool) {
        self.is_cross_zone.store(is_cross_zone, Relaxed);
    }

    fn record_write(&self, write: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(byte_count)) = write {
            if self.is_remote {
                REMOTE_WRITE_COUNT.fetch_add(1, Relaxed);
            }
            let counter = self.counter.lock();
            counter.write_count.fetch_add(1, Relaxed);
            counter.byte_count.fetch_add(byte_count as u64, Relaxed);
            if self.is_cross_zone.load(Relaxed) {
                counter.cross_zone_byte_count.fetch_add(byte_count as u64, Relaxed);
            }
        }
        write
    }
}

pub struct CountedSocket<S = TcpStream> {
    pub(crate) socket: S,
    pub(crate) label: SocketLabel,
    write_time: Instant,
    /// Notified after each read.
    pub(crate) read_signal: Option<Arc<Notify>>,
}

impl CountedSocket {
    pub(crate) fn new(
        socket: TcpStream,
        kind: TrafficKind,
        role: DestinationRole,
        destination: &str,
    ) -> Self {
        let counter = REGISTRY.lock().get_counter(kind, role, destination);
        let addresses = socket.local_addr().ok().zip(socket.peer_addr().ok());
        let is_remote = addresses.is_some_and(|(local, peer)| {
            local.ip() != peer.ip() && !peer.ip().to_canonical().is_loopback()
        });
        let counter = Arc::new(Mutex::new(counter));
        let label = SocketLabel { counter, is_remote, is_cross_zone: Arc::default() };
        Self { socket, label, write_time: Instant::now(), read_signal: None }
    }

    pub fn split_socket(self) -> (OwnedReadHalf, CountedSocket<OwnedWriteHalf>) {
        let (reader, socket) = self.socket.into_split();
        (
            reader,
            CountedSocket {
                socket,
                label: self.label,
                write_time: self.write_time,
                read_signal: None,
            },
        )
    }
}

impl<S: AsRef<TcpStream>> CountedSocket<S> {
    fn finish_write(&mut self, write: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        let previous_time = std::mem::replace(&mut self.write_time, Instant::now());
        if self.write_time - previous_time >= ACKNOWLEDGEMENT_DELAY {
            // After a pause, Linux acknowledges the next packet at once, although a write could carry that.
            #[cfg(target_os = "linux")]
            let _ = self.socket.as_ref().set_quickack(false);
        }
        self.label.record_write(write)
    }
}

impl AsyncRead for CountedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        if let Some(signal) = self.read_signal.as_ref().filter(|_| read.is_ready()) {
            signal.notify_one();
        }
        read
    }
}

impl<S: AsyncWrite + AsRef<TcpStream> + Unpin> AsyncWrite for CountedSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let write = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.finish_write(write)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let write = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.finish_write(write)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::DestinationRole::{Node, Placement, Store};
    use super::TrafficKind::{Feed, Grpc, PeerBulk};
    use super::*;
    use crate::{Connection, Service};

    #[test]
    fn destinations_past_the_limit_share_a_counter() {
        let mut registry = Registry(BTreeMap::new());
        let stores = (0..100).chain([0]).map(|id| (Store, id));
        for (role, id) in stores.chain([(Placement, 100)]) {
            registry.get_counter(PeerBulk, role, &id.to_string()).write_count.fetch_add(1, Relaxed);
        }
        let counts = BTreeMap::from_iter(
            registry.list_writes().into_iter().map(|it| (it.destination, it.write_count)),
        );
        assert_eq!(counts.len(), MAX_NAMED_DESTINATIONS + 2);
        assert_eq!([counts["0"], counts["other"], counts["100"]], [2, 68, 1]);
    }

    #[tokio::test]
    async fn writes_count_under_the_current_label() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mut connection = Connection::dial(&address, Service::Grpc, None).await.unwrap();
        connection.write_all(b"abc").await.unwrap();
        assert_eq!(connection.write_vectored(&[IoSlice::new(b"de"); 2]).await.unwrap(), 4);
        connection.get_label().set_traffic(Feed, Node, &address);
        connection.write_all(b"f").await.unwrap();
        let writes = list_socket_writes().into_iter().filter(|it| it.destination == address);
        let counts = Vec::from_iter(writes.map(|it| (it.kind, it.write_count, it.byte_count)));
        assert_eq!(counts, [(Grpc, 2, 7), (Feed, 1, 1)]);
    }
}
