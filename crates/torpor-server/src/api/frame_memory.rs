//! Charges the frames of a `Feed` call that exceed what its read has reserved.
//!
//! A frame has at least one whole transaction, whose size is unknown until it arrives. It is kept if the
//! budget has room, or if the call gets one of a few permits. A permit lets it read on while paused or
//! waiting calls hold the whole budget, and stays with it as long as it holds much above that.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use torpor_flow::{MemoryAccount, MemoryCharge};
use torpor_proto::Error;

use super::feed_source::MAX_MINIMAL_EVENT_BYTES;
use crate::grpc::{MEMORY_POLL_INTERVAL, SharedLimits};
use crate::page_purge::request_page_purge;

/// Several times the pause after which a call that holds scarce memory is ended.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// A frame leaves this many times its size of the budget free, but at most half. That covers the frames
/// that are being read or dropped, and the permits.
const HEADROOM_FACTOR: usize = 10;

pub struct FrameMemory {
    limits: Arc<SharedLimits>,
    account: Arc<MemoryAccount>,
    state: Mutex<State>,
}

struct State {
    /// Further frames of this total size need no charge.
    allowed_bytes: usize,
    /// What the call held at the latest count, and the frames that have been charged since.
    charge: MemoryCharge,
    permit: Option<OwnedSemaphorePermit>,
}

impl FrameMemory {
    pub fn new(limits: Arc<SharedLimits>, account: Arc<MemoryAccount>) -> Arc<Self> {
        let state = State { allowed_bytes: 0, charge: account.create_charge(0), permit: None };
        Arc::new(Self { limits, account, state: state.into() })
    }

    pub fn allow_bytes(&self, bytes: usize) {
        self.state.lock().allowed_bytes = bytes;
    }

    pub fn try_charge_frame(&self, frame_bytes: usize) -> bool {
        let State { allowed_bytes, charge, permit } = &mut *self.state.lock();
        if let Some(remaining_bytes) = allowed_bytes.checked_sub(frame_bytes) {
            *allowed_bytes = remaining_bytes;
            return true;
        }
        if permit.is_none() && !self.has_capacity(frame_bytes) {
            *permit = self.limits.large_frame_permits.clone().try_acquire_owned().ok();
            if permit.is_none() {
                request_page_purge();
                return false;
            }
        }
        charge.add_bytes(frame_bytes);
        true
    }

    fn get_headroom_bytes(&self, bytes: usize) -> usize {
        (HEADROOM_FACTOR * bytes).min(self.limits.memory.feed_events.compute_available_bytes() / 2)
    }

    /// A refusal makes the budget scarce, whatever this call holds, so that paused calls release theirs.
    fn has_capacity(&self, frame_bytes: usize) -> bool {
        let account = self.limits.memory.feed_events.open_account();
        account.check_capacity(frame_bytes + self.get_headroom_bytes(frame_bytes)).is_ok()
    }

    /// Replaces the charge with `held_bytes`. The call holds `other_bytes` in another account.
    pub fn update_charge(&self, held_bytes: usize, other_bytes: usize) {
        self.state.lock().charge = self.account.create_charge(held_bytes);
        self.release_unneeded_permit(other_bytes);
    }

    pub fn release_unneeded_permit(&self, other_bytes: usize) {
        let State { charge, permit, .. } = &mut *self.state.lock();
        let held_bytes = charge.get_bytes() + other_bytes;
        permit.take_if(|_| {
            held_bytes <= MAX_MINIMAL_EVENT_BYTES
                || self.account.count_free_bytes() >= self.get_headroom_bytes(held_bytes)
        });
    }

    /// Waits until a frame of `frame_bytes` would be kept. Returns the bytes that it has reserved.
    pub async fn wait_for_memory(&self, frame_bytes: usize) -> Result<usize, Error> {
        let wait_for_capacity = async {
            while !self.has_capacity(frame_bytes) {
                tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_capacity => {
                self.state.lock().charge.add_bytes(frame_bytes);
                Ok(frame_bytes)
            }
            Ok(permit) = self.limits.large_frame_permits.clone().acquire_owned() => {
                self.state.lock().permit = Some(permit);
                Ok(0)
            }
            () = tokio::time::sleep(WAIT_TIMEOUT) => Err(Error::Overloaded(format!(
                "the store has had no memory for {frame_bytes} bytes of changes for {WAIT_TIMEOUT:?}; \
                 resume the feed later, run fewer replays at once, or raise --memory"
            ))),
        }
    }
}
