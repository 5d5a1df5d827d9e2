//! Decides whether a worker's leaders have lagging voters on one neighbor.
//!
//! After every move, election or late acknowledgement, some follower is behind for a few rounds. So a
//! lag begins only once a single region has stayed behind, and then lasts while any region is.

use std::time::Duration;

use torpor_proto::RegionId;

const MIN_LAG_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LagDetector(Option<Lag>);

struct Lag {
    first_region: RegionId,
    duration: Duration,
    /// The `duration` at the latest observation that counted.
    observed_duration: Duration,
}

impl Lag {
    fn is_confirmed(&self) -> bool {
        self.observed_duration >= MIN_LAG_DURATION
    }
}

impl LagDetector {
    pub fn observe_lag(&mut self, region: RegionId) {
        let (duration, observed_duration) = Default::default();
        let lag = self.0.get_or_insert(Lag { first_region: region, duration, observed_duration });
        if lag.first_region == region || lag.is_confirmed() {
            lag.observed_duration = lag.duration;
        }
    }

    /// A lag ends if it has not been observed for longer than `timeout`.
    pub fn advance_time(&mut self, elapsed: Duration, timeout: Duration) {
        self.0.take_if(|lag| {
            lag.duration += elapsed;
            lag.duration > lag.observed_duration + timeout
        });
    }

    pub fn is_lagging(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_confirmed() && it.observed_duration == it.duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_begins_with_one_region_and_continues_with_any() {
        let mut detector = LagDetector::default();
        let mut run_rounds = |regions: &[Option<u64>]| {
            for region in regions {
                detector.advance_time(MIN_LAG_DURATION / 4, MIN_LAG_DURATION / 2);
                region.inspect(|region| detector.observe_lag(RegionId(*region)));
            }
            detector.is_lagging()
        };
        assert!((0..20).all(|region| !run_rounds(&[Some(region); 2])));
        assert!(!run_rounds(&[None; 3]));
        assert!(run_rounds(&[Some(1), None, Some(1), None, Some(1)]));
        assert!(run_rounds(&[Some(2), None, Some(3)]));
        assert!(!run_rounds(&[None, None, Some(1)]));
    }
}
