//! Decides when a connection is silent: only after a ping has left, and the socket has been read
//! since that was overdue. So a busy or paused process does not blame its own delay on the node.

use std::time::{Duration, Instant};

use torpor_routing::MIN_DEFERRED_PING_DELAY;

use super::SILENCE_TIMEOUT;

/// It leaves half of the timeout for the answer.
const PING_DELAY: Duration = SILENCE_TIMEOUT.checked_div(2).unwrap();
/// After a pause of the process, timers fire before the sockets' readiness is known. So the last part
/// of the timeout is a timer of its own.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Silence {
    #[default]
    Idle,
    /// It outlasts the calls, until the node answers.
    Waiting {
        start_time: Instant,
        check_time: Instant,
    },
    Pinged {
        ping_time: Instant,
        check_time: Instant,
    },
    Overdue {
        ping_time: Instant,
        check_time: Instant,
    },
    Confirmed {
        ping_time: Instant,
    },
}

impl Silence {
    pub fn is_confirmed(self) -> bool {
        matches!(self, Self::Confirmed { .. })
    }

    pub fn get_deadline(self) -> Option<Instant> {
        match self {
            Self::Waiting { check_time, .. }
            | Self::Pinged { check_time, .. }
            | Self::Overdue { check_time, .. } => Some(check_time),
            Self::Idle | Self::Confirmed { .. } => None,
        }
    }

    /// Returns for how long a ping has been unanswered.
    pub fn record_contact(&mut self, now: Instant) -> Option<Duration> {
        match std::mem::take(self) {
            Self::Pinged { ping_time, .. }
            | Self::Overdue { ping_time, .. }
            | Self::Confirmed { ping_time } => Some(now - ping_time),
            Self::Idle | Self::Waiting { .. } => None,
        }
    }

    pub fn expect_reply(&mut self, now: Instant) {
        if *self == Self::Idle {
            *self = Self::Waiting { start_time: now, check_time: now + PING_DELAY };
        }
    }

    pub fn record_ping(&mut self, now: Instant) {
        if let Self::Waiting { start_time, .. } = *self {
            let deadline = (start_time + SILENCE_TIMEOUT).max(now + PING_DELAY);
            *self = Self::Pinged { ping_time: now, check_time: deadline - CONFIRMATION_DELAY };
        }
    }

    /// Returns when a call with this `timeout` fails, if the silence is confirmed.
    pub fn find_expiry_time(self, timeout: Duration) -> Option<Instant> {
        match self {
            Self::Confirmed { ping_time } => Some(ping_time + timeout.saturating_sub(PING_DELAY)),
            _ => None,
        }
    }

    /// Requires that the deadline has passed, and returns whether the connection must send a ping.
    /// A reply and the ping's answer each get `extension` longer, since they wait in the node's queue.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        timeout: Duration,
        extension: Duration,
        defers_ping: bool,
    ) -> bool {
        *self = match *self {
            Self::Waiting { start_time, .. } => {
                let delay =
                    if defers_ping { timeout.max(MIN_DEFERRED_PING_DELAY) } else { PING_DELAY };
                let check_time = start_time + delay + extension;
                if now >= check_time {
                    self.record_ping(now);
                    return true;
                }
                Self::Waiting { start_time, check_time }
            }
            Self::Pinged { ping_time, .. } => {
                match ping_time + (timeout + extension - PING_DELAY - CONFIRMATION_DELAY) {
                    check_time if now < check_time => Self::Pinged { ping_time, check_time },
                    _ => Self::Overdue { ping_time, check_time: now + CONFIRMATION_DELAY },
                }
            }
            Self::Overdue { ping_time, .. } => Self::Confirmed { ping_time },
            state => state,
        };
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when each ping is due, and when the silence is confirmed.
    fn run_timers(timer_delay_ms: u64, extension_ms: u64, defers_ping: bool) -> (Vec<u128>, u128) {
        let (start_time, mut silence, mut ping_times) = (Instant::now(), Silence::Idle, Vec::new());
        silence.expect_reply(start_time);
        loop {
            let now = silence.get_deadline().unwrap() + Duration::from_millis(timer_delay_ms);
            if silence.handle_timeout(
                now,
                SILENCE_TIMEOUT,
                Duration::from_millis(extension_ms),
                defers_ping,
            ) {
                ping_times.push((now - start_time).as_millis());
            }
            if silence.is_confirmed() {
                return (ping_times, (now - start_time).as_millis());
            }
        }
    }

    #[test]
    fn one_unanswered_ping_confirms_the_silence() {
        assert_eq!(run_timers(0, 0, false), (vec![125], 250));
    }

    #[test]
    fn late_timers_do_not_shorten_the_time_for_the_answer() {
        assert_eq!(run_timers(1000, 0, false), (vec![1125], 3250));
    }

    #[test]
    fn reported_queue_postpones_the_ping_and_its_answer() {
        assert_eq!(run_timers(0, 300, false), (vec![425], 850));
    }

    #[test]
    fn deferred_ping_has_the_same_time_for_its_answer() {
        assert_eq!(run_timers(0, 0, true), (vec![500], 625));
    }
}
