//! Which keys of the engine are in use. It is the only state that a store's workers share, and they
//! touch it only when a region is created, changed or removed.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use parking_lot::Mutex;
use torpor_proto::{Key, KeyRange};

/// Counts, for every key, its holders: replicas, retained copies, snapshots in transfer, and pending deletions.
#[derive(Clone, Default)]
pub(crate) struct Coverage {
    holders: Arc<Mutex<Counts>>,
    /// Is 1 for the keys whose only holder is a deletion that no crash can undo.
    released: Arc<Mutex<Counts>>,
}

/// Each count holds from its key to the next. Neighboring counts differ, and the first follows 0.
#[derive(Default)]
struct Counts(BTreeMap<Key, u32>);

impl Counts {
    fn get_count_before(&self, key: &Key) -> u32 {
        self.0.range::<Key, _>(..key).next_back().map_or(0, |(_, count)| *count)
    }

    /// Replaces each count in `range` with what `update` returns for it. Returns the parts of the
    /// range whose previous count was `selected_count`.
    fn update(
        &mut self,
        range: &KeyRange,
        selected_count: u32,
        update: impl Fn(u32) -> u32,
    ) -> Vec<KeyRange> {
        let end = (!range.end.is_empty()).then_some(&range.end);
        for key in end.into_iter().chain([&range.start]) {
            let count = self.get_count_before(key);
            self.0.entry(key.clone()).or_insert(count);
        }
        let mut selected = Vec::new();
        let mut redundant_keys = Vec::new();
        let mut previous_count = self.get_count_before(&range.start);
        let bounds = (Included(&range.start), end.map_or(Unbounded, Excluded));
        let mut pieces = self.0.range_mut::<Key, _>(bounds).peekable();
        while let Some((key, count)) = pieces.next() {
            if *count == selected_count {
                let piece_end = pieces.peek().map_or(&range.end, |(next_key, _)| next_key);
                selected.push(KeyRange::new(key.clone(), piece_end.clone()));
            }
            *count = update(*count);
            if std::mem::replace(&mut previous_count, *count) == *count {
                redundant_keys.push(key.clone());
            }
        }
        redundant_keys.extend(end.filter(|end| self.0[*end] == previous_count).cloned());
        for key in redundant_keys {
            self.0.remove(&key);
        }
        selected
    }
}

impl Coverage {
    pub fn add(&self, range: &KeyRange) {
        self.holders.lock().update(range, u32::MAX, |count| count + 1);
    }

    /// Becomes the holder of `range` if none of it has one.
    pub fn try_add_exclusive(&self, range: &KeyRange) -> bool {
        let mut counts = self.holders.lock();
        let is_vacant = counts.update(range, 0, |count| count) == std::slice::from_ref(range);
        if is_vacant {
            counts.update(range, 0, |_| 1);
        }
        is_vacant
    }

    pub fn list_vacant_parts(&self, range: &KeyRange) -> Vec<KeyRange> {
        self.holders.lock().update(range, 0, |count| count)
    }

    /// Lists the parts of `range` that have a single holder.
    pub fn list_unshared_parts(&self, range: &KeyRange) -> Vec<KeyRange> {
        self.holders.lock().update(range, 1, |count| count)
    }

    /// Becomes the holder of the parts of `range` that have none, and returns them.
    pub fn add_vacant_parts(&self, range: &KeyRange) -> Vec<KeyRange> {
        self.holders.lock().update(range, 0, |count| count.max(1))
    }

    /// Rebuilds the tree with full nodes. Insertion in key order leaves them half empty.
    pub fn compact(&self) {
        let counts = &mut self.holders.lock().0;
        *counts = std::mem::take(counts).into_iter().collect();
    }

    pub fn remove(&self, range: &KeyRange) {
        self.holders.lock().update(range, u32::MAX, |count| count - 1);
    }

    pub fn mark_released(&self, range: &KeyRange) {
        self.released.lock().update(range, u32::MAX, |_| 1);
    }

    pub fn is_released(&self, key: &Key) -> bool {
        self.released.lock().0.range::<Key, _>(..=key).next_back().is_some_and(|(_, it)| *it > 0)
    }

    /// Ends the hold of a deletion.
    pub fn remove_deleted(&self, range: &KeyRange) {
        self.released.lock().update(range, u32::MAX, |_| 0);
        self.remove(range);
    }

    /// Removes a holder of `range`, except where it is the last. Returns those parts.
    pub fn remove_unless_last(&self, range: &KeyRange) -> Vec<KeyRange> {
        self.holders.lock().update(range, 1, |count| (count - 1).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_holder_keeps_only_its_own_parts() {
        let coverage = Coverage::default();
        coverage.add(&KeyRange::new("a", ""));
        coverage.add(&KeyRange::new("c", "e"));
        let parts = coverage.remove_unless_last(&KeyRange::new("a", ""));
        assert_eq!(parts, [KeyRange::new("a", "c"), KeyRange::new("e", "")]);
        assert!(!coverage.try_add_exclusive(&KeyRange::new("a", "b")));
        parts.iter().for_each(|part| coverage.remove(part));
        assert!(!coverage.try_add_exclusive(&KeyRange::new("a", "d")));
        assert!(coverage.try_add_exclusive(&KeyRange::new("", "c")));
        assert_eq!(coverage.add_vacant_parts(&KeyRange::default()), [KeyRange::new("e", "")]);
        assert_eq!(coverage.holders.lock().0.len(), 1);
    }
}
