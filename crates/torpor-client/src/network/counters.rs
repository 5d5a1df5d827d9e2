//! Counts the traffic that carries no operation.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static PING_COUNT: AtomicU64 = AtomicU64::new(0);
static DIAL_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how many pings all clients of this process have sent.
pub fn count_pings() -> u64 {
    PING_COUNT.load(Relaxed)
}

/// Returns how many connections all clients of this process have tried to open.
pub fn count_dials() -> u64 {
    DIAL_COUNT.load(Relaxed)
}

pub(super) fn record_ping() {
    PING_COUNT.fetch_add(1, Relaxed);
}

pub(super) fn record_dial() {
    DIAL_COUNT.fetch_add(1, Relaxed);
}
