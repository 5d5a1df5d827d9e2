//! Decides when a connection is silent: only after a ping has left, and the socket has been read
//! since that was overdue. So a busy or paused process does not blame its own delay on the node.

use std::time::{Duration, Instant};

use torpor_routing::MAX_PING_DELAY;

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
        ping_time: Instant,
    },
    Pinged {
        deadline: Instant,
    },
    Overdue {
        deadline: Instant,
    },
    Confirmed,
}

impl Silence {
    pub fn get_deadline(self) -> Option<Instant> {
        match self {
            Self::Waiting { ping_time, .. } => Some(ping_time),
            Self::Pinged { deadline } | Self::Overdue { deadline } => Some(deadline),
            Self::Idle | Self::Confirmed => None,
        }
    }

    pub fn expect_reply(&mut self, now: Instant) {
        if *self == Self::Idle {
            *self = Self::Waiting { start_time: now, ping_time: now + PING_DELAY };
        }
    }

    pub fn record_ping(&mut self, now: Instant) {
        if let Self::Waiting { start_time, .. } = *self {
            let deadline = (start_time + SILENCE_TIMEOUT).max(now + PING_DELAY);
            *self = Self::Pinged { deadline: deadline - CONFIRMATION_DELAY };
        }
    }

    /// Returns whether the connection must send a ping. While `is_watched` returns true, it leaves that
    /// to the router, which limits the pings of the whole client.
    pub fn handle_timeout(&mut self, now: Instant, is_watched: impl FnOnce() -> bool) -> bool {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return false;
        }
        *self = match *self {
            Self::Waiting { start_time, .. } => {
                if now - start_time >= MAX_PING_DELAY + SILENCE_TIMEOUT || !is_watched() {
                    self.record_ping(now);
                    return true;
                }
                Self::Waiting { start_time, ping_time: now + SILENCE_TIMEOUT }
            }
            Self::Pinged { .. } => Self::Overdue { deadline: now + CONFIRMATION_DELAY },
            _ => Self::Confirmed,
        };
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when each ping is due, and when the silence is confirmed.
    fn run_timers(timer_delay_ms: u64, is_watched: bool) -> (Vec<u128>, u128) {
        let (start_time, mut silence, mut ping_times) = (Instant::now(), Silence::Idle, Vec::new());
        silence.expect_reply(start_time);
        loop {
            let now = silence.get_deadline().unwrap() + Duration::from_millis(timer_delay_ms);
            if silence.handle_timeout(now, || is_watched) {
                ping_times.push((now - start_time).as_millis());
            }
            if silence == Silence::Confirmed {
                return (ping_times, (now - start_time).as_millis());
            }
        }
    }

    #[test]
    fn one_unanswered_ping_confirms_the_silence() {
        assert_eq!(run_timers(0, false), (vec![125], 250));
    }

    #[test]
    fn late_timers_do_not_shorten_the_time_for_the_answer() {
        assert_eq!(run_timers(1000, false), (vec![1125], 3250));
    }

    #[test]
    fn watched_call_causes_no_ping_before_that_of_the_router() {
        assert!(run_timers(0, true).0[0] > MAX_PING_DELAY.as_millis());
    }
}
