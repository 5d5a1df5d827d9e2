//! Keeps the tries of the writes that collect during an outage from following their number.
//!
//! A write beyond the retry budget waits for half of the time that it has been stalled. So the newest ones
//! probe for all, and the first stalled write that succeeds ends the wait of the others.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use torpor_proto::MonotonicTime;

use super::health::{PING_DELAY, PROBE_INTERVAL};
use crate::Network;

#[derive(Default)]
pub(super) struct StalledWrites {
    success_count: AtomicU64,
}

impl StalledWrites {
    pub fn record_success(&self) {
        self.success_count.fetch_add(1, Relaxed);
    }

    /// Returns a wait that begins now, for a write whose first pass failed at `stall_time`.
    pub fn start_wait<'a>(
        &'a self,
        network: &'a impl Network,
        stall_time: MonotonicTime,
        deadline: MonotonicTime,
    ) -> impl Future<Output = ()> + 'a {
        let (now, success_count) = (network.now(), self.success_count.load(Relaxed));
        // The last try needs time before the deadline.
        let end_time = now + ((now - stall_time) / 2).min(PROBE_INTERVAL).min((deadline - now) / 2);
        async move {
            while network.now() < end_time && self.success_count.load(Relaxed) == success_count {
                network.sleep_until(end_time.min(network.now() + PING_DELAY / 2)).await;
            }
        }
    }
}
