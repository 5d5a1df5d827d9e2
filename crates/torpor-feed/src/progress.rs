//! The timestamp up to which a feed has the changes of each key.

use std::collections::BinaryHeap;

use torpor_proto::{Key, KeyRange, Timestamp};

#[derive(Clone)]
pub(crate) struct Progress {
    /// Applies to every key.
    min_ts: Timestamp,
    pub max_ts: Timestamp,
    /// Ascending. Each timestamp applies from its key up to the next entry's.
    steps: Vec<(Key, Timestamp)>,
}

impl Progress {
    /// `spans` may overlap. A checkpoint is input, so this takes O(n log n) for any `spans`.
    pub fn new(min_ts: Timestamp, spans: impl Iterator<Item = (KeyRange, Timestamp)>) -> Self {
        let mut spans = Vec::from_iter(spans.filter(|(_, timestamp)| *timestamp > min_ts));
        spans.sort_unstable_by(|left, right| left.0.start.cmp(&right.0.start));
        let ends = spans.iter().map(|(range, _)| &range.end).filter(|end| !end.is_empty());
        let mut bounds = Vec::from_iter(spans.iter().map(|(range, _)| &range.start).chain(ends));
        bounds.sort_unstable();
        bounds.dedup();
        let (mut started_spans, mut started_count) = (BinaryHeap::new(), 0);
        let steps = bounds.into_iter().map(|key| {
            while let Some((_, timestamp)) = spans.get(started_count).filter(|it| it.0.start <= key)
            {
                started_spans.push((*timestamp, started_count));
                started_count += 1;
            }
            while started_spans.peek().is_some_and(|(_, index)| !spans[*index].0.ends_after(key)) {
                started_spans.pop();
            }
            (key.clone(), started_spans.peek().map_or(min_ts, |(timestamp, _)| *timestamp))
        });
        let max_ts = spans.iter().map(|(_, timestamp)| *timestamp).fold(min_ts, Timestamp::max);
        Self { min_ts, max_ts, steps: steps.collect() }
    }

    pub fn contains_change(&self, key: &Key, commit_ts: Timestamp) -> bool {
        commit_ts <= self.min_ts
            || self.steps[..self.steps.partition_point(|(start, _)| start <= key)]
                .last()
                .is_some_and(|(_, timestamp)| commit_ts <= *timestamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_has_the_highest_timestamp_of_its_spans() {
        let spans = [("d", "", 20), ("b", "f", 30), ("c", "d", 40), ("a", "b", 5), ("y", "x", 50)];
        let spans = spans.map(|(start, end, ts)| (KeyRange::new(start, end), Timestamp(ts)));
        let progress = Progress::new(Timestamp(10), spans.into_iter());
        let expected = [("a", 10), ("b", 30), ("c", 40), ("e", 30), ("f", 20), ("z", 20)];
        for (key, expected_ts) in expected {
            let contains = |ts| progress.contains_change(&key.into(), Timestamp(ts));
            assert!(contains(expected_ts) && !contains(expected_ts + 1), "key {key}");
        }
    }

    #[test]
    fn overlapping_spans_take_one_step_for_each_distinct_bound() {
        let spans = (1..=300_000).map(|ts| (KeyRange::new("a", "b"), Timestamp(ts)));
        let progress = Progress::new(Timestamp::ZERO, spans);
        let expected = [("a".into(), Timestamp(300_000)), ("b".into(), Timestamp::ZERO)];
        assert_eq!(progress.steps, expected);
    }
}
