//! Keys and key ranges.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A user key. Never empty, except as a bound of a [`KeyRange`].
pub type Key = Bytes;
pub type Value = Bytes;

/// The keys in `[start, end)`. An empty `end` is unbounded, so the default is the whole key space.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl KeyRange {
    pub fn new(start: impl Into<Key>, end: impl Into<Key>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    /// Returns the range that holds only `key`.
    pub fn from_key(key: &[u8]) -> Self {
        let end = get_successor(key);
        Self { start: end.slice(..key.len()), end }
    }

    /// Returns the range of the keys that start with `prefix`.
    pub fn from_prefix(prefix: &[u8]) -> Self {
        let mut end = prefix.to_vec();
        while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
        if let Some(last_byte) = end.last_mut() {
            *last_byte += 1;
        }
        Self::new(prefix.to_vec(), end)
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    /// Returns the key of a range that holds exactly one.
    pub fn as_single_key(&self) -> Option<&Key> {
        (self.end.strip_suffix(&[0]) == Some(&self.start[..])).then_some(&self.start)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.is_empty() || key < &self.end[..]
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.ends_after(key)
    }

    pub fn contains_range(&self, other: &Self) -> bool {
        self.start <= other.start
            && (self.end.is_empty() || (!other.end.is_empty() && other.end <= self.end))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let start = (&self.start).max(&other.start);
        self.ends_after(start) && other.ends_after(start)
    }

    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let start = (&self.start).max(&other.start);
        let end = if !other.end.is_empty() && self.ends_after(&other.end) {
            &other.end
        } else {
            &self.end
        };
        self.overlaps(other).then(|| Self::new(start.clone(), end.clone()))
    }

    /// Returns the parts of this range that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Vec<Self> {
        let Some(Self { start, end }) = self.intersect(other) else { return vec![self.clone()] };
        let head = (start != self.start).then(|| Self::new(self.start.clone(), start));
        let tail = (end != self.end).then(|| Self::new(end, self.end.clone()));
        head.into_iter().chain(tail).collect()
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[\"{}\", \"{}\")", self.start.escape_ascii(), self.end.escape_ascii())
    }
}

/// Returns the smallest key above `key`.
pub fn get_successor(key: &[u8]) -> Key {
    [key, &[0]].concat().into()
}

/// Returns sorted, disjoint and non-empty ranges that hold the same keys as `ranges`.
pub fn merge_ranges(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by(|left, right| left.start.cmp(&right.start));
    ranges.dedup_by(|next, merged| {
        let is_connected = merged.ends_after(&next.start) || merged.end == next.start;
        if is_connected && !merged.end.is_empty() && next.ends_after(&merged.end) {
            merged.end = next.end.clone();
        }
        is_connected
    });
    ranges
}

/// Returns the parts of `ranges` that are not in `removed`. All three are sorted and disjoint.
pub fn subtract_ranges(ranges: &[KeyRange], removed: &[KeyRange]) -> Vec<KeyRange> {
    let mut parts = Vec::new();
    for range in ranges {
        parts.push(range.clone());
        let first_index = removed.partition_point(|other| !other.ends_after(&range.start));
        for other in removed[first_index..].iter().take_while(|other| other.overlaps(range)) {
            let last_part = parts.pop().expect("the part that `other` overlaps remains");
            parts.extend(last_part.subtract(other));
        }
    }
    parts
}

/// Escapes backslashes, control characters and invalid UTF-8, so that data can neither forge a line
/// nor drive the terminal.
pub fn escape_bytes(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character.is_control() || character == '\\' {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_range_carries_over_maximal_bytes() {
        assert_eq!(KeyRange::from_prefix(b"a\xff"), KeyRange::new(&b"a\xff"[..], "b"));
        assert_eq!(KeyRange::from_prefix(b"\xff"), KeyRange::new(&b"\xff"[..], ""));
        assert_eq!(KeyRange::from_prefix(b""), KeyRange::default());
    }

    #[test]
    fn intersection_treats_empty_end_as_unbounded() {
        let unbounded = KeyRange::new("c", "");
        assert_eq!(unbounded.intersect(&KeyRange::new("a", "e")), Some(KeyRange::new("c", "e")));
        assert_eq!(KeyRange::new("a", "e").intersect(&unbounded), Some(KeyRange::new("c", "e")));
        assert_eq!(unbounded.intersect(&KeyRange::default()), Some(unbounded.clone()));
        assert_eq!(unbounded.intersect(&KeyRange::new("a", "c")), None);
    }

    #[test]
    fn single_key_range_excludes_extensions_of_the_key() {
        let range = KeyRange::from_key(b"a");
        assert_eq!(range.as_single_key().unwrap(), "a");
        assert!(range.contains(b"a") && !range.contains(b"a\0"));
        assert_eq!(KeyRange::new("a", "b").as_single_key(), None);
    }
}
