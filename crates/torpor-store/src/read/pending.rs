//! The reads that wait, in a slab. A read's ID holds its slot's index, so finding it takes no hashing.

use slab::Slab;

use super::ReadId;

/// The admission windows keep the number of reads far below this power of two.
const SLOT_BITS: u32 = 20;

pub(super) struct PendingReads<T> {
    incarnation: u64,
    reads: Slab<T>,
    /// For each slot that was ever used, the sequence of its latest ID: the number of its uses, above its index.
    sequences: Vec<u64>,
}

impl<T> PendingReads<T> {
    /// `incarnation` is higher at every start of the store.
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, reads: Slab::new(), sequences: Vec::new() }
    }

    /// Returns an ID that this worker has never used, so a delayed reply cannot match a later read.
    #[inline]
    pub fn insert(&mut self, read: T) -> ReadId {
        let slot = self.reads.insert(read);
        if slot == self.sequences.len() {
            assert!(slot >> SLOT_BITS == 0, "{slot} reads are pending");
            self.sequences.push(slot as u64);
        }
        self.sequences[slot] += 1 << SLOT_BITS;
        self.get_id(slot)
    }

    fn get_id(&self, slot: usize) -> ReadId {
        ReadId { incarnation: self.incarnation, sequence: self.sequences[slot] }
    }

    #[inline]
    fn find_slot(&self, id: ReadId) -> Option<usize> {
        let slot = id.sequence as usize % (1 << SLOT_BITS);
        (slot < self.sequences.len() && self.get_id(slot) == id).then_some(slot)
    }

    #[inline]
    pub fn get(&self, id: ReadId) -> Option<&T> {
        self.reads.get(self.find_slot(id)?)
    }

    #[inline]
    pub fn get_mut(&mut self, id: ReadId) -> Option<&mut T> {
        self.reads.get_mut(self.find_slot(id)?)
    }

    #[inline]
    pub fn remove(&mut self, id: ReadId) -> Option<T> {
        self.reads.try_remove(self.find_slot(id)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReadId, &T)> {
        self.reads.iter().map(|(slot, read)| (self.get_id(slot), read))
    }

    /// Frees the capacity that a burst has left behind.
    pub fn shrink_slots(&mut self) {
        const RETAINED_SLOT_COUNT: usize = 4096;
        if self.reads.capacity() > RETAINED_SLOT_COUNT.max(4 * self.reads.len()) {
            self.reads.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_matches_no_later_read_of_its_slot() {
        let mut reads = PendingReads::new(1);
        let old_ids = Vec::from_iter((0..10_000).map(|index| reads.insert(index)));
        old_ids.iter().for_each(|id| assert!(reads.remove(*id).is_some()));
        reads.shrink_slots();
        let new_ids = Vec::from_iter((0..10_000).map(|index| reads.insert(index)));
        assert!(old_ids.iter().all(|id| reads.get(*id).is_none()));
        assert!(new_ids.iter().map(|id| *reads.get(*id).unwrap()).eq(0..10_000));
        assert_eq!(reads.get(ReadId { incarnation: 2, ..new_ids[0] }), None);
    }
}
