//! The replicated list of [timelines](torpor_proto::timeline), and the check of a position against it.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_proto::timeline::{
    HistoryPosition, LEGACY_DIGEST_INTERVAL, Restart, Timeline, TimelineId, TimelineRecord,
    TimelineStatus, UnprovenRestart,
};
use torpor_proto::{Error, Timestamp};

/// About 80 KB of an image. The list is longer only while the retained history has more timelines.
const MAX_TIMELINES: usize = 4096;
/// A recovery of release 0.2.0 started its timeline this far above the stores' saved timestamps.
const LEGACY_RECOVERY_MARGIN: Duration = Duration::from_secs(3);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Timelines {
    /// Ascending by ID.
    entries: VecDeque<Timeline>,
    /// From this timeline on, a valid position after an outage has a timeline from after that outage.
    /// Before it, feeds of an older version ran, whose checkpoints kept the timeline of their start.
    #[serde(skip)]
    pub first_strict_id: Option<TimelineId>,
    /// Ascending by ID. Earlier releases recorded none, so they started every timeline before the first.
    #[serde(skip)]
    pub restarts: Vec<Restart>,
}

impl Timelines {
    pub fn from_record(record: TimelineRecord) -> Self {
        let TimelineRecord { timelines, first_strict_id, restarts, bound_ts: _ } = record;
        Self { entries: timelines.into(), first_strict_id, restarts }
    }

    pub fn get_record(&self, bound_ts: Timestamp) -> TimelineRecord {
        let (timelines, first_strict_id) = (self.entries.clone().into(), self.first_strict_id);
        TimelineRecord { timelines, first_strict_id, restarts: self.restarts.clone(), bound_ts }
    }

    /// Keeps every timeline and outage above `history_ts`, where a feed can still start.
    pub fn add_timeline(&mut self, timeline: Timeline, history_ts: Timestamp) {
        // The time before the creation of the cluster is no outage.
        let is_contiguous = timeline.is_contiguous && timeline.previous_end_ts > Timestamp::ZERO;
        self.entries.push_back(Timeline { is_contiguous, ..timeline });
        while self.entries.len() > MAX_TIMELINES && self.entries[1].id.0 <= history_ts {
            self.entries.pop_front();
            (self.entries[0].previous_end_ts, self.entries[0].is_contiguous) =
                (Timestamp::ZERO, false);
        }
    }

    /// Refuses a position that is provably from another history. Returns `None` if it is provably from
    /// this one, or names no timeline.
    pub fn check_position(
        &self,
        position: HistoryPosition,
        current_ts: Timestamp,
    ) -> Result<Option<UnprovenRestart>, Error> {
        let timestamp = position.timestamp;
        if self.is_timeline_abandoned(position.timeline)
            || self.is_timestamp_abandoned(position)
            || self.has_missed_outage(position)
        {
            return Err(position.create_abandoned_error());
        }
        if timestamp > current_ts {
            return Err(Error::InvalidArgument(format!(
                "timestamp {timestamp} is in the future; the cluster's current timestamp is \
                 {current_ts}"
            )));
        }
        let is_unproven = |it: &UnprovenRestart| {
            position.bound_ts == Timestamp::ZERO || !it.restart.has_reached(position.bound_ts)
        };
        Ok(self.find_next_restart(position).filter(is_unproven))
    }

    /// What has survived the first restart is on every later disk, so only that one counts.
    fn find_next_restart(&self, position: HistoryPosition) -> Option<UnprovenRestart> {
        let HistoryPosition { timeline, timestamp, .. } = position;
        let index = self.restarts.partition_point(|restart| restart.id <= timeline);
        let restart = *self.restarts.get(index).filter(|_| timeline != TimelineId::UNKNOWN)?;
        if index > 0 {
            return Some(UnprovenRestart { restart, is_legacy: false });
        }
        let earlier_restart = (self.list_from(timeline.0.next().max(timestamp)))
            .take_while(|it| it.id < restart.id)
            .find_map(infer_legacy_restart);
        let restart = earlier_restart.unwrap_or(restart);
        (!restart.has_reached(timestamp.saturating_add(LEGACY_DIGEST_INTERVAL)))
            .then_some(UnprovenRestart { restart, is_legacy: true })
    }

    /// `history_ts` is the start of the retained history.
    pub fn get_status(&self, history_ts: Timestamp, current_ts: Timestamp) -> TimelineStatus {
        let timeline = self.entries.back().map_or(TimelineId::UNKNOWN, |timeline| timeline.id);
        let outages = self.list_from(history_ts).filter_map(Timeline::get_outage).collect();
        let restart_id = self.restarts.last().map_or(TimelineId::UNKNOWN, |restart| restart.id);
        TimelineStatus { timeline, current_ts, outages, restart_id, ..Default::default() }
    }

    /// Returns the timestamp that is `duration` before `end_ts`, if the outages do not count.
    pub fn subtract_uptime(&self, end_ts: Timestamp, duration: Duration) -> Timestamp {
        let mut start_ts = end_ts.saturating_sub(duration);
        let outages = self.entries.iter().rev().filter_map(Timeline::get_outage);
        for outage in outages.skip_while(|outage| outage.from_ts >= end_ts) {
            if outage.to_ts <= start_ts {
                break;
            }
            let outage_ms = outage.to_ts.min(end_ts).physical_ms() - outage.from_ts.physical_ms();
            start_ts = start_ts.saturating_sub(Duration::from_millis(outage_ms));
        }
        start_ts
    }

    fn is_timeline_abandoned(&self, id: TimelineId) -> bool {
        let is_possible =
            |next: &Timeline| next.id == id || !next.is_contiguous && next.previous_end_ts < id.0;
        id != TimelineId::UNKNOWN && !self.list_from(id.0).next().is_some_and(is_possible)
    }

    /// A position in an outage of this history has a later timeline. One of release 0.1.0 has none, but
    /// precedes every outage of its history, since that release recorded none.
    fn is_timestamp_abandoned(
        &self,
        HistoryPosition { timeline, timestamp, .. }: HistoryPosition,
    ) -> bool {
        let outage = self.list_from(timestamp).next().and_then(Timeline::get_outage);
        timestamp > timeline.0 && outage.is_some_and(|outage| outage.contains(timestamp))
    }

    /// Detects a history that was still running when this one resumed from a copy of it.
    fn has_missed_outage(
        &self,
        HistoryPosition { timeline, timestamp, .. }: HistoryPosition,
    ) -> bool {
        let Some(first_strict_id) = self.first_strict_id else { return false };
        let later =
            self.list_from(timeline.0.max(first_strict_id.0)).filter(|it| it.id != timeline);
        timeline != TimelineId::UNKNOWN
            && later.take_while(|it| it.id.0 <= timestamp).any(|it| it.get_outage().is_some())
    }

    /// Lists the timelines whose IDs are at least `timestamp`.
    fn list_from(&self, timestamp: Timestamp) -> impl Iterator<Item = &Timeline> {
        self.entries.range(self.entries.partition_point(|timeline| timeline.id.0 < timestamp)..)
    }
}

/// Under release 0.2.0, any outage or recovery can have followed a rollback.
fn infer_legacy_restart(timeline: &Timeline) -> Option<Restart> {
    let reached_ts = match timeline.is_contiguous {
        true => timeline.get_outage()?.from_ts,
        false => timeline.id.0.saturating_sub(LEGACY_RECOVERY_MARGIN),
    };
    Some(Restart { id: timeline.id, reached_ts })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns zero, or a timestamp that can have been issued at that second.
    fn create_ts(seconds: u64) -> Timestamp {
        Timestamp(Timestamp::from_physical_ms(seconds * 1000).0 + seconds.min(1))
    }

    fn create_timelines(entries: impl IntoIterator<Item = (u64, u64, bool)>) -> Timelines {
        let mut timelines = Timelines::default();
        for (previous_end, start, is_contiguous) in entries {
            let (id, previous_end_ts) = (TimelineId(create_ts(start)), create_ts(previous_end));
            timelines.add_timeline(Timeline { id, previous_end_ts, is_contiguous }, Timestamp::MAX);
        }
        timelines
    }

    fn is_accepted(timelines: &Timelines, timeline_seconds: u64, timestamp: Timestamp) -> bool {
        let timeline = TimelineId(create_ts(timeline_seconds));
        timelines
            .check_position(
                HistoryPosition { timeline, timestamp, ..Default::default() },
                create_ts(100_000),
            )
            .is_ok()
    }

    #[test]
    fn unknown_timeline_is_refused_at_any_timestamp() {
        let timelines = create_timelines([(0, 10, true), (20, 30, true)]);
        for (timeline_seconds, expected) in
            [(0, true), (10, true), (25, false), (30, true), (31, false)]
        {
            assert_eq!(is_accepted(&timelines, timeline_seconds, create_ts(35)), expected);
        }
    }

    #[test]
    fn timestamp_in_an_outage_is_refused_without_a_later_timeline() {
        let timelines = create_timelines([(0, 10, true), (20, 30, true)]);
        for timeline_seconds in [0, 10] {
            for (seconds, expected) in
                [(5, true), (20, true), (25, false), (30, true), (100_001, false)]
            {
                assert_eq!(is_accepted(&timelines, timeline_seconds, create_ts(seconds)), expected);
            }
        }
        let time = Timestamp::from_physical_ms(25_000);
        assert_eq!([0, 10, 30].map(|it| is_accepted(&timelines, it, time)), [false, false, true]);
        assert!(is_accepted(&timelines, 30, create_ts(25)));
    }

    #[test]
    fn position_that_has_missed_an_outage_is_refused_unless_an_older_version_ran() {
        let entries = [(0, 10, true), (20, 30, true), (40, 50, true), (60, 61, true)];
        let mut timelines = create_timelines(entries);
        timelines.first_strict_id = Some(TimelineId(create_ts(50)));
        let check_at =
            |seconds| [0, 10, 30, 50].map(|it| is_accepted(&timelines, it, create_ts(seconds)));
        assert_eq!(check_at(35), [true; 4]);
        assert_eq!(check_at(55), [true, false, false, true]);
        assert_eq!(check_at(65), [true, false, false, true]);
    }

    #[test]
    fn limit_drops_no_timeline_of_the_retained_history() {
        let mut timelines = create_timelines([(0, 10, true), (20, 30, true)]);
        for seconds in 40..5000 {
            let (id, previous_end_ts) = (TimelineId(create_ts(seconds)), create_ts(seconds - 1));
            timelines
                .add_timeline(Timeline { id, previous_end_ts, is_contiguous: true }, create_ts(24));
        }
        assert_eq!([10, 22].map(|it| is_accepted(&timelines, it, create_ts(25))), [false; 2]);
    }

    /// Returns `reached_ts` in seconds, and `is_legacy`. The timelines at 50 and 90 s follow restarts.
    fn find_unproven_restart(seconds: [u64; 3]) -> Option<(u64, bool)> {
        let entries = [(0, 10), (20, 30), (40, 50), (60, 70), (80, 90)];
        let mut timelines = create_timelines(entries.map(|(end, start)| (end, start, true)));
        timelines.restarts = Vec::from([(40, 50), (80, 90)].map(|(end, start)| Restart {
            id: TimelineId(create_ts(start)),
            reached_ts: create_ts(end),
        }));
        let [timeline, timestamp, bound_ts] = seconds.map(create_ts);
        let position = HistoryPosition { timeline: TimelineId(timeline), timestamp, bound_ts };
        let unproven = timelines.check_position(position, create_ts(100)).unwrap()?;
        Some((unproven.restart.reached_ts.physical_ms() / 1000, unproven.is_legacy))
    }

    #[test]
    fn position_before_a_restart_is_proven_only_by_a_bound_that_the_disks_held() {
        assert_eq!(find_unproven_restart([70, 79, 80]), None);
        assert_eq!(find_unproven_restart([90, 79, 0]), None);
        for position in [[70, 79, 0], [70, 79, 81], [50, 51, 0]] {
            assert_eq!(find_unproven_restart(position), Some((80, false)), "{position:?}");
        }
    }

    #[test]
    fn position_of_the_second_release_needs_a_proof_just_before_an_outage() {
        for position in [[10, 15, 0], [10, 19, 20], [30, 19, 0], [30, 35, 0], [0, 19, 0]] {
            assert_eq!(find_unproven_restart(position), None, "{position:?}");
        }
        assert_eq!(find_unproven_restart([10, 19, 0]), Some((20, true)));
        assert_eq!(find_unproven_restart([30, 39, 41]), Some((40, true)));
    }

    #[test]
    fn timelines_that_a_recovery_or_the_limit_dropped_are_accepted() {
        let recovered = create_timelines([(0, 10, true), (20, 30, false)]);
        assert!(is_accepted(&recovered, 25, create_ts(26)));
        assert!(!is_accepted(&recovered, 15, create_ts(26)));
        let truncated = create_timelines((1..5000).map(|index| (10 * index - 5, 10 * index, true)));
        assert_eq!(truncated.entries.len(), MAX_TIMELINES);
        assert!(is_accepted(&truncated, 10, create_ts(49_991)));
        assert!(!is_accepted(&truncated, 10, create_ts(49_987)));
    }
}
