//! Keeps one copy of a large write, or of its encoding, however many feeds hold it at once.
//!
//! A frame has at least one whole write, so no limit on a frame bounds those copies. The interner retains
//! nothing, and shares a value only after comparing its content.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use torpor_proto::txn::CommittedWrite;

/// A smaller write costs less to copy than to send as a separate segment.
const MIN_LARGE_WRITE_BYTES: usize = 64 << 10;

pub fn is_large_write(write: &CommittedWrite) -> bool {
    write.count_bytes() >= MIN_LARGE_WRITE_BYTES
}

#[derive(Debug)]
pub struct WriteInterner<T>(Mutex<HashMap<u64, Weak<T>>>);

impl<T> Default for WriteInterner<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> WriteInterner<T> {
    /// Returns the existing value for `write` if it passes `is_equal`, or else the result of `create_value`.
    pub fn intern_write(
        &self,
        write: &CommittedWrite,
        is_equal: impl FnOnce(&T) -> bool,
        create_value: impl FnOnce() -> Arc<T>,
    ) -> Arc<T> {
        let identity =
            (write.commit_ts, write.count_bytes(), write.mutations.first().map(|it| it.key()));
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(identity);
        let existing = self.lock_entries().get(&hash).and_then(Weak::upgrade);
        existing.filter(|value| is_equal(value)).unwrap_or_else(|| {
            let value = create_value();
            let mut entries = self.lock_entries();
            if entries.len() == entries.capacity() {
                entries.retain(|_, entry| entry.strong_count() > 0);
                let entry_count = entries.len();
                entries.reserve(entry_count);
            }
            entries.insert(hash, Arc::downgrade(&value));
            value
        })
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<u64, Weak<T>>> {
        self.0.lock().expect("a thread panicked while it held the interner")
    }
}

impl WriteInterner<CommittedWrite> {
    /// Replaces a large `write` with an equal one that is already in memory.
    pub fn deduplicate_write(&self, write: &mut Arc<CommittedWrite>) {
        if is_large_write(write) {
            *write = self.intern_write(write, |other| *other == **write, || write.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::Timestamp;
    use torpor_proto::txn::Mutation;

    use super::*;

    fn build_write(commit_ts: u64, value_byte: u8) -> Arc<CommittedWrite> {
        let value = vec![value_byte; MIN_LARGE_WRITE_BYTES].into();
        let mutations = vec![Mutation::Put { key: "k".into(), value }];
        CommittedWrite::new(Timestamp(commit_ts), Default::default(), mutations).into()
    }

    #[test]
    fn only_equal_writes_are_shared() {
        let interner = WriteInterner::default();
        let mut writes = [1, 1, 2].map(|value_byte| build_write(10, value_byte));
        writes.iter_mut().for_each(|write| interner.deduplicate_write(write));
        assert!(Arc::ptr_eq(&writes[0], &writes[1]));
        assert!(writes == [1, 1, 2].map(|value_byte| build_write(10, value_byte)));
    }

    #[test]
    fn entries_of_dropped_writes_are_removed() {
        let interner = WriteInterner::default();
        (0..1000).for_each(|commit_ts| interner.deduplicate_write(&mut build_write(commit_ts, 0)));
        assert!(interner.lock_entries().capacity() < 10);
    }
}
