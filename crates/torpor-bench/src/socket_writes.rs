//! The socket writes of a run. Each is about one packet, and packets are what limits small machines.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::metrics::ClusterMetrics;

/// The writes in one period of load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SocketWriteCounts {
    /// Of all load processes.
    pub clients: ClientTraffic,
    /// One for each node. It is empty if a node did not answer, restarted or lacks the metric.
    node_counts: Vec<f64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClientTraffic {
    write_count: u64,
    ping_count: u64,
    dial_count: u64,
}

impl ClientTraffic {
    /// Returns the totals of this process, minus `start`.
    pub fn measure_since(start: Self) -> Self {
        let writes = torpor_client::list_socket_writes();
        Self {
            write_count: writes.iter().map(|it| it.write_count).sum::<u64>() - start.write_count,
            ping_count: torpor_client::count_pings() - start.ping_count,
            dial_count: torpor_client::count_dials() - start.dial_count,
        }
    }

    pub fn add_counts(&mut self, other: Self) {
        self.write_count += other.write_count;
        self.ping_count += other.ping_count;
        self.dial_count += other.dial_count;
    }
}

impl SocketWriteCounts {
    pub(crate) fn new(
        clients: ClientTraffic,
        before: &ClusterMetrics,
        after: &ClusterMetrics,
    ) -> Self {
        let node_counts = after.list_increases_since(before, "torpor_socket_writes_total");
        Self { clients, node_counts: node_counts.unwrap_or_default() }
    }

    pub fn get_rates(&self, duration: Duration) -> SocketWriteRates {
        let get_rate = |count: f64| (count / duration.as_secs_f64()).round();
        let node_counts = self.node_counts.iter().copied();
        SocketWriteRates {
            client_socket_writes_per_s: get_rate(self.clients.write_count as f64),
            client_pings_per_s: get_rate(self.clients.ping_count as f64),
            client_dials_per_s: get_rate(self.clients.dial_count as f64),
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
    pub client_pings_per_s: f64,
    pub client_dials_per_s: f64,
    /// The sum over all nodes.
    pub server_socket_writes_per_s: Option<f64>,
    pub max_node_socket_writes_per_s: Option<f64>,
}

impl fmt::Display for SocketWriteRates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}/s by the clients ({} pings/s, {} dials/s)",
            self.client_socket_writes_per_s, self.client_pings_per_s, self.client_dials_per_s
        )?;
        match self.server_socket_writes_per_s.zip(self.max_node_socket_writes_per_s) {
            Some((total, max)) => {
                write!(formatter, ", {total}/s by all nodes, {max}/s by the busiest")
            }
            None => Ok(()),
        }
    }
}
