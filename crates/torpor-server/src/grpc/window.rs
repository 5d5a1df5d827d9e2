//! The receive windows of one connection.
//!
//! The streams of a connection share its window, so a few `Batch` streams under backpressure would stop
//! every other call, including the streams for whose memory they wait. The connection's window therefore
//! always grows by their unread bytes. If memory for that is lacking, the window of each stream shrinks first.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Context;

use bytes::Bytes;
use futures::task::AtomicWaker;
use h2::FlowControl;
use h2::server::Connection;
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::{AsyncRead, AsyncWrite};
use torpor_flow::{MemoryAccount, MemoryCharge};

/// A stream that is held back can fill its window, so the window follows the node's memory.
const STREAM_WINDOWS_PER_MEMORY_LIMIT: usize = 128;
const MAX_STREAM_WINDOW_BYTES: usize = 4 << 20;
pub const MIN_STREAM_WINDOW_BYTES: usize = 4 << 10;
const BASE_STREAM_WINDOW_COUNT: usize = 4;
const GROWTH_STEP_BYTES: usize = 128 << 10;
/// The limit of HTTP/2, which h2 asserts.
const MAX_WINDOW_BYTES: usize = i32::MAX as usize;

/// The state that a connection shares with its streams.
pub struct ReceiveWindow {
    pub stream_bytes: usize,
    memory: Arc<MemoryAccount>,
    unread_bytes: AtomicUsize,
    is_reduced: AtomicBool,
    streams: Mutex<Slab<StreamWindow>>,
    waker: AtomicWaker,
}

struct StreamWindow {
    flow_control: FlowControl,
    /// The size at which its released bytes were last flushed.
    flushed_size: Option<isize>,
}

impl StreamWindow {
    /// Only a SETTINGS frame changes it.
    fn get_size(&self) -> isize {
        self.flow_control.used_capacity() as isize + self.flow_control.available_capacity()
    }
}

/// Lists a stream in its [`ReceiveWindow`], until it is dropped.
pub struct StreamRegistration {
    window: Arc<ReceiveWindow>,
    index: usize,
}

/// Applies the sizes to the connection, in its task.
pub struct WindowController {
    window: Arc<ReceiveWindow>,
    growth: MemoryCharge,
    /// Of the latest SETTINGS frame.
    stream_bytes: usize,
    is_acknowledged: bool,
}

impl ReceiveWindow {
    pub fn new(memory_limit_bytes: usize, memory: Arc<MemoryAccount>) -> Arc<Self> {
        let stream_bytes =
            (memory_limit_bytes / STREAM_WINDOWS_PER_MEMORY_LIMIT).min(MAX_STREAM_WINDOW_BYTES);
        let (unread_bytes, is_reduced, streams, waker) = Default::default();
        Arc::new(Self { stream_bytes, memory, unread_bytes, is_reduced, streams, waker })
    }

    pub fn get_base_bytes(&self) -> usize {
        BASE_STREAM_WINDOW_COUNT * self.stream_bytes
    }

    /// Must precede the release of the stream's first [`MIN_STREAM_WINDOW_BYTES`].
    pub fn register_stream(self: &Arc<Self>, flow_control: &FlowControl) -> StreamRegistration {
        let stream = StreamWindow { flow_control: flow_control.clone(), flushed_size: None };
        let index = self.streams.lock().insert(stream);
        StreamRegistration { window: self.clone(), index }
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

    /// Returns whether the streams have small windows, because their unread bytes lack memory.
    pub fn is_reduced(&self) -> bool {
        self.is_reduced.load(Relaxed)
    }

    /// The other half of the largest window is left for the bytes that arrive until the streams' have shrunk.
    fn can_grow(&self, growth_bytes: usize, needed_bytes: usize) -> bool {
        needed_bytes <= growth_bytes
            || needed_bytes <= MAX_WINDOW_BYTES / 2
                && self.memory.check_capacity(needed_bytes - growth_bytes).is_ok()
    }

    fn compute_connection_bytes(&self, growth_bytes: usize) -> u32 {
        (self.get_base_bytes() + growth_bytes).min(MAX_WINDOW_BYTES) as u32
    }

    /// Returns a size with which all streams together can fill little more than the base of the window.
    fn compute_reduced_stream_bytes(&self) -> usize {
        let share_bytes = self.get_base_bytes() / self.streams.lock().len().next_power_of_two();
        share_bytes.clamp(MIN_STREAM_WINDOW_BYTES, self.stream_bytes)
    }
}

impl Drop for StreamRegistration {
    fn drop(&mut self) {
        let _stream = self.window.streams.lock().remove(self.index);
    }
}

impl WindowController {
    pub fn new(window: Arc<ReceiveWindow>) -> Self {
        let (growth, stream_bytes) = (window.memory.create_charge(0), window.stream_bytes);
        Self { window, growth, stream_bytes, is_acknowledged: true }
    }

    /// Must follow each poll of `connection`. The task is woken when a size may change.
    pub fn update_windows(
        &mut self,
        connection: &mut Connection<impl AsyncRead + AsyncWrite + Unpin, Bytes>,
        context: &Context<'_>,
    ) {
        self.window.waker.register(context.waker());
        self.is_acknowledged = self.is_acknowledged || self.check_acknowledgement();
        if self.window.is_reduced() {
            self.flush_released_bytes();
        }
        let (window, growth_bytes) = (&self.window, self.growth.get_bytes());
        let needed_bytes =
            window.unread_bytes.load(Relaxed) / GROWTH_STEP_BYTES * GROWTH_STEP_BYTES;
        let lacks_memory = !window.can_grow(growth_bytes, needed_bytes);
        let stream_bytes = match needed_bytes {
            0 => window.stream_bytes,
            _ if lacks_memory => window.compute_reduced_stream_bytes().min(self.stream_bytes),
            _ => self.stream_bytes,
        };
        // h2 refuses while the client has not acknowledged the previous frame.
        if stream_bytes != self.stream_bytes
            && connection.set_initial_window_size(stream_bytes as u32).is_ok()
        {
            (self.stream_bytes, self.is_acknowledged) = (stream_bytes, false);
            window.is_reduced.store(stream_bytes < window.stream_bytes, Relaxed);
            context.waker().wake_by_ref();
        }
        let is_bounded = self.is_acknowledged && stream_bytes == self.stream_bytes;
        if needed_bytes != growth_bytes && (!lacks_memory || is_bounded) {
            self.growth = window.memory.create_charge(needed_bytes);
            connection.set_target_window_size(window.compute_connection_bytes(needed_bytes));
            context.waker().wake_by_ref();
        }
    }

    /// h2 applies a new size when the client acknowledges it.
    fn check_acknowledgement(&self) -> bool {
        self.window.streams.lock().iter().any(|(_, it)| it.get_size() == self.stream_bytes as isize)
    }

    /// h2 postpones a WINDOW_UPDATE until a stream has released a third of its window, and does not
    /// reconsider when that window shrinks. The stream would then wait for data that cannot be sent.
    ///
    /// Each size gets one flush, since for a stream that has ended h2 sends nothing, and only wakes this task.
    fn flush_released_bytes(&self) {
        for (_, stream) in self.window.streams.lock().iter_mut() {
            let size = stream.get_size();
            if stream.flushed_size.replace(size) != Some(size) {
                _ = stream.flow_control.release_capacity(0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_flow::MemoryBudget;

    use super::*;

    #[test]
    fn window_stays_within_the_limit_of_http2_whatever_the_memory() {
        let window = ReceiveWindow::new(1 << 40, MemoryBudget::new(1 << 40).open_account());
        assert!(window.can_grow(0, 512 << 20));
        assert!(!window.can_grow(1 << 30, (1 << 30) + GROWTH_STEP_BYTES));
        assert_eq!(window.compute_connection_bytes(3 << 30), (1 << 31) - 1);
    }
}
