//! How long a client lets a node be silent. Each needless failover doubles that for all of its nodes.
//!
//! A failover resends requests and opens connections. If the nodes were only overloaded, the failovers
//! of all clients would keep them so.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::SILENCE_TIMEOUT;

const MAX_DOUBLINGS: u32 = 4;
const MAX_TIMEOUT: Duration = SILENCE_TIMEOUT.checked_mul(1 << MAX_DOUBLINGS).unwrap();
const HALVING_INTERVAL_S: u64 = 3;

/// The number of doublings, and the time of the latest.
#[derive(Default)]
pub struct AdaptiveTimeout(Mutex<Option<(u32, Instant)>>);

impl AdaptiveTimeout {
    pub fn get_duration(&self, now: Instant) -> Duration {
        SILENCE_TIMEOUT * (1 << count_doublings(*self.0.lock(), now))
    }

    /// Takes the time that a node has needed for a ping or a dial, which get half of the timeout.
    pub fn record_answer(&self, delay: Duration, now: Instant) {
        let mut state = self.0.lock();
        let count = count_doublings(*state, now);
        let timeout = SILENCE_TIMEOUT * (1 << count);
        // A longer delay was an outage. The nodes that return from a short one together count once.
        if (timeout / 2..MAX_TIMEOUT).contains(&delay)
            && delay >= SILENCE_TIMEOUT
            && state.is_none_or(|(_, time)| now - time >= SILENCE_TIMEOUT / 2)
        {
            *state = Some((MAX_DOUBLINGS.min(count + 1), now));
        }
    }
}

fn count_doublings(state: Option<(u32, Instant)>, now: Instant) -> u32 {
    state.map_or(0, |(count, time)| {
        count.saturating_sub(((now - time).as_secs() / HALVING_INTERVAL_S) as u32)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_repeated_late_answers_and_recovers() {
        let (timeout, start_time) = (AdaptiveTimeout::default(), Instant::now());
        let record_answer = |(time_ms, delay_ms)| {
            let now = start_time + Duration::from_millis(time_ms);
            timeout.record_answer(Duration::from_millis(delay_ms), now);
            timeout.get_duration(now).as_millis()
        };
        assert_eq!(
            [(0, 200), (0, 9000), (0, 900), (1, 900)].map(record_answer),
            [250, 250, 500, 500]
        );
        assert_eq!([(200, 900), (400, 900), (600, 900)].map(record_answer), [1000, 2000, 2000]);
        assert_eq!([(3400, 1), (9400, 1)].map(record_answer), [1000, 250]);
    }
}
