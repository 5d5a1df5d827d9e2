//! The process's clocks, and the timer of a state machine that several threads drive.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::Notify;
use torpor_proto::cluster_clock::ClusterClock;
use torpor_proto::{MonotonicTime, Timestamp};

/// A node that has seen no new timestamp for this long may have missed a step of the cluster's time.
const OBSERVATION_TIMEOUT: Duration = Duration::from_secs(2);

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
static CLUSTER_CLOCK: LazyLock<ClusterClock> = LazyLock::new(ClusterClock::default);
static OBSERVED_MS: AtomicU64 = AtomicU64::new(0);
static OBSERVATION_EXPIRY_US: AtomicU64 = AtomicU64::new(0);

pub fn get_time() -> MonotonicTime {
    MonotonicTime(ORIGIN.elapsed().as_micros() as u64)
}

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Takes the newest timestamp that this node knows. The first one can come from its disk, so only an
/// increase tells the current time.
pub fn observe_timestamp(now: MonotonicTime, newest_ts: Timestamp) {
    let newest_ms = newest_ts.physical_ms();
    if (1..newest_ms).contains(&OBSERVED_MS.swap(newest_ms, Ordering::Relaxed)) {
        CLUSTER_CLOCK.record_time(newest_ms, now, get_unix_ms());
        OBSERVATION_EXPIRY_US.store((now + OBSERVATION_TIMEOUT).0, Ordering::Release);
    }
}

pub fn get_cluster_ms() -> u64 {
    CLUSTER_CLOCK.estimate_time_ms(get_time(), get_unix_ms())
}

/// Returns the cluster's time, if this node has observed it within `OBSERVATION_TIMEOUT`.
pub fn find_confirmed_cluster_ms() -> Option<u64> {
    (get_time().0 < OBSERVATION_EXPIRY_US.load(Ordering::Acquire)).then(get_cluster_ms)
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
