//! Flow control, free of I/O. `docs/flow-control.md` shows where each part is used.

mod batching;

pub use batching::BatchingRule;
