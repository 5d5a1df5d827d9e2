//! The one answer of `/readyz` and gRPC health, and how long its callers need to notice a change.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

/// A load balancer commonly needs three failed probes, and the first can be one interval away.
const DETECTION_INTERVAL_COUNT: u32 = 4;
/// Covers several probers behind one address, and the time until a decision reaches the proxies.
const MIN_DETECTION_DELAY: Duration = Duration::from_secs(8);
const MAX_DETECTION_DELAY: Duration = Duration::from_secs(95);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(35);
const MAX_PROBE_JITTER: Duration = Duration::from_millis(200);
const MAX_PROBER_COUNT: usize = 1024;
const PROBES_PER_PROBER: usize = 5;
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The declaration order is that of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum UnreadyCause {
    #[error("the node is stopping")]
    Stopping,
    #[error("the node is starting")]
    Starting,
    #[error("the store is cut off from the stores of two zones; check its network")]
    Isolated,
    #[error("a worker of the store has stalled")]
    WorkerStalled,
}

pub struct Readiness {
    health: HealthReporter,
    /// It is held while `health` changes, so the two agree.
    causes: tokio::sync::Mutex<Vec<UnreadyCause>>,
    probes: Mutex<ProbeHistory>,
}

impl Readiness {
    pub async fn new() -> Self {
        let (causes, probes) = Default::default();
        let readiness = Self { health: HealthReporter::new(), causes, probes };
        readiness.set_cause(UnreadyCause::Starting, true).await;
        readiness
    }

    pub fn get_health_reporter(&self) -> HealthReporter {
        self.health.clone()
    }

    pub async fn find_cause(&self) -> Option<UnreadyCause> {
        self.causes.lock().await.iter().copied().min()
    }

    pub async fn set_cause(&self, cause: UnreadyCause, is_present: bool) {
        let mut causes = self.causes.lock().await;
        if causes.contains(&cause) == is_present {
            return;
        }
        causes.retain(|other| *other != cause);
        causes.extend(is_present.then_some(cause));
        let status =
            if causes.is_empty() { ServingStatus::Serving } else { ServingStatus::NotServing };
        self.health.set_service_status("", status).await;
    }

    pub fn record_probe(&self, source: IpAddr) {
        self.probes.lock().record_probe(source, Instant::now());
    }

    /// Returns once every caller that keeps probing must have noticed a change that happens now.
    pub async fn wait_for_probers(&self) {
        let change_time = Instant::now();
        while self.probes.lock().has_uninformed_prober(change_time, Instant::now()) {
            tokio::time::sleep(PROBE_POLL_INTERVAL).await;
        }
    }
}

/// The times of the last probes from each address, the newest first.
#[derive(Default)]
struct ProbeHistory(BTreeMap<IpAddr, Vec<Instant>>);

impl ProbeHistory {
    fn record_probe(&mut self, source: IpAddr, now: Instant) {
        if !self.0.contains_key(&source) {
            self.0.retain(|_, times| now - times[0] < MAX_PROBE_INTERVAL);
            if self.0.len() >= MAX_PROBER_COUNT {
                return;
            }
        }
        let times = self.0.entry(source).or_default();
        times.truncate(PROBES_PER_PROBER - 1);
        times.insert(0, now);
    }

    fn has_uninformed_prober(&self, change_time: Instant, now: Instant) -> bool {
        self.0.values().any(|times| {
            // One long gap shows no period: a script has waited for the start, and has asked once more.
            let mut gaps = Vec::from_iter(times.windows(2).map(|pair| pair[0] - pair[1]));
            gaps.sort_unstable();
            let [.., interval, _] = gaps[..] else { return false };
            let delay = DETECTION_INTERVAL_COUNT * interval;
            interval <= MAX_PROBE_INTERVAL
                && now - times[0] < 2 * interval + MAX_PROBE_JITTER
                && now - change_time < delay.clamp(MIN_DETECTION_DELAY, MAX_DETECTION_DELAY)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds that a stop at second 100 waits. A prober has an interval and a last second.
    fn measure_delay(probers: &[(u64, u64)]) -> u64 {
        let (mut history, start) = (ProbeHistory::default(), Instant::now());
        let get_time = |second| start + Duration::from_secs(second);
        let end = (0..).find(|&second| {
            for (index, &(interval, last_second)) in (0..).zip(probers) {
                if second % interval == 0 && second <= last_second {
                    history.record_probe([127, 0, 0, index].into(), get_time(second));
                }
            }
            second >= 100 && !history.has_uninformed_prober(get_time(100), get_time(second))
        });
        end.unwrap() - 100
    }

    #[test]
    fn stop_waits_for_the_slowest_prober_and_for_none_that_has_ended() {
        assert_eq!(measure_delay(&[]), 0);
        assert_eq!(measure_delay(&[(1, 90)]), 0);
        assert_eq!(measure_delay(&[(1, u64::MAX)]), 8);
        assert_eq!(measure_delay(&[(1, u64::MAX), (10, u64::MAX)]), 40);
        assert_eq!(measure_delay(&[(30, u64::MAX)]), 95);
        assert_eq!(measure_delay(&[(50, u64::MAX)]), 0);
    }

    #[test]
    fn one_probe_after_a_burst_delays_no_stop() {
        let (mut history, start) = (ProbeHistory::default(), Instant::now());
        for time_ms in [0, 50, 100, 150, 12_000] {
            history.record_probe([127, 0, 0, 1].into(), start + Duration::from_millis(time_ms));
        }
        let now = start + Duration::from_secs(13);
        assert!(!history.has_uninformed_prober(now, now));
    }
}
