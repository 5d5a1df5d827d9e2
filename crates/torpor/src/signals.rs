//! The signals that ask a command to end.

use tokio::signal::unix::{SignalKind, signal};

/// Returns a future that completes at SIGINT (Ctrl-C), SIGTERM or SIGHUP.
///
/// The handlers are installed by this call, not by the first poll, so no signal in between is lost.
pub fn wait_for_termination() -> impl Future<Output = ()> {
    let [mut interrupt, mut terminate, mut hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()]
            .map(|kind| signal(kind).expect("a handler can be installed for this signal"));
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}
