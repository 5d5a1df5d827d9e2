//! Flow control, free of I/O. `journal/internals/flow-control.md` shows where each part is used.

mod backlog;
mod cost;
mod credit;
mod frame_rate;
mod latency;
mod memory;
mod rate_limit;
mod resend_budget;
mod response_cost;
mod retry_budget;
mod throttle;
mod window;
mod window_scale;
mod write_interner;

pub use cost::{Cost, WorkClass, classify_operation, estimate_coordination_cost};
pub use credit::{
    Call, CallQueue, ClassCosts, ConnectionMeter, Credit, CreditCharge, CreditClass, CreditIssuer,
    CreditTuning, Rank, Release, WaitTotal, WorkerWaits,
};
pub use frame_rate::FrameRateLimit;
pub use latency::{FAST_LATENCY, SLOW_DURATION, SLOW_LATENCY, SlownessDetector};
pub use memory::{MemoryAccount, MemoryBudget, MemoryCharge, SharedCharge, measure_response};
pub use rate_limit::AdaptiveRateLimit;
pub use resend_budget::{LastTry, REQUEST_LIFETIME, ResendBudget};
pub use response_cost::ResponseCostEstimator;
pub use retry_budget::{RetryBudget, RetryBudgets};
pub use throttle::Throttle;
pub use window::{Admission, Demand, Permit, Window};
pub use window_scale::WindowScale;
pub use write_interner::{WriteInterner, is_large_write};
