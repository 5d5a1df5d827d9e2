//! The signals that ask a command to end.

use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// Returns a future that completes at SIGINT (Ctrl-C), SIGTERM or, except under `nohup`, SIGHUP.
///
/// The handlers are installed by this call, not by the first poll, so no signal in between is lost.
pub fn wait_for_termination() -> impl Future<Output = ()> {
    let hangup = Some(SignalKind::hangup()).filter(|kind| !is_ignored(*kind));
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup);
    let mut signals = Vec::from_iter(
        kinds.map(|kind| signal(kind).expect("a handler can be installed for this signal")),
    );
    async move {
        select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    status.is_ok_and(|status| status.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}
