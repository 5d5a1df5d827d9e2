//! A client's clocks. Every reply carries the cluster's time, so the local wall clock may be wrong.

use std::time::{Duration, Instant, SystemTime};

use torpor_proto::MonotonicTime;
use torpor_proto::cluster_clock::ClusterClock;

pub struct Clock {
    origin: Instant,
    cluster: ClusterClock,
}

impl Default for Clock {
    fn default() -> Self {
        Self { origin: Instant::now(), cluster: ClusterClock::default() }
    }
}

impl Clock {
    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime::default() + self.origin.elapsed()
    }

    pub fn convert_to_instant(&self, time: MonotonicTime) -> Instant {
        self.origin + Duration::from_micros(time.0)
    }

    pub fn convert_from_instant(&self, time: Instant) -> MonotonicTime {
        MonotonicTime::default() + (time - self.origin)
    }

    pub fn record_cluster_time(&self, cluster_ms: u64) {
        self.cluster.record_time(cluster_ms, self.get_time(), get_unix_ms());
    }

    pub fn has_cluster_time(&self) -> bool {
        self.cluster.has_observation()
    }

    pub fn get_cluster_ms(&self) -> u64 {
        self.cluster.estimate_time_ms(self.get_time(), get_unix_ms())
    }
}

pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
