//! Decides when a peer is dialed, and on which lanes.
//!
//! The lanes of a peer that answers are dialed together. Once a dial has stayed unanswered, one lane at a
//! time probes the peer, at growing intervals. So the dials follow neither the lanes nor the frames.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::message::Lane;

/// The least time between two dials of one lane.
const MIN_INTERVAL: Duration = Duration::from_millis(250);

/// What an unreachable peer costs this node, which limits the backoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerImportance {
    /// A neighbor, a placement member, or a possible witness of a starting node.
    Essential,
    /// Any other store. Its calls have other replicas, or a proxy.
    Optional,
}

impl PeerImportance {
    /// TCP repeats each dial's first packet after 1 s. So an essential peer is probed every 200 ms.
    fn get_max_interval(self) -> Duration {
        match self {
            Self::Essential => MIN_INTERVAL * 8 / 5,
            Self::Optional => MIN_INTERVAL * 32 / 5,
        }
    }
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Answered,
    /// Every lane may be dialed until `probe_time`.
    Dialing {
        probe_time: MonotonicTime,
    },
    Probing {
        probe_time: MonotonicTime,
        interval: Duration,
    },
}

#[derive(Default)]
pub struct DialSchedule {
    phase: Phase,
    /// When each lane may be dialed again.
    lane_times: BTreeMap<Lane, MonotonicTime>,
}

impl DialSchedule {
    /// A connection to the peer has been opened, by either end.
    pub fn handle_connection(&mut self) {
        self.phase = Phase::Answered;
    }

    /// Returns when the peer is next probed, if it has an unanswered dial.
    pub fn find_probe_time(&self) -> Option<MonotonicTime> {
        match self.phase {
            Phase::Answered => None,
            Phase::Dialing { probe_time } | Phase::Probing { probe_time, .. } => Some(probe_time),
        }
    }

    /// Returns when the first of `lanes` is due.
    pub fn find_dial_time(&self, lanes: &[Lane]) -> Option<MonotonicTime> {
        let lane_time = lanes.iter().map(|lane| self.get_lane_time(*lane)).min()?;
        Some(match self.phase {
            Phase::Probing { probe_time, .. } => lane_time.max(probe_time),
            Phase::Answered | Phase::Dialing { .. } => lane_time,
        })
    }

    /// Returns those of `lanes`, which all need a connection, that are dialed now.
    pub fn take_due_lanes(
        &mut self,
        now: MonotonicTime,
        lanes: &[Lane],
        importance: PeerImportance,
    ) -> Vec<Lane> {
        if self.find_dial_time(lanes).is_none_or(|time| now < time) {
            return Vec::new();
        }
        let mut due_lanes = lanes.to_vec();
        due_lanes.retain(|lane| now >= self.get_lane_time(*lane));
        let start_probe = |interval: Duration| {
            let interval = (2 * interval).min(importance.get_max_interval());
            Phase::Probing { probe_time: now + interval, interval }
        };
        self.phase = match self.phase {
            Phase::Answered => Phase::Dialing { probe_time: now + MIN_INTERVAL },
            Phase::Dialing { probe_time } if now < probe_time => self.phase,
            Phase::Dialing { .. } => start_probe(MIN_INTERVAL),
            Phase::Probing { interval, .. } => start_probe(interval),
        };
        if let Phase::Probing { .. } = self.phase {
            due_lanes.sort_by_key(|lane| self.get_lane_time(*lane));
            due_lanes.truncate(1);
        }
        self.lane_times.extend(due_lanes.iter().map(|lane| (*lane, now + MIN_INTERVAL)));
        due_lanes
    }

    fn get_lane_time(&self, lane: Lane) -> MonotonicTime {
        self.lane_times.get(&lane).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LANES: [Lane; 4] = [Lane::Interactive, Lane::Bulk, Lane::Control, Lane::Worker(0)];

    /// Returns the time of each dial in the first `duration_ms`, while every lane needs a connection.
    fn list_dial_times_ms(
        schedule: &mut DialSchedule,
        importance: PeerImportance,
        duration_ms: u64,
    ) -> Vec<u64> {
        let dials = (0..duration_ms).flat_map(|time_ms| {
            let lanes = schedule.take_due_lanes(MonotonicTime(1000 * time_ms), &LANES, importance);
            lanes.into_iter().map(move |_| time_ms)
        });
        dials.collect()
    }

    #[test]
    fn silent_peer_is_probed_on_one_lane_with_backoff() {
        let list_times = |importance, duration_ms| {
            list_dial_times_ms(&mut DialSchedule::default(), importance, duration_ms)
        };
        assert_eq!(list_times(PeerImportance::Essential, 1500), [0, 0, 0, 0, 250, 650, 1050, 1450]);
        assert_eq!(
            list_times(PeerImportance::Optional, 5000),
            [0, 0, 0, 0, 250, 750, 1750, 3350, 4950]
        );
    }

    #[test]
    fn connection_ends_the_backoff_of_every_lane() {
        let mut schedule = DialSchedule::default();
        list_dial_times_ms(&mut schedule, PeerImportance::Optional, 4000);
        let now = MonotonicTime(4_000_000);
        assert_eq!(schedule.take_due_lanes(now, &LANES, PeerImportance::Optional), []);
        schedule.handle_connection();
        assert_eq!(schedule.take_due_lanes(now, &LANES, PeerImportance::Optional), LANES);
    }

    #[test]
    fn lane_that_loses_each_connection_is_dialed_at_a_bounded_rate() {
        let mut schedule = DialSchedule::default();
        let dials = (0..1000).flat_map(|time_ms| {
            schedule.handle_connection();
            schedule.take_due_lanes(
                MonotonicTime(1000 * time_ms),
                &LANES[..1],
                PeerImportance::Essential,
            )
        });
        assert_eq!(dials.count(), 4);
    }
}
