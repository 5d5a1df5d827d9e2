//! The process's clocks, and the timer of a state machine that several threads drive.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;
use torpor_proto::cluster_clock::ClusterClock;
use torpor_proto::{MonotonicTime, Timestamp};

static ORIGIN: LazyLock<Duration> = LazyLock::new(get_uptime);
static CLUSTER_CLOCK: LazyLock<ClusterClock> = LazyLock::new(ClusterClock::default);

/// Unlike [`Instant`], this counts a suspend of the machine, during which a disaster recovery can
/// replace this node.
fn get_uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
}

pub fn get_time() -> MonotonicTime {
    let origin = *ORIGIN;
    MonotonicTime((get_uptime() - origin).as_micros() as u64)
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

pub fn has_cluster_time() -> bool {
    CLUSTER_CLOCK.has_observation()
}

pub fn find_observed_timestamp() -> Option<(Timestamp, MonotonicTime)> {
    CLUSTER_CLOCK.find_observation()
}

pub fn find_confirmed_cluster_ms() -> Option<u64> {
    CLUSTER_CLOCK.find_confirmed_time_ms(get_time())
}

/// A `deadline` in the past gives the current instant.
pub fn convert_to_instant(deadline: MonotonicTime) -> Instant {
    let remaining_time = Duration::from_micros(deadline.0.saturating_sub(get_time().0));
    Instant::now() + remaining_time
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
