//! Memory that threads append to through a shared reference, and that is freed as a whole.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

type ChunkList = Box<[OnceLock<Vec<u8>>]>;

#[derive(Default)]
pub struct Arena {
    /// Each is twice as long as the previous one, so no chunk ever moves.
    lists: [OnceLock<ChunkList>; 32],
    chunk_count: AtomicUsize,
}

impl Arena {
    pub fn store_chunk(&self, chunk: Vec<u8>) -> &[u8] {
        let number = self.chunk_count.fetch_add(1, Relaxed) + 1;
        let length = 1 << number.ilog2();
        let create_list = || (0..length).map(|_| OnceLock::new()).collect();
        let list = self.lists[number.ilog2() as usize].get_or_init(create_list);
        list[number - length].get_or_init(|| chunk)
    }
}
