//! The socket writes of a run. Each is about one packet, and packets are what limits small machines.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::metrics::ClusterMetrics;

/// The writes in one period of load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SocketWriteCounts {
    /// Of all load processes.
    pub client_count: u64,
    /// One for each node. It is empty if a node did not answer, restarted or lacks the metric.
    node_counts: Vec<f64>,
}

/// Returns the total of this process.
pub fn count_client_writes() -> u64 {
    torpor_client::list_socket_writes().iter().map(|writes| writes.write_count).sum()
}

impl SocketWriteCounts {
    pub(crate) fn new(client_count: u64, before: &ClusterMetrics, after: &ClusterMetrics) -> Self {
        let node_counts = after.list_increases_since(before, "torpor_socket_writes_total");
        Self { client_count, node_counts: node_counts.unwrap_or_default() }
    }

    pub fn get_rates(&self, duration: Duration) -> SocketWriteRates {
        let get_rate = |count: f64| (count / duration.as_secs_f64()).round();
        let node_counts = self.node_counts.iter().copied();
        SocketWriteRates {
            client_socket_writes_per_s: get_rate(self.client_count as f64),
            server_socket_writes_per_s: node_counts
                .clone()
                .reduce(std::ops::Add::add)
                .map(get_rate),
            max_node_socket_writes_per_s: node_counts.reduce(f64::max).map(get_rate),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SocketWriteRates {
    pub client_socket_writes_per_s: f64,
    /// The sum over all nodes.
    pub server_socket_writes_per_s: Option<f64>,
    pub max_node_socket_writes_per_s: Option<f64>,
}

impl fmt::Display for SocketWriteRates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/s by the clients", self.client_socket_writes_per_s)?;
        match self.server_socket_writes_per_s.zip(self.max_node_socket_writes_per_s) {
            Some((total, max)) => {
                write!(formatter, ", {total}/s by all nodes, {max}/s by the busiest")
            }
            None => Ok(()),
        }
    }
}
