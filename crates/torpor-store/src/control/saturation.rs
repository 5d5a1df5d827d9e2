//! Decides whether a store is *saturated*: it carries a load, and its rounds or its log syncs are late.
//!
//! Another store would lead no faster beside it, and an election that needs it takes longer.

use std::time::Duration;

use torpor_flow::SLOW_LATENCY;
use torpor_proto::slowness::{Slowness, StoreSpeed};

use super::slowness::LIGHT_LOAD;
use crate::liveness::LoadDelays;

const MIN_ROUND_DELAY: Duration = SLOW_LATENCY;
/// A saturated worker also notices its syncs late, by up to half of this.
const MIN_SYNC_DELAY: Duration = Duration::from_millis(200);
/// Covers the pauses between a busy engine's flushes and compactions.
const SATURATION_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct RecentDelay {
    /// A maximum that decays with each late sample.
    delay: Duration,
    end_time: Duration,
}

impl RecentDelay {
    fn get_delay(&self, now: Duration) -> Duration {
        if now < self.end_time { self.delay } else { Duration::ZERO }
    }
}

/// All times are running times.
#[derive(Default)]
pub(super) struct SaturationDetector {
    rounds: RecentDelay,
    syncs: RecentDelay,
}

impl SaturationDetector {
    pub fn record_speed(&mut self, now: Duration, speed: &StoreSpeed) {
        for (recent, cause, min_delay) in [
            (&mut self.rounds, Slowness::Cpu, MIN_ROUND_DELAY),
            (&mut self.syncs, Slowness::Syncs, MIN_SYNC_DELAY),
        ] {
            let delay = Duration::from_millis(speed.delays_ms[cause as usize].unwrap_or(0).into());
            if delay >= min_delay && u64::from(speed.cost_rate) > LIGHT_LOAD.0 {
                let delay = delay.max(recent.get_delay(now) * 19 / 20);
                *recent = RecentDelay { delay, end_time: now + SATURATION_DURATION };
            }
        }
    }

    /// Is zero unless a load saturates the disk.
    pub fn get_sync_delay(&self, now: Duration) -> Duration {
        self.syncs.get_delay(now)
    }

    /// Rounding keeps the liveness from changing with every check.
    pub fn get_delays(&self, now: Duration, round_interval: Duration) -> LoadDelays {
        let round_up = |recent: &RecentDelay| {
            round_interval * recent.get_delay(now).div_duration_f32(round_interval).ceil() as u32
        };
        LoadDelays { round: round_up(&self.rounds), sync: round_up(&self.syncs) }
    }
}
