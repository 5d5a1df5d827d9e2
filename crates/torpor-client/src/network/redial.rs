//! Limits how often one client dials nodes that do not answer. A lost zone can have hundreds.

use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep_until};

pub struct RedialQueue {
    /// The mutex admits its waiters in FIFO order.
    next_dial_time: Mutex<Instant>,
    recovery: Notify,
}

impl Default for RedialQueue {
    fn default() -> Self {
        Self { next_dial_time: Mutex::new(Instant::now()), recovery: Notify::new() }
    }
}

impl RedialQueue {
    /// The next turn follows after `interval`.
    pub async fn acquire_permit(&self, interval: Duration) {
        let turn = async {
            let mut next_dial_time = self.next_dial_time.lock().await;
            sleep_until(*next_dial_time).await;
            *next_dial_time = Instant::now() + interval;
        };
        tokio::select! {
            biased;
            () = self.recovery.notified() => {}
            () = turn => {}
        }
    }

    /// Admits every waiter, since nodes that fail together usually return together.
    pub fn report_recovery(&self) {
        self.recovery.notify_waiters();
    }
}
