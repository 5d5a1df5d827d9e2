//! The key space, cut wherever a region or a subscription has ever had a boundary.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};

use torpor_proto::{Key, KeyRange};

use crate::history::History;

/// In key order. All keys of one span share their region and their resolved timestamp at all times.
pub(super) struct Spans(Vec<KeyRange>);

impl Spans {
    pub fn new(history: &History) -> Self {
        let regions = history.regions.get_changes().iter().map(|(_, region)| &region.range);
        let ranges = regions.chain(history.subscriptions.iter().flat_map(|record| &record.ranges));
        let starts: BTreeSet<_> = ranges.flat_map(|range| [&range.start, &range.end]).collect();
        let ends = starts.iter().skip(1).map(|&key| key.clone()).chain([Key::new()]);
        Self(
            starts
                .iter()
                .zip(ends)
                .map(|(&start, end)| KeyRange::new(start.clone(), end))
                .collect(),
        )
    }

    pub fn find_index(&self, key: &[u8]) -> usize {
        self.0.partition_point(|span| span.start[..] <= *key) - 1
    }

    pub fn find_indexes(&self, range: &KeyRange) -> Range<usize> {
        let first = self.find_index(&range.start);
        first
            ..first
                + self.0[first..].iter().take_while(|span| range.ends_after(&span.start)).count()
    }
}

impl Deref for Spans {
    type Target = [KeyRange];

    fn deref(&self) -> &[KeyRange] {
        &self.0
    }
}
