//! The process's clocks, and the timer of a state machine that several threads drive.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::Notify;
use torpor_proto::cluster_clock::ClusterClock;
use torpor_proto::{MonotonicTime, Timestamp};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static CLUSTER_CLOCK: LazyLock<ClusterClock> = LazyLock::new(ClusterClock::default);

pub fn get_time() -> MonotonicTime {
    MonotonicTime(ORIGIN.elapsed().as_micros() as u64)
}

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

pub fn observe_timestamp(now: MonotonicTime, newest_ts: Timestamp) {
    CLUSTER_CLOCK.observe_timestamp(newest_ts, now, get_unix_ms());
}

pub fn get_cluster_ms() -> u64 {
    CLUSTER_CLOCK.estimate_time_ms(get_time(), get_unix_ms())
}

pub fn find_confirmed_cluster_ms() -> Option<u64> {
    CLUSTER_CLOCK.find_confirmed_time_ms(get_time(), get_unix_ms())
}

pub fn convert_to_instant(time: MonotonicTime) -> Instant {
    *ORIGIN + Duration::from_micros(time.0)
}

/// Expires at the earliest scheduled deadline. Scheduling a later one costs no wake-up.
pub struct Timer {
    deadline_us: AtomicU64,
    advanced: Notify,
}

impl Timer {
    pub fn new() -> Self {
        Self { deadline_us: AtomicU64::new(u64::MAX), advanced: Notify::new() }
    }

    pub fn schedule(&self, deadline: Option<MonotonicTime>) {
        if let Some(MonotonicTime(deadline_us)) = deadline
            && self.deadline_us.fetch_min(deadline_us, Ordering::SeqCst) > deadline_us
        {
            self.advanced.notify_one();
        }
    }

    /// Forgets every deadline when it returns, so the caller must schedule the next one.
    pub async fn wait_for_expiry(&self) {
        loop {
            let deadline = MonotonicTime(self.deadline_us.load(Ordering::SeqCst));
            tokio::select! {
                () = self.advanced.notified() => {}
                () = tokio::time::sleep_until(convert_to_instant(deadline).into()) => break,
            }
        }
        self.deadline_us.store(u64::MAX, Ordering::SeqCst);
    }
}
