//! What a caller can choose about a local cluster, and the defaults for this machine.

use std::ffi::OsString;
use std::path::PathBuf;

use procfs::{Current, Meminfo};

pub const DEFAULT_DATA_DIRECTORY: &str = "torpor-data";
pub const DEFAULT_BASE_PORT: u16 = 7400;
pub const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `torpor` binary.
    pub binary: PathBuf,
    pub data_directory: PathBuf,
    /// This field and the five after it are read only when the cluster is created.
    pub store_count: usize,
    pub region_count: u64,
    pub split_prefix: String,
    /// Overrides `region_count` and `split_prefix`.
    pub split_keys_file: Option<PathBuf>,
    /// `--restore` and its flags, as `torpor init` takes them. An existing cluster refuses them.
    pub restore_arguments: Vec<OsString>,
    /// The first of the consecutive ports that the nodes use. `None` picks free ones.
    pub base_port: Option<u16>,
    /// Each store's `--memory`. For this field and the two after it, `None` keeps the value of an
    /// existing cluster, or picks a default for this machine.
    pub memory: Option<String>,
    pub worker_count: Option<usize>,
    pub config_file: Option<PathBuf>,
    /// The host of a proxy that forwards each node's ports. Nodes and clients then dial it.
    pub advertise_host: Option<String>,
    /// Gives a new cluster a certificate authority, and TLS on every listener.
    pub has_tls: bool,
    /// Further variables of each node that this `LocalCluster` starts. They are not stored.
    pub environment: Vec<(String, String)>,
    /// Whether the nodes outlive the `LocalCluster` and this process.
    pub is_detached: bool,
}

impl ClusterOptions {
    pub fn new(binary: impl Into<PathBuf>, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            data_directory: data_directory.into(),
            store_count: ZONES.len(),
            region_count: 1,
            split_prefix: "bench/".into(),
            split_keys_file: None,
            restore_arguments: Vec::new(),
            base_port: None,
            memory: None,
            worker_count: None,
            config_file: None,
            advertise_host: None,
            has_tls: false,
            environment: Vec::new(),
            is_detached: false,
        }
    }
}

/// Divides a quarter of the machine's memory among the stores.
pub(crate) fn get_default_memory(store_count: usize) -> String {
    let total_mb = Meminfo::current().map_or(4096, |info| info.mem_total >> 20);
    format!("{}MB", (total_mb / 4 / store_count as u64).max(32))
}

/// Divides two thirds of the machine's cores among the stores' workers, which also serve the sockets.
/// Their other threads, the placement service and the clients need the rest.
pub(crate) fn get_default_worker_count(store_count: usize) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (core_count * 2 / 3 / store_count).clamp(1, 8)
}
