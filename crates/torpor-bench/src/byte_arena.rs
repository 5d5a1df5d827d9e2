//! Carves keys and values out of each thread's current block. One that has its own allocation takes a second
//! one at its first clone, and misses the cache in both when it is dropped.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};

const BLOCK_BYTES: usize = 16 << 10;

thread_local! {
    static BLOCK: RefCell<BytesMut> = RefCell::default();
}

/// Returns what `append_bytes` appends to an empty buffer, which is about `expected_length` bytes.
pub fn build_bytes(expected_length: usize, append_bytes: impl FnOnce(&mut BytesMut)) -> Bytes {
    BLOCK.with_borrow_mut(|block| {
        if block.capacity() < expected_length {
            *block = BytesMut::with_capacity(expected_length.max(BLOCK_BYTES));
        }
        append_bytes(block);
        block.split().freeze()
    })
}
