//! Sets of spans. A failover moves millions of spans between them, so they are compressed bitmaps.

use std::num::NonZeroU32;

use roaring::RoaringBitmap;

/// Reused after its span is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SpanId(NonZeroU32);

impl SpanId {
    pub fn from_index(index: u32) -> Self {
        Self(NonZeroU32::MIN.checked_add(index).expect("the span count is below 2^32"))
    }

    pub fn get_index(self) -> u32 {
        self.0.get() - 1
    }
}

impl Default for SpanId {
    fn default() -> Self {
        Self::from_index(0)
    }
}

#[derive(Default)]
pub(super) struct SpanSet(RoaringBitmap);

impl SpanSet {
    pub fn insert(&mut self, id: SpanId) {
        self.0.insert(id.get_index());
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.0 |= &other.0;
    }

    pub fn extend(&mut self, ids: impl IntoIterator<Item = SpanId>) {
        self.0.extend(ids.into_iter().map(SpanId::get_index));
    }

    pub fn remove(&mut self, id: SpanId) {
        self.0.remove(id.get_index());
    }

    pub fn update_membership(&mut self, id: SpanId, was_member: bool, is_member: bool) {
        match (was_member, is_member) {
            (false, true) => self.insert(id),
            (true, false) => self.remove(id),
            _ => {}
        }
    }

    pub fn len(&self) -> usize {
        self.0.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Yields the spans in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = SpanId> {
        self.0.iter().map(SpanId::from_index)
    }

    /// Yields the spans from `first` on, and then those before it.
    pub fn list_from(&self, first: SpanId) -> impl Iterator<Item = SpanId> {
        let index = first.get_index();
        self.0.range(index..).chain(self.0.range(..index)).map(SpanId::from_index)
    }
}

/// A set of spans that is served round-robin, so that one which returns often starves no other.
#[derive(Default)]
pub(super) struct SpanRing {
    pub ids: SpanSet,
    cursor: SpanId,
}

impl SpanRing {
    pub fn pop_next(&mut self) -> Option<SpanId> {
        let id = self.ids.list_from(self.cursor).next()?;
        self.cursor = SpanId(id.0.saturating_add(1));
        self.ids.remove(id);
        Some(id)
    }
}
