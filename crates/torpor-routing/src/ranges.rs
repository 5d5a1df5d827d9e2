//! Operations on sets of key ranges.

use std::collections::BTreeMap;

pub use torpor_proto::keys::merge_ranges;
use torpor_proto::{Key, KeyRange};

/// Yields the parts of `range` below and above `removed`, which overlaps it.
pub fn subtract_range(
    range: &KeyRange,
    removed: &KeyRange,
) -> impl Iterator<Item = KeyRange> + use<> {
    let below = (range.start < removed.start)
        .then(|| KeyRange::new(range.start.clone(), removed.start.clone()));
    let above = (!removed.end.is_empty() && range.ends_after(&removed.end))
        .then(|| KeyRange::new(removed.end.clone(), range.end.clone()));
    below.into_iter().chain(above)
}

/// Yields the values that overlap `range`. They have disjoint ranges, and are keyed by the start.
pub fn find_overlapping<'a, T>(
    values: &'a BTreeMap<Key, T>,
    range: &'a KeyRange,
    get_range: impl Fn(&T) -> &KeyRange,
) -> impl Iterator<Item = &'a T> {
    let preceding = values.range::<Key, _>(..&range.start).next_back();
    let preceding = preceding.filter(|(_, value)| get_range(value).ends_after(&range.start));
    let following = values.range::<Key, _>(&range.start..);
    let following = following.take_while(|(start, _)| range.ends_after(start));
    preceding.into_iter().chain(following).map(|(_, value)| value)
}
