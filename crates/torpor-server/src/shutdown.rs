//! The orderly ends of a process: a signal, its removal from the cluster, and an old disk.

use std::convert::Infallible;
use std::ffi::CString;
use std::fmt::Display;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::data_directory::{Membership, name_set_aside_directory};
use crate::fatal;
use crate::process::Process;
use crate::readiness::UnreadyCause;

const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A `Feed` or `Batch` stream has no end to wait for, and its client resumes it elsewhere.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StopMode {
    HandOver,
    /// For when the whole cluster stops, so that no node could take over.
    Immediate,
}

pub struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    pub fn register() -> Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    async fn wait_for_signal(&mut self) -> StopMode {
        tokio::select! {
            _ = self.terminate.recv() => StopMode::HandOver,
            _ = self.interrupt.recv() => StopMode::Immediate,
        }
    }

    /// Everything acknowledged is already durable, so a second signal may skip the preparation.
    pub async fn stop_on_signal(mut self, process: Arc<Process>) {
        let mode = self.wait_for_signal().await;
        tracing::info!("stopping on a signal");
        tokio::select! {
            () = process.prepare_stop(mode) => {}
            _ = self.wait_for_signal() => {}
        }
        fatal::exit_process(0)
    }
}

/// Waits for `hand_over`, which cannot finish while a Raft group has no other majority.
pub async fn wait_for_hand_over(mode: StopMode, hand_over: impl Future<Output = ()>) {
    if mode == StopMode::HandOver {
        match tokio::time::timeout(HAND_OVER_TIMEOUT, hand_over).await {
            Ok(()) => tracing::info!("the node's leadership is handed over"),
            Err(_) => tracing::warn!("the hand-over is incomplete after {HAND_OVER_TIMEOUT:?}"),
        }
    }
}

/// Lets the calls in progress finish before the process ends.
#[derive(Default)]
pub struct ConnectionDrain {
    start: CancellationToken,
    connections: TaskTracker,
}

impl ConnectionDrain {
    /// The stop waits until the token is dropped.
    pub fn register_connection(&self) -> TaskTrackerToken {
        self.connections.token()
    }

    /// The listener then closes, and each connection tells its client to start no further call on it.
    pub async fn wait_for_start(&self) {
        self.start.cancelled().await
    }

    async fn close_connections(&self) {
        self.start.cancel();
        self.connections.close();
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, self.connections.wait()).await;
    }
}

impl Process {
    /// The node serves until load balancers have noticed its failing health checks.
    async fn prepare_stop(&self, mode: StopMode) {
        self.readiness.set_cause(UnreadyCause::Stopping, true).await;
        let Ok(core) = self.get_core() else { return };
        if mode == StopMode::Immediate {
            return core.prepare_stop(mode).await;
        }
        let wait_for_load_balancers = async {
            match self.stop_delay {
                Some(delay) => tokio::time::sleep(delay).await,
                None => self.readiness.wait_for_probers().await,
            }
        };
        tokio::join!(core.prepare_stop(mode), wait_for_load_balancers);
        self.connection_drain.close_connections().await;
    }

    pub async fn stop_removed_node(&self, membership: Membership) -> Infallible {
        let reason = self.record_removal(membership);
        self.prepare_stop(StopMode::HandOver).await;
        fatal::stop_after_removal(reason)
    }

    /// Returns the reason with which this and every later start ends.
    pub fn record_removal(&self, Membership { cluster, node }: Membership) -> String {
        let reason = format!(
            "node {node} has been removed from cluster {cluster}, and cannot return; to add this \
             machine as a new node, start it with an empty --data-dir"
        );
        self.data_directory.record_removal(&reason);
        reason
    }

    /// Makes the process start again, set its files aside and join under a new ID. The caller must
    /// let the node acknowledge nothing more.
    pub fn retire_identity(&self, reason: impl Display) {
        tracing::warn!("{reason}; this node sets its files aside, and rejoins under a new ID");
        let result = self.update_identity(|identity| {
            let node = identity.membership.expect("only a joined node has data").node;
            identity.set_aside_name.get_or_insert(name_set_aside_directory(node));
        });
        result.unwrap_or_else(|error| fatal::stop_with_error(error));
        self.identity_retired.notify_one();
    }

    /// Replaces this process with a new run of `binary` once the identity is retired. That ends every
    /// thread and closes every file, and keeps the process ID for a supervisor.
    ///
    /// It must run on the main thread, which alone has the parent's death signal.
    pub async fn restart_when_retired(&self, binary: &Path) -> Result<Infallible> {
        self.identity_retired.notified().await;
        crate::log_output::finish_log_output();
        let arguments = [binary.into()].into_iter().chain(std::env::args_os().skip(1));
        let arguments = arguments.map(|it| CString::new(it.into_vec()));
        let arguments = arguments.collect::<Result<Vec<_>, _>>()?;
        // `Command::exec` first restores SIGPIPE, which another thread's write could then raise.
        nix::unistd::execvp(&arguments[0], &arguments)
            .with_context(|| format!("cannot run {}; start the node again", binary.display()))
    }
}
