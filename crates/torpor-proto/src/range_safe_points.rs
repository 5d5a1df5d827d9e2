//! The collection of the keys that no named feed holds, while a feed holds others.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::placement::GcSafePoint;
use crate::{Error, Key, KeyRange, Timestamp};

/// A timestamp for each key, which never decreases. Reads and feeds of the key below it are refused.
/// Of the key's versions at or below it, only the newest is needed, and not even that if it is a deletion.
///
/// It matters only where it is above [`GcSafePoint::history_ts`], which is the lowest timestamp
/// that any named feed holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSafePoints {
    /// Ascending by key. Each timestamp applies from its key up to the next one, and differs from the
    /// previous one. Earlier keys have timestamp zero.
    steps: Arc<[(Key, Timestamp)]>,
}

impl RangeSafePoints {
    /// Gives `inside_ts` to the keys of the sorted and disjoint `ranges`, and `outside_ts` to others.
    pub fn from_ranges(ranges: &[KeyRange], inside_ts: Timestamp, outside_ts: Timestamp) -> Self {
        Self::from_steps(build_range_steps(ranges, inside_ts, outside_ts))
    }

    fn from_steps(steps: Vec<Step>) -> Self {
        Self { steps: steps.into_iter().map(|(key, timestamp)| (key.clone(), timestamp)).collect() }
    }

    fn borrow_steps(&self) -> impl Iterator<Item = Step<'_>> {
        self.steps.iter().map(|(key, timestamp)| (key, *timestamp))
    }

    /// Returns the higher timestamp of each key.
    pub fn merge(&self, other: &Self) -> Self {
        Self::from_steps(combine_steps(self.borrow_steps(), other.borrow_steps(), Timestamp::max))
    }

    /// Raises each key to the lowest timestamp of the `holds` that cover it, but at most to `max_ts`.
    /// The ranges of one hold are sorted and disjoint.
    pub fn raise_to_holds(&self, holds: &[(Vec<KeyRange>, Timestamp)], max_ts: Timestamp) -> Self {
        let limits = build_hold_steps(holds, max_ts);
        Self::from_steps(combine_steps(self.borrow_steps(), limits, Timestamp::max))
    }

    /// Sets the keys outside `range` to zero.
    pub fn restrict_to(&self, range: &KeyRange) -> Self {
        let mask = build_range_steps(std::slice::from_ref(range), Timestamp::MAX, Timestamp::ZERO);
        let steps = self.steps[self.count_steps_through(&range.start).saturating_sub(1)..].iter();
        let steps = steps.map(|(key, ts)| (key, *ts)).take_while(|(key, _)| range.ends_after(key));
        Self::from_steps(combine_steps(steps, mask, Timestamp::min))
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

    /// Returns the highest timestamp of any key in `range`.
    pub fn get_range_ts(&self, range: &KeyRange) -> Timestamp {
        self.fold_range(range, Timestamp::max)
    }

    /// Returns the lowest timestamp of any key in `range`.
    pub fn get_min_range_ts(&self, range: &KeyRange) -> Timestamp {
        self.fold_range(range, Timestamp::min)
    }

    fn fold_range(
        &self,
        range: &KeyRange,
        combine: fn(Timestamp, Timestamp) -> Timestamp,
    ) -> Timestamp {
        let later_steps = self.steps[self.count_steps_through(&range.start)..].iter();
        let inner_steps = later_steps.take_while(|(start, _)| range.ends_after(start));
        inner_steps.map(|step| step.1).fold(self.get_key_ts(&range.start), combine)
    }

    /// Refuses a read of `range`, or the start of its feed, if a key's history may be incomplete.
    pub fn check_history(&self, range: &KeyRange, timestamp: Timestamp) -> Result<(), Error> {
        let history_ts = self.get_range_ts(range);
        GcSafePoint { history_ts, first_try_ms: 0 }.check_history(timestamp)
    }
}

type Step<'a> = (&'a Key, Timestamp);

static FIRST_KEY: Key = Key::new();

/// Of several steps with one key, the last counts.
fn push_step<'a>(steps: &mut Vec<Step<'a>>, key: &'a Key, timestamp: Timestamp) {
    steps.pop_if(|(last_key, _)| *last_key == key);
    if steps.last().map_or(Timestamp::ZERO, |(_, last_ts)| *last_ts) != timestamp {
        steps.push((key, timestamp));
    }
}

fn build_range_steps(
    ranges: &[KeyRange],
    inside_ts: Timestamp,
    outside_ts: Timestamp,
) -> Vec<Step<'_>> {
    let mut steps = Vec::new();
    push_step(&mut steps, &FIRST_KEY, outside_ts);
    for range in ranges {
        push_step(&mut steps, &range.start, inside_ts);
        if !range.end.is_empty() {
            push_step(&mut steps, &range.end, outside_ts);
        }
    }
    steps
}

/// Halving `holds` visits each step once per level, instead of once per hold.
fn build_hold_steps(holds: &[(Vec<KeyRange>, Timestamp)], max_ts: Timestamp) -> Vec<Step<'_>> {
    match holds {
        [] => build_range_steps(&[], max_ts, max_ts),
        [(ranges, held_ts)] => build_range_steps(ranges, max_ts.min(*held_ts), max_ts),
        _ => {
            let (left, right) = holds.split_at(holds.len() / 2);
            let [left, right] = [left, right].map(|half| build_hold_steps(half, max_ts));
            combine_steps(left, right, Timestamp::min)
        }
    }
}

/// Applies `choose` to the two timestamps of each key, in one pass.
fn combine_steps<'a>(
    left: impl IntoIterator<Item = Step<'a>>,
    right: impl IntoIterator<Item = Step<'a>>,
    choose: impl Fn(Timestamp, Timestamp) -> Timestamp,
) -> Vec<Step<'a>> {
    let (mut left, mut right) = (left.into_iter().peekable(), right.into_iter().peekable());
    let (mut left_ts, mut right_ts) = (Timestamp::ZERO, Timestamp::ZERO);
    let mut steps = Vec::with_capacity(left.size_hint().0 + right.size_hint().0);
    while let Some(key) = left.peek().into_iter().chain(right.peek()).map(|step| step.0).min() {
        left_ts = left.next_if(|step| step.0 == key).map_or(left_ts, |step| step.1);
        right_ts = right.next_if(|step| step.0 == key).map_or(right_ts, |step| step.1);
        push_step(&mut steps, key, choose(left_ts, right_ts));
    }
    steps
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_timestamps(points: &RangeSafePoints) -> [u64; 6] {
        ["a", "b", "bz", "c", "d", "e"].map(|key| points.get_key_ts(key.as_bytes()).0)
    }

    /// One feed holds `[b, d)` at 20, and another holds the keys from `c` on at 50.
    fn build_points() -> RangeSafePoints {
        let holds = [
            (vec![KeyRange::new("b", "d")], Timestamp(20)),
            (vec![KeyRange::new("c", "")], Timestamp(50)),
        ];
        RangeSafePoints::default().raise_to_holds(&holds, Timestamp(90))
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
            build_points().merge(&RangeSafePoints::from_ranges(&[], Timestamp::ZERO, Timestamp(ts)))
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
