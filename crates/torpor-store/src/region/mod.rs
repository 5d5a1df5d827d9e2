//! What is replicated and stored for each region: its state machine and its records.

mod admin;
mod lock;
mod record;
mod shared_write;
mod state;
mod stored_state;

pub(crate) use self::admin::{AdminCommand, Change, MergeSource, MergeState, Shape};
pub(crate) use self::lock::{Lock, LockContent};
pub(crate) use self::record::{
    HeldData, LogItem, LogOnlyFollower, RegionRecord, RetainedCopy, StoredRegion, Tombstone,
};
pub(crate) use self::shared_write::SharedWrite;
pub(crate) use self::state::{Command, Effects, Measurement, RegionState};
