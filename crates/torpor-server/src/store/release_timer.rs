//! Decides when the engine of a full disk may have the reserve. Another program that is still writing
//! would take it, so one released step must first stay free.

use std::time::{Duration, Instant};

const RELEASE_DELAY: Duration = Duration::from_secs(3);
/// Later steps are released only for an engine that has work, or a program that never stops would get them all.
const IDLE_PROBE_DURATION: Duration = Duration::from_secs(30);
/// With fewer available bytes, the last one counts as taken.
const MIN_FILE_BYTES: u64 = 8 << 10;

/// One measurement of the engine's file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceSample {
    pub available_bytes: u64,
    /// What the reserve and the log take there.
    pub held_bytes: u64,
}

pub struct ReleaseTimer {
    started_at: Instant,
    release_time: Instant,
    /// The sum of the previous sample's fields, if the engine was idle. Only another program lowers it then.
    idle_bytes: Option<u64>,
}

impl ReleaseTimer {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, release_time: now + RELEASE_DELAY, idle_bytes: None }
    }

    /// For a start, which has already released the reserve if the disk is full.
    pub fn new_expired(now: Instant) -> Self {
        Self { release_time: now, ..Self::new(now) }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now >= self.release_time
    }

    /// Returns whether the reserve is withheld, and its release does not depend on work of the engine.
    pub fn is_release_pending(&self, now: Instant) -> bool {
        !self.has_expired(now) && now < self.started_at + IDLE_PROBE_DURATION
    }

    /// Returns whether to release one step.
    pub fn record_sample(&mut self, now: Instant, sample: SpaceSample, is_writing: bool) -> bool {
        let idle_bytes = (!is_writing).then_some(sample.available_bytes + sample.held_bytes);
        let previous_bytes = std::mem::replace(&mut self.idle_bytes, idle_bytes);
        if sample.available_bytes >= MIN_FILE_BYTES || now + RELEASE_DELAY / 2 <= self.release_time
        {
            return false;
        }
        if self.has_expired(now) {
            if idle_bytes.is_some() && idle_bytes < previous_bytes {
                *self = Self::new(now);
            }
            return false;
        }
        self.release_time = now + RELEASE_DELAY;
        is_writing || now < self.started_at + IDLE_PROBE_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_BYTES: u64 = 64 << 10;
    const RESERVE_BYTES: u64 = 24 << 20;

    struct Fixture {
        timer: ReleaseTimer,
        now: Instant,
        sample: SpaceSample,
    }

    impl Fixture {
        /// Another program has filled the disk once, and the timer has expired since.
        fn new() -> Self {
            let (now, sample) =
                (Instant::now(), SpaceSample { available_bytes: 0, held_bytes: RESERVE_BYTES });
            let mut fixture = Self { timer: ReleaseTimer::new(now), now, sample };
            assert!(fixture.run_samples(6, false, |_| {}));
            fixture
        }

        /// Returns whether the timer has expired afterwards.
        fn run_samples(
            &mut self,
            duration_s: u32,
            is_writing: bool,
            change: fn(&mut SpaceSample),
        ) -> bool {
            for _ in 0..10 * duration_s {
                self.now += Duration::from_millis(100);
                change(&mut self.sample);
                if self.timer.record_sample(self.now, self.sample, is_writing) {
                    self.sample.available_bytes += STEP_BYTES;
                    self.sample.held_bytes -= STEP_BYTES;
                }
            }
            self.timer.has_expired(self.now)
        }
    }

    #[test]
    fn program_that_resumes_and_writes_for_a_day_gets_little_of_an_idle_reserve() {
        let mut fixture = Fixture::new();
        assert!(!fixture.run_samples(86_400, false, |sample| sample.available_bytes = 0));
        assert!(fixture.sample.held_bytes >= RESERVE_BYTES - 20 * STEP_BYTES);
        assert!(fixture.run_samples(5, true, |_| {}));
    }

    #[test]
    fn log_that_takes_the_last_byte_delays_no_release() {
        let grow_log = |sample: &mut SpaceSample| {
            sample.held_bytes += std::mem::take(&mut sample.available_bytes)
        };
        assert!(Fixture::new().run_samples(1, false, grow_log));
    }
}
