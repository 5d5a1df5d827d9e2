//! Opens the connection of a link, and replaces a silent one.
//!
//! TCP's retransmission backoff outlasts a partition, for a connection attempt too. So attempts
//! overlap: one starts every [`DIAL_INTERVAL`], and the first that is answered wins.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{MissedTickBehavior, interval, timeout};
use torpor_tls::is_tls_error;

use super::frame::FrameError;
use super::handshake::{self, AcceptedDial, HANDSHAKE_TIMEOUT, HandshakeError, Hello};
use super::link::{ConnectionRank, Link};
use crate::metrics::Metric;

const DIAL_INTERVAL: Duration = Duration::from_millis(250);

pub async fn dial_until_connected(link: Arc<Link>) {
    // Holds at most `HANDSHAKE_TIMEOUT / DIAL_INTERVAL` sockets.
    let mut attempts = FuturesUnordered::new();
    let mut ticks = interval(DIAL_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    if !link.continue_dialing() {
        return;
    }
    attempts.push(dial_peer(&link));
    ticks.reset();
    loop {
        tokio::select! {
            biased;
            () = link.connected.notified() => attempts.clear(),
            Some(result) = attempts.next() => match result {
                Some(accepted_dial) => {
                    attempts.clear();
                    confirm_dial(&link, accepted_dial).await;
                }
                None => link.record_dial_failure(),
            },
            _ = ticks.tick() => {
                if !link.continue_dialing() {
                    return;
                }
                attempts.push(dial_peer(&link));
            }
        }
    }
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

async fn confirm_dial(link: &Arc<Link>, accepted_dial: AcceptedDial) {
    let rank = ConnectionRank { generation: accepted_dial.generation, dialer: link.transport.node };
    match accepted_dial.confirm().await {
        Ok(stream) => link.install_connection(stream, rank),
        Err(_) => link.record_dial_failure(),
    }
}
