//! Flow control, free of I/O. `journal/internals/flow-control.md` shows where each part is used.

mod background;
mod cost;
mod fair_schedule;
mod frame_rate;
mod latency;
mod memory;
mod rate_limit;
mod response_cost;
mod shedding;
mod try_budget;
mod window;
mod window_scale;

pub use background::{BackgroundPacer, BackgroundShare};
pub use cost::{Cost, WorkClass, classify_operation, classify_request, estimate_coordination_cost};
pub use frame_rate::FrameRateLimit;
pub use latency::{FAST_LATENCY, SLOW_DURATION, SLOW_LATENCY, SlownessDetector};
pub use memory::{
    MemoryAccount, MemoryCharge, MemoryClass, MemoryHierarchy, MemoryShare, measure_response,
};
pub use rate_limit::AdaptiveRateLimit;
pub use response_cost::ResponseCostEstimator;
pub use shedding::{InFlightGuard, RetryBudget, Shedder};
pub use try_budget::{TryBudget, TryBudgets};
pub use window::{Admission, Permit, Window};
pub use window_scale::WindowScale;
