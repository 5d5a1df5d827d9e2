//! Returns the allocator's unused pages to the kernel while frames are dropped for lack of memory.
//!
//! Those frames are read again and again, and the pages that they leave would take a small store's slack.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::clock;

const MIN_INTERVAL_US: u64 = 50_000;

static PURGE_PAGES: OnceLock<fn()> = OnceLock::new();
static NEXT_TIME_US: AtomicU64 = AtomicU64::new(0);

/// Without this call, no page is purged early.
pub fn enable_page_purges(purge_pages: fn()) {
    PURGE_PAGES.get_or_init(|| purge_pages);
}

pub fn request_page_purge() {
    let now_us = clock::get_time().0;
    let claim_turn = |time_us| (now_us >= time_us).then_some(now_us + MIN_INTERVAL_US);
    if let Some(purge_pages) = PURGE_PAGES.get()
        && NEXT_TIME_US.fetch_update(Relaxed, Relaxed, claim_turn).is_ok()
    {
        purge_pages();
    }
}
