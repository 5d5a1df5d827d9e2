//! Scenarios in which the consumer of a named feed replays what it has missed. Each compares the
//! replay with a consumer that was attached throughout.

mod outage;
mod replay;
mod resume;
mod throughput;

pub use self::outage::run_outage;
pub use self::resume::run_resume;
pub use self::throughput::run_throughput;
