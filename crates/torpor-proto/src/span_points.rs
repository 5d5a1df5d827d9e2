//! The collection of the keys that no named feed holds, while a feed holds others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::placement::CollectionPoint;
use crate::{Error, Key, KeyRange, Timestamp};

/// A timestamp for each key, which never decreases. Reads and feeds of the key below it are refused.
/// Of the key's versions at or below it, only the newest is needed.
///
/// It matters only where it is above [`CollectionPoint::history_ts`], which is the lowest timestamp
/// that any named feed holds. A deletion stays until that passes it, so the rules that depend on
/// collected deletions use `history_ts` alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanPoints {
    /// Ascending by key. Each timestamp applies from its key up to the next one, and differs from the
    /// previous one. Earlier keys have timestamp zero.
    steps: Arc<[(Key, Timestamp)]>,
}

impl SpanPoints {
    /// Gives `inside_ts` to the keys of the sorted and disjoint `ranges`, and `outside_ts` to others.
    pub fn from_ranges(ranges: &[KeyRange], inside_ts: Timestamp, outside_ts: Timestamp) -> Self {
        let mut steps = vec![(Key::new(), outside_ts)];
        for range in ranges {
            steps.push((range.start.clone(), inside_ts));
            steps.extend((!range.end.is_empty()).then(|| (range.end.clone(), outside_ts)));
        }
        Self::from_steps(steps)
    }

    /// Of several steps with one key, the last counts.
    fn from_steps(ascending_steps: impl IntoIterator<Item = (Key, Timestamp)>) -> Self {
        let mut steps: Vec<(Key, Timestamp)> = Vec::new();
        for (key, timestamp) in ascending_steps {
            steps.pop_if(|(last_key, _)| *last_key == key);
            if steps.last().map_or(Timestamp::ZERO, |(_, last_ts)| *last_ts) != timestamp {
                steps.push((key, timestamp));
            }
        }
        Self { steps: steps.into() }
    }

    fn combine(&self, other: &Self, choose: fn(Timestamp, Timestamp) -> Timestamp) -> Self {
        let mut keys = Vec::from_iter(self.steps.iter().chain(&*other.steps).map(|(key, _)| key));
        keys.sort();
        let to_step =
            |key: &Key| (key.clone(), choose(self.get_key_ts(key), other.get_key_ts(key)));
        Self::from_steps(keys.into_iter().map(to_step))
    }

    /// Returns the higher timestamp of each key.
    pub fn merge(&self, other: &Self) -> Self {
        self.combine(other, Timestamp::max)
    }

    /// Lowers the keys of the sorted and disjoint `ranges` to `max_ts`.
    pub fn limit_ranges(&self, ranges: &[KeyRange], max_ts: Timestamp) -> Self {
        self.combine(&Self::from_ranges(ranges, max_ts, Timestamp::MAX), Timestamp::min)
    }

    /// Sets the keys outside `range` to zero.
    pub fn restrict_to(&self, range: &KeyRange) -> Self {
        let mask = Self::from_ranges(std::slice::from_ref(range), Timestamp::MAX, Timestamp::ZERO);
        self.combine(&mask, Timestamp::min)
    }

    pub fn list_steps(&self) -> &[(Key, Timestamp)] {
        &self.steps
    }

    fn count_steps_through(&self, key: &[u8]) -> usize {
        self.steps.partition_point(|(start, _)| **start <= *key)
    }

    pub fn get_key_ts(&self, key: &[u8]) -> Timestamp {
        let index = self.count_steps_through(key).checked_sub(1);
        index.map_or(Timestamp::ZERO, |index| self.steps[index].1)
    }

    /// Returns the highest timestamp of any key.
    pub fn get_max_ts(&self) -> Timestamp {
        self.steps.iter().map(|(_, timestamp)| *timestamp).max().unwrap_or_default()
    }

    /// Refuses a read of `range`, or the start of its feed, if a key's history may be incomplete.
    pub fn check_history(&self, range: &KeyRange, timestamp: Timestamp) -> Result<(), Error> {
        let later_steps = self.steps[self.count_steps_through(&range.start)..].iter();
        let inner_steps = later_steps.take_while(|(start, _)| range.ends_after(start));
        let history_ts =
            inner_steps.fold(self.get_key_ts(&range.start), |max_ts, step| max_ts.max(step.1));
        CollectionPoint { history_ts, first_try_ms: 0 }.check_history(timestamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_timestamps(points: &SpanPoints) -> [u64; 6] {
        ["a", "b", "bz", "c", "d", "e"].map(|key| points.get_key_ts(key.as_bytes()).0)
    }

    /// One feed holds `[b, d)` at 20, and another holds the keys from `c` on at 50.
    fn build_points() -> SpanPoints {
        SpanPoints::from_ranges(&[], Timestamp::ZERO, Timestamp(90))
            .limit_ranges(&[KeyRange::new("b", "d")], Timestamp(20))
            .limit_ranges(&[KeyRange::new("c", "")], Timestamp(50))
    }

    #[test]
    fn key_has_the_lowest_limit_that_covers_it() {
        assert_eq!(list_timestamps(&build_points()), [90, 20, 20, 20, 50, 50]);
        let restricted = build_points().restrict_to(&KeyRange::new("bz", "e"));
        assert_eq!(list_timestamps(&restricted), [0, 0, 20, 20, 50, 0]);
    }

    #[test]
    fn merge_never_lowers_a_key_and_joins_equal_steps() {
        let merge_with = |ts| {
            build_points().merge(&SpanPoints::from_ranges(&[], Timestamp::ZERO, Timestamp(ts)))
        };
        assert_eq!(list_timestamps(&merge_with(30)), [90, 30, 30, 30, 50, 50]);
        assert_eq!(merge_with(100).list_steps(), [(Key::new(), Timestamp(100))]);
    }

    #[test]
    fn range_is_refused_if_any_of_its_keys_is_collected() {
        let is_retained = |start: &'static str, end: &'static str, timestamp| {
            build_points().check_history(&KeyRange::new(start, end), Timestamp(timestamp)).is_ok()
        };
        assert!(is_retained("b", "d", 20) && is_retained("b", "", 50));
        assert!(!is_retained("b", "d", 19));
        assert!(!is_retained("az", "d", 89));
        assert!(!is_retained("b", "d\0", 49));
    }
}
