//! What is replicated and stored for each region: its state machine and its records.

mod lock;
mod record;
mod state;

pub(crate) use self::lock::Lock;
pub(crate) use self::record::{LogItem, RegionRecord};
pub(crate) use self::state::{Command, Effects, RegionState};
