//! The PING frames of one connection, which keep it open and prove that its callers still wait.

use std::time::{Duration, Instant};

use h2::{Ping, PingPong};
use tokio::sync::{Notify, watch};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// A client can put an answer just ahead of the cancellations in the same write.
const REORDERING_DELAY: Duration = Duration::from_millis(5);
/// A longer measurement probably includes a pause of the client.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// Without it, about every second PING would end as overdue, since round trips vary.
const JITTER_TOLERANCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Pinger {
    is_requested: Notify,
    counts: watch::Sender<PingCounts>,
}

#[derive(Default)]
struct PingCounts {
    sent_count: u64,
    answered_count: u64,
    /// Of the unanswered PING. `h2` allows only one at a time.
    send_time: Option<Instant>,
    last_round_trip: Duration,
}

impl Pinger {
    /// The answers keep an idle connection open. That of a client that has vanished ends for its
    /// silence.
    pub(super) async fn send_pings(&self, mut pings: PingPong) -> Result<(), h2::Error> {
        loop {
            _ = tokio::time::timeout(KEEPALIVE_INTERVAL, self.is_requested.notified()).await;
            let send_time = Instant::now();
            self.counts.send_modify(|counts| {
                counts.sent_count += 1;
                counts.send_time = Some(send_time);
            });
            pings.ping(Ping::opaque()).await?;
            self.counts.send_modify(|counts| {
                counts.answered_count += 1;
                counts.send_time = None;
                counts.last_round_trip = send_time.elapsed().min(MAX_ROUND_TRIP);
            });
        }
    }

    /// Returns false while a PING has taken longer than the one before it. Also requests another.
    pub fn check_liveness(&self) -> bool {
        let counts = self.counts.borrow();
        self.is_requested.notify_one();
        let timeout = counts.last_round_trip + JITTER_TOLERANCE;
        counts.send_time.is_none_or(|send_time| send_time.elapsed() <= timeout)
    }

    /// Waits for the answer to a new PING. A cancellation that the client sent before it precedes
    /// the answer, and drops the call. So this must run in the call's own task.
    pub async fn wait_for_round_trip(&self) {
        let mut counts = self.counts.subscribe();
        let sent_count = counts.borrow().sent_count;
        self.is_requested.notify_one();
        _ = counts.wait_for(|counts| counts.answered_count > sent_count).await;
        // The yield makes the call's task look for a cancellation, however late it is scheduled.
        tokio::time::sleep(REORDERING_DELAY).await;
        tokio::task::yield_now().await;
    }
}
