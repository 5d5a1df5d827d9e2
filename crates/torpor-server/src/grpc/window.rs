//! The receive window of one connection.
//!
//! The streams of a connection share its window, so a few `Batch` streams under backpressure would
//! stop every other call. The window therefore grows by their unread bytes, within a budget.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use torpor_flow::{MemoryAccount, MemoryCharge};

/// A stream that is held back can fill its window, so the window follows the node's memory.
const STREAM_WINDOWS_PER_MEMORY_LIMIT: usize = 128;
const MAX_STREAM_WINDOW_BYTES: usize = 4 << 20;
const BASE_STREAM_WINDOW_COUNT: usize = 4;
const GROWTH_STEP_BYTES: usize = 128 << 10;

pub struct ReceiveWindow {
    pub stream_bytes: usize,
    memory: Arc<MemoryAccount>,
    unread_bytes: AtomicUsize,
    growth: Mutex<Option<MemoryCharge>>,
    waker: AtomicWaker,
}

impl ReceiveWindow {
    pub fn new(memory_limit_bytes: usize, memory: Arc<MemoryAccount>) -> Self {
        let stream_bytes =
            (memory_limit_bytes / STREAM_WINDOWS_PER_MEMORY_LIMIT).min(MAX_STREAM_WINDOW_BYTES);
        let (unread_bytes, growth, waker) = Default::default();
        Self { stream_bytes, memory, unread_bytes, growth, waker }
    }

    pub fn get_base_bytes(&self) -> usize {
        BASE_STREAM_WINDOW_COUNT * self.stream_bytes
    }

    pub fn add_unread_bytes(&self, bytes: usize) {
        let previous_bytes = self.unread_bytes.fetch_add(bytes, Relaxed);
        if previous_bytes % GROWTH_STEP_BYTES + bytes >= GROWTH_STEP_BYTES {
            self.waker.wake();
        }
    }

    pub fn remove_unread_bytes(&self, bytes: usize) {
        if self.unread_bytes.fetch_sub(bytes, Relaxed) % GROWTH_STEP_BYTES < bytes {
            self.waker.wake();
        }
    }

    /// Returns whether unread bytes fill most of the window, because it cannot grow.
    pub fn is_exhausted(&self) -> bool {
        // Other connections may have freed the budget meanwhile.
        self.waker.wake();
        let growth_bytes = self.growth.lock().as_ref().map_or(0, MemoryCharge::get_bytes);
        self.unread_bytes.load(Relaxed) > growth_bytes + self.get_base_bytes() - self.stream_bytes
    }

    /// Returns the new size of the window, if it has changed. The task is woken when it may change.
    pub fn poll_resize(&self, context: &Context<'_>) -> Option<usize> {
        self.waker.register(context.waker());
        let mut growth = self.growth.lock();
        let previous_bytes = growth.as_ref().map_or(0, MemoryCharge::get_bytes);
        let needed_bytes = self.unread_bytes.load(Relaxed) / GROWTH_STEP_BYTES * GROWTH_STEP_BYTES;
        let growth_bytes = needed_bytes.min((self.memory.count_free_bytes() + previous_bytes) / 2);
        (growth_bytes != previous_bytes).then(|| {
            *growth = Some(self.memory.create_charge(growth_bytes));
            self.get_base_bytes() + growth_bytes
        })
    }
}
