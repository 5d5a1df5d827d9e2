//! Runs a Torpor cluster as separate processes on one Linux machine, in three zones on loopback.
//!
//! A cluster lives in one directory: `cluster.json`, and a data directory and a log for each node.
//! Nothing supervises the nodes, so a node that is killed stays down until it is started again.

mod add_store;
mod cluster;
mod launch;
mod manifest;
mod options;
mod ports;
mod process;
pub mod proxy;
mod tls;

pub use cluster::LocalCluster;
pub use manifest::{Node, Role};
pub use options::{ClusterOptions, DEFAULT_BASE_PORT, DEFAULT_DATA_DIRECTORY, ZONES};
pub use ports::{PORTS_PER_NODE, PortReservation};
pub use process::raise_open_file_limit;
