//! The PING frames of one connection, which keep it open and show when its client stops answering.

use std::time::{Duration, Instant};

use h2::{Ping, PingPong};
use parking_lot::Mutex;
use tokio::sync::Notify;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// A longer measurement probably includes a pause of the client.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(5);
/// Without it, about every second PING would end as overdue, since round trips vary.
const JITTER_TOLERANCE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Pinger {
    is_requested: Notify,
    timing: Mutex<PingTiming>,
}

#[derive(Default)]
struct PingTiming {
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
            self.timing.lock().send_time = Some(send_time);
            pings.ping(Ping::opaque()).await?;
            let last_round_trip = send_time.elapsed().min(MAX_ROUND_TRIP);
            *self.timing.lock() = PingTiming { send_time: None, last_round_trip };
        }
    }

    /// Returns false while a PING has taken longer than the one before it. Also requests another.
    pub fn check_liveness(&self) -> bool {
        let timing = self.timing.lock();
        self.is_requested.notify_one();
        let timeout = timing.last_round_trip + JITTER_TOLERANCE;
        timing.send_time.is_none_or(|send_time| send_time.elapsed() <= timeout)
    }
}
