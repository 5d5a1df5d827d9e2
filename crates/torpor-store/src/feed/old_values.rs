//! Reads the old values of a write, once for all the consumers that receive the whole of it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use rustc_hash::FxHashMap;
use torpor_proto::txn::CommittedWrite;

use torpor_engine::Engine;

/// The old values of one transaction can have 10 GiB. A frame carries about this many bytes of them,
/// and the consumer reads the others.
const MAX_INLINE_OLD_VALUE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub(super) struct WriteWithOldValues {
    pub write: Arc<CommittedWrite>,
    /// Is false if the read stopped at `MAX_INLINE_OLD_VALUE_BYTES`, before the last mutation.
    pub is_complete: bool,
}

/// Adds the version that precedes each mutation. `source` is at or below the region's resolved
/// timestamp, so no earlier version is still a lock. The caller checks the GC safe point
/// afterwards, because a collected version would read as an absent key.
pub(super) fn read_old_values(source: &CommittedWrite, engine: &dyn Engine) -> WriteWithOldValues {
    let mut get_version = engine.open_history_reader(source.commit_ts.previous());
    let (mut write, mut byte_count) = (source.clone(), 0);
    let mut keys = source.mutations.iter().map(|mutation| mutation.key());
    while byte_count < MAX_INLINE_OLD_VALUE_BYTES
        && let Some(key) = keys.next()
    {
        if let Some(value) = get_version(key).and_then(|version| version.value) {
            byte_count += key.len() + value.len();
            write.old_values.push((key.clone(), value));
        }
    }
    WriteWithOldValues { write: Arc::new(write), is_complete: keys.next().is_none() }
}

/// The latest results of one worker's tasks. GC safe points never fall, so a caller's check also
/// covers a result that was read earlier.
#[derive(Debug)]
pub(super) struct OldValueCache {
    byte_limit: usize,
    state: Mutex<CacheState>,
}

#[derive(Debug, Default)]
struct CacheState {
    /// By the address of the source write.
    entries: FxHashMap<usize, Arc<CacheEntry>>,
    /// The address and the size of each filled entry, the oldest first.
    eviction_queue: VecDeque<(usize, usize)>,
    byte_count: usize,
}

#[derive(Debug)]
struct CacheEntry {
    /// Prevents the reuse of the address.
    _source: Weak<CommittedWrite>,
    result: OnceLock<WriteWithOldValues>,
}

impl OldValueCache {
    pub fn new(byte_limit: usize) -> Self {
        Self { byte_limit, state: Mutex::default() }
    }

    /// Blocks while another task reads the old values of `source`.
    pub fn get_or_read(
        &self,
        source: &Arc<CommittedWrite>,
        engine: &dyn Engine,
    ) -> WriteWithOldValues {
        // A write that was narrowed for one consumer, or read from the engine, has no other reader.
        if Arc::strong_count(source) == 1 {
            return read_old_values(source, engine);
        }
        let address = Arc::as_ptr(source).addr();
        let create_entry =
            || Arc::new(CacheEntry { _source: Arc::downgrade(source), result: OnceLock::new() });
        let entry = self.lock_state().entries.entry(address).or_insert_with(create_entry).clone();
        let fill_entry = || {
            let result = read_old_values(source, engine);
            self.record_size(address, result.write.count_bytes());
            result
        };
        entry.result.get_or_init(fill_entry).clone()
    }

    fn record_size(&self, address: usize, byte_count: usize) {
        let mut state = self.lock_state();
        state.eviction_queue.push_back((address, byte_count));
        state.byte_count += byte_count;
        while state.byte_count > self.byte_limit
            && let Some((address, byte_count)) = state.eviction_queue.pop_front()
        {
            state.entries.remove(&address);
            state.byte_count -= byte_count;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock().expect("a task panicked while it held the old value cache")
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::Timestamp;
    use torpor_proto::txn::Mutation;

    use super::*;
    use torpor_engine::{MemoryEngine, WriteBatch};

    #[test]
    fn result_is_shared_until_the_byte_limit_evicts_it() {
        let writes = [10, 20, 30].map(|ts: u64| {
            let mutations = vec![Mutation::Put { key: "k".into(), value: ts.to_string().into() }];
            Arc::new(CommittedWrite::new(Timestamp(ts), Default::default(), mutations))
        });
        let engine = MemoryEngine::default();
        engine.write(WriteBatch { writes: writes.to_vec(), ..WriteBatch::default() });
        let cache = OldValueCache::new(read_old_values(&writes[1], &engine).write.count_bytes());
        let [first, shared, other, reread] =
            [1, 1, 2, 1].map(|index| cache.get_or_read(&writes[index], &engine).write);
        assert!(Arc::ptr_eq(&first, &shared) && !Arc::ptr_eq(&first, &reread));
        for (write, expected) in [(first, "10"), (other, "20"), (reread, "10")] {
            assert_eq!(write.get_old_value(b"k"), Some(&expected.into()));
        }
    }
}
