//! Repeatable experiments, each on a temporary cluster of separate processes.

pub mod bulk;
pub mod cold;
pub mod contention;
pub mod corners;
pub mod demo;
pub mod failover;
mod fault_impact;
pub mod feed;
mod feed_process;
pub mod grow;
pub mod idle;
pub mod membership;
pub mod overload;
pub mod overwrite;
mod phases;
mod probe;
mod process_usage;
pub mod restart;
pub mod sweep;
mod temporary_cluster;

use serde::Serialize;

pub use self::phases::{PhasePlan, PhasedReport};
pub use self::temporary_cluster::ClusterShape;
use crate::metrics::ClusterMetrics;

const REGION_MESSAGES_METRIC: &str = "torpor_region_messages_total";

/// The events in one period, over the nodes that ran at its end.
#[derive(Clone, Debug, Default, Serialize)]
pub struct EventCounts {
    pub elections: u64,
    pub campaigns: u64,
    pub wakeups: u64,
    pub region_messages: u64,
    pub check_messages: u64,
    pub timestamp_requests: u64,
}

impl EventCounts {
    fn new(before: &ClusterMetrics, after: &ClusterMetrics) -> Self {
        let get_increase = |name| after.get_increase_since(before, name) as u64;
        Self {
            elections: get_increase("torpor_elections_total"),
            campaigns: get_increase("torpor_campaigns_total"),
            wakeups: get_increase("torpor_wakeups_total"),
            region_messages: get_increase(REGION_MESSAGES_METRIC),
            check_messages: get_increase("torpor_check_messages_total"),
            timestamp_requests: get_increase("torpor_timestamp_requests_total"),
        }
    }
}
