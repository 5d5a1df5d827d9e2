//! Opens the connections to one peer, and replaces silent ones.
//!
//! TCP's retransmission backoff outlasts a partition, for a connection attempt too. So attempts
//! overlap, and the first that is answered wins.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{sleep_until, timeout};
use torpor_proto::NodeId;
use torpor_tls::is_tls_error;

use super::Transport;
use super::dial_schedule::DialSchedule;
use super::frame::FrameError;
use super::handshake::{self, AcceptedDial, HANDSHAKE_TIMEOUT, HandshakeError, Hello};
use super::link::{ConnectionRank, Link};
use crate::clock;
use crate::metrics::Metric;

/// What the links of one peer share with the task that dials it.
#[derive(Default)]
pub struct Dialer {
    changed: Notify,
    connection_count: AtomicU64,
    is_unreachable: AtomicBool,
}

impl Dialer {
    pub fn start(transport: &Arc<Transport>, peer: NodeId) -> Arc<Self> {
        let dialer = Arc::new(Self::default());
        transport.runtime.spawn(dialer.clone().run_dials(transport.clone(), peer));
        dialer
    }

    /// A link needs a connection.
    pub fn request_dial(&self) {
        self.changed.notify_one();
    }

    /// Ends the backoff.
    pub fn record_connection(&self) {
        self.connection_count.fetch_add(1, Relaxed);
        self.is_unreachable.store(false, Relaxed);
        self.changed.notify_one();
    }

    /// Returns whether a dial has failed, and the next one is not due.
    pub fn is_unreachable(&self) -> bool {
        self.is_unreachable.load(Relaxed)
    }

    async fn run_dials(self: Arc<Self>, transport: Arc<Transport>, peer: NodeId) {
        let (mut schedule, mut attempts) = (DialSchedule::default(), FuturesUnordered::new());
        let mut connection_count = 0;
        loop {
            if connection_count != self.connection_count.load(Relaxed) {
                connection_count = self.connection_count.load(Relaxed);
                schedule.handle_connection();
            }
            let (now, links) = (clock::get_time(), transport.list_links(peer));
            if schedule.find_probe_time().is_none_or(|time| now >= time) {
                self.is_unreachable.store(false, Relaxed);
            }
            let links = Vec::from_iter(links.into_iter().filter(|link| link.needs_dial()));
            let lanes = Vec::from_iter(links.iter().map(|link| link.lane));
            let due_lanes = schedule.take_due_lanes(now, &lanes, transport.get_importance(peer));
            for link in links.into_iter().filter(|link| due_lanes.contains(&link.lane)) {
                link.record_dial();
                attempts.push(async move { (connect_link(&link).await, connection_count) });
            }
            let probe_time = schedule.find_probe_time().filter(|time| now < *time);
            let wake_time = schedule.find_dial_time(&lanes).into_iter().chain(probe_time).min();
            let timer = wake_time.map(|time| sleep_until(clock::convert_to_instant(time).into()));
            tokio::select! {
                Some((is_answered, earlier_count)) = attempts.next() => {
                    // A later connection shows more about the peer than this failure.
                    if !is_answered && earlier_count == self.connection_count.load(Relaxed) {
                        self.is_unreachable.store(true, Relaxed);
                        let importance = transport.get_importance(peer);
                        for link in transport.list_links(peer) {
                            link.record_dial_failure(importance);
                        }
                    }
                }
                () = self.changed.notified() => {}
                Some(()) = OptionFuture::from(timer) => {}
            }
        }
    }
}

/// Returns whether the peer has answered.
async fn connect_link(link: &Arc<Link>) -> bool {
    let Some(accepted_dial) = dial_peer(link).await else { return false };
    // The peer drops a dial without a confirmation, so the frames in flight keep their connection.
    if link.has_working_connection() {
        link.dialer.record_connection();
        return true;
    }
    let rank = ConnectionRank { generation: accepted_dial.generation, dialer: link.transport.node };
    accepted_dial.confirm().await.map(|stream| link.install_connection(stream, rank)).is_ok()
}

async fn dial_peer(link: &Link) -> Option<AcceptedDial> {
    let (transport, peer) = (&link.transport, link.peer);
    if let Some(address) = transport.topology.find_peer_address(peer) {
        transport.metrics.add(Metric::PeerDials, 1);
        let generation = link.get_generation();
        let hello = Hello::new(
            transport.version.get_peer_range(),
            transport.cluster,
            transport.node,
            peer,
            link.lane,
            generation,
        );
        let dial = handshake::dial(&address, transport.credentials.as_ref(), hello);
        match timeout(HANDSHAKE_TIMEOUT, dial).await {
            Ok(Ok(accepted_dial)) => return Some(accepted_dial),
            Ok(Err(HandshakeError::Refused(reason))) => {
                transport.report_refusal(&address, &reason);
                // After any other refusal, another node has the address, so `peer` may be lost.
                if reason.starts_with(handshake::VERSION_REFUSAL_PREFIX) {
                    transport.record_mismatch(peer, &reason);
                }
            }
            Ok(Err(HandshakeError::Fenced(generation))) => {
                transport.get_handler().handle_fence(generation)
            }
            Ok(Err(HandshakeError::Frame(FrameError::Io(error)))) if is_tls_error(&error) => {
                transport.report_refusal(&address, &format!("TLS: {error}"));
                transport.record_mismatch(peer, "see the TLS error in the log");
            }
            Ok(Err(HandshakeError::Frame(FrameError::Io(error))))
                if error.kind() == ErrorKind::ConnectionRefused =>
            {
                transport.get_handler().handle_refused_connection(peer);
            }
            Ok(Err(error)) => tracing::debug!(%peer, address, %error, "dial failed"),
            Err(_) => tracing::debug!(%peer, address, "dial timed out"),
        }
    }
    transport.topology.request_refresh();
    None
}
