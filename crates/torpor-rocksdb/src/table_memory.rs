//! Bounds the memory that the unfinished tables of an engine keep until their ingestions.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

/// One table's part of the memory. A drop releases it.
pub struct TableMemory {
    total_bytes: Arc<AtomicUsize>,
    own_bytes: usize,
}

impl TableMemory {
    pub fn new(total_bytes: Arc<AtomicUsize>) -> Self {
        Self { total_bytes, own_bytes: 0 }
    }

    /// Raises this table's part to `own_bytes`, and returns the sum of all parts.
    pub fn raise_to(&mut self, own_bytes: usize) -> usize {
        let added_bytes = own_bytes.saturating_sub(self.own_bytes);
        self.own_bytes += added_bytes;
        self.total_bytes.fetch_add(added_bytes, SeqCst) + added_bytes
    }
}

impl Drop for TableMemory {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.own_bytes, SeqCst);
    }
}
