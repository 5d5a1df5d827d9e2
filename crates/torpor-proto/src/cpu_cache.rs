//! Hints that load memory into the CPU's cache. They have no other effect.
//!
//! A cache miss costs hundreds of nanoseconds, but a dozen independent ones cost little more than
//! one. So code that visits a batch of cold objects first prefetches them, one level of pointers per
//! pass over the batch. `journal/throughput.md` has the measurements.

use std::collections::VecDeque;

/// The objects per batch: enough to overlap their misses, and few enough to stay in the cache.
pub const BATCH_LENGTH: usize = 32;
const LINE_BYTES: usize = 64;
/// The hardware's own prefetcher covers the rest of a longer object.
const MAX_BYTES: usize = 24 * LINE_BYTES;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Prefetches the element that a `pop_front` reads, and the one that a `push_back` follows.
#[inline]
pub fn prefetch_ends<T>(queue: &VecDeque<T>) {
    match queue.front().zip(queue.back()) {
        Some((front, back)) => [front, back].into_iter().for_each(prefetch),
        None => prefetch_bytes(queue.as_slices().0.as_ptr().cast(), size_of::<T>()),
    }
}

/// Prefetches the memory that the next `count` pushes write.
#[inline]
pub fn prefetch_spare<T>(elements: &[T], count: usize) {
    prefetch_bytes(elements.as_ptr_range().end.cast(), count * size_of::<T>());
}

/// Prefetches some bytes before and after the start of `bytes`.
#[inline]
pub(crate) fn prefetch_around(bytes: &[u8], preceding_count: usize, following_count: usize) {
    prefetch_bytes(bytes.as_ptr().wrapping_sub(preceding_count), preceding_count + following_count);
}

#[inline]
fn prefetch_bytes(start: *const u8, byte_count: usize) {
    let misalignment = start.addr() % LINE_BYTES;
    for offset in (0..misalignment + byte_count.min(MAX_BYTES)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 CPU has SSE, and the instruction accepts any address without a fault.
    #[expect(unsafe_code, reason = "stable Rust has no safe prefetch")]
    unsafe {
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: *const u8) {}
