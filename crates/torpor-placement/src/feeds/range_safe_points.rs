//! The range safe points of the replicated state, which are computed only when they are read.
//!
//! The feeds can have 64,000 ranges. A member that replays its log applies thousands of collections
//! at once, so applying one must not visit those ranges.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use torpor_proto::named_feed::FeedDefinition;
use torpor_proto::placement::GcSafePoint;
use torpor_proto::range_safe_points::RangeSafePoints;
use torpor_proto::{NodeId, Timestamp};

use super::list_held_ranges;

/// A member sends about this many steps to all stores together, which is 3 MB/s with short keys.
const SENT_STEPS_PER_MS: u64 = 100;

/// Raises each key to `history_ts`, or to the lowest timestamp of the `holds` of that key.
#[derive(Default)]
pub(crate) struct SpanCollection {
    pub(super) history_ts: Timestamp,
    pub(super) holds: Vec<(Arc<FeedDefinition>, Timestamp)>,
}

impl SpanCollection {
    /// Is true only if `self` raises every key at least as far as `earlier` does.
    fn includes_collection(&self, earlier: &Self) -> bool {
        let is_included = |(definition, held_ts): &(Arc<FeedDefinition>, Timestamp)| {
            let mut holds = earlier.holds.iter();
            *held_ts >= earlier.history_ts
                || holds.any(|hold| Arc::ptr_eq(&hold.0, definition) && hold.1 <= *held_ts)
        };
        self.history_ts >= earlier.history_ts && self.holds.iter().all(is_included)
    }
}

/// Dereferences to the same points, whenever and however often it has been read before.
#[derive(Clone, Default)]
pub(crate) struct LazyRangeSafePoints {
    base: RangeSafePoints,
    collection: Arc<SpanCollection>,
    /// `base` after `collection`.
    result: Arc<OnceLock<RangeSafePoints>>,
}

impl LazyRangeSafePoints {
    pub fn apply_collection(&mut self, collection: SpanCollection) {
        if !collection.includes_collection(&self.collection) {
            self.base = RangeSafePoints::clone(self);
        }
        (self.collection, self.result) = (collection.into(), Arc::default());
    }

    /// Returns the higher timestamp of each key.
    pub fn merge(&self, other: &RangeSafePoints) -> Self {
        RangeSafePoints::merge(self, other).into()
    }

    /// Returns whether no collection, recovery or snapshot lies between `self` and `other`.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.collection, &other.collection)
    }

    /// Returns the points to send to `store` with `point`, which is of the cluster time `current_ms`. Its previous
    /// one was of `sent_ms`. Many points go to many stores less often, and to each at another time, which only
    /// delays their collection.
    pub fn select_for_store(
        &self,
        store: NodeId,
        node_count: usize,
        sent_ms: u64,
        current_ms: u64,
        point: GcSafePoint,
    ) -> Option<RangeSafePoints> {
        let slot_ms = self.list_steps().len() as u64 / SENT_STEPS_PER_MS;
        let get_period = |time_ms: u64| {
            (time_ms + u64::from(store.0) * slot_ms).checked_div(node_count as u64 * slot_ms)
        };
        let is_due =
            get_period(current_ms).is_none() || get_period(current_ms) != get_period(sent_ms);
        (is_due && self.get_max_ts() > point.history_ts).then(|| RangeSafePoints::clone(self))
    }

    #[cfg(test)]
    pub(super) fn count_computed_steps(&self) -> usize {
        self.result.get().unwrap_or(&self.base).list_steps().len()
    }
}

impl From<RangeSafePoints> for LazyRangeSafePoints {
    fn from(base: RangeSafePoints) -> Self {
        Self { base, ..Self::default() }
    }
}

impl Deref for LazyRangeSafePoints {
    type Target = RangeSafePoints;

    fn deref(&self) -> &RangeSafePoints {
        self.result.get_or_init(|| {
            let SpanCollection { history_ts, holds } = &*self.collection;
            let holds = holds.iter().filter(|(_, held_ts)| held_ts < history_ts);
            let holds = holds.map(|(definition, held_ts)| (list_held_ranges(definition), *held_ts));
            self.base.raise_to_holds(&Vec::from_iter(holds), *history_ts)
        })
    }
}
