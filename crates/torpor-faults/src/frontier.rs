//! The resolved timestamp of each key, as one consumer of per-region delivery has received it.

use std::collections::HashMap;
use std::ops::Range;

use crate::history::{FeedEvent, Span, Timestamp};

pub struct KeyFrontier<'a> {
    keys: &'a [String],
    key_groups: Vec<Option<u64>>,
    group_timestamps: HashMap<u64, Timestamp>,
}

impl<'a> KeyFrontier<'a> {
    /// `keys` are in ascending order.
    pub fn new(keys: &'a [String]) -> Self {
        Self { keys, key_groups: vec![None; keys.len()], group_timestamps: HashMap::new() }
    }

    /// Returns the index of each key for which `event` publishes a value, with that value. The
    /// minimum over all keys, `Resolved`, is not among them.
    pub fn apply_event(&mut self, event: &FeedEvent) -> Vec<(usize, Timestamp)> {
        match event {
            FeedEvent::Subscribe { .. } => {
                *self = Self::new(self.keys);
                Vec::new()
            }
            FeedEvent::SpanResolved { span, ts } => {
                find_key_indexes(self.keys, span).map(|index| (index, *ts)).collect()
            }
            FeedEvent::SpanGroup { span, group } => {
                let indexes = find_key_indexes(self.keys, span);
                self.key_groups[indexes.clone()].fill(Some(*group));
                let ts = self.group_timestamps.get(group).copied().unwrap_or_default();
                indexes.map(|index| (index, ts)).collect()
            }
            FeedEvent::GroupResolved { group, ts } => {
                self.group_timestamps.insert(*group, *ts);
                let members = (0..self.keys.len()).filter(|&i| self.key_groups[i] == Some(*group));
                members.map(|index| (index, *ts)).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// Returns the indexes of those of the ascending `keys` that are in `span`.
pub fn find_key_indexes(keys: &[String], span: &Span) -> Range<usize> {
    let start = keys.partition_point(|key| *key < span.start);
    start..start + keys[start..].partition_point(|key| span.contains(key))
}
