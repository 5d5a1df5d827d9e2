//! The settings of a node, and the sizes that follow from them.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use torpor_node::QueueLimits;
use torpor_proto::{ClusterId, NodeId};
use torpor_store::{Cost, Tuning};
use torpor_tls::Credentials;

const MIB: usize = 1 << 20;
/// The code, the stacks, the allocator's own memory, and the requests in progress on a busy store.
const PROCESS_OVERHEAD_BYTES: usize = 112 * MIB;
/// The part of that which no buffer can use.
const IDLE_PROCESS_BYTES: usize = 48 * MIB;
/// The largest message fits beside two `Feed` calls with the largest ranges, and the reserved minimums.
const MIN_BUFFER_BYTES: usize = 156 * MIB;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub data_directory: PathBuf,
    pub zone: String,
    pub client_listen: String,
    pub peer_listen: String,
    pub http_listen: String,
    pub advertise: Advertise,
    /// With them, every listener and every outgoing connection uses TLS.
    pub credentials: Option<Credentials>,
    /// Allows listeners that are not on loopback without `credentials`.
    pub is_insecure: bool,
    pub memory_bytes: usize,
    /// The client addresses of any nodes. Only a node that has not joined yet needs them.
    pub endpoints: Vec<String>,
    /// If set, the node joins no other cluster.
    pub cluster_id: Option<ClusterId>,
    /// The node that this one removes from the cluster when it joins.
    pub replaces: Option<NodeId>,
    /// For how long a stopping node serves with failing health checks. The default follows their callers.
    pub stop_delay: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct StoreOptions {
    pub node: NodeOptions,
    pub disk_limit: DiskLimit,
    /// A replica that is rebuilt from a directory of 0.1.0 serves without a pull from an intact one.
    pub trusts_rebuilt_replicas: bool,
    pub trusts_unsealed_engine: bool,
    pub worker_count: Option<usize>,
    /// A request that takes this long is logged.
    pub slow_request_threshold: Duration,
    /// The log size that starts a checkpoint.
    pub checkpoint_bytes: Option<usize>,
    /// Its sizes in bytes are upper bounds, which a small memory budget lowers.
    pub tuning: Tuning,
}

/// When a store refuses new data.
#[derive(Clone, Copy, Debug)]
pub struct DiskLimit {
    /// The use of the file system, or of `capacity_bytes`, at which the disk counts as full.
    pub full_percent: f64,
    /// The space that the data directory may take, on a file system that it shares.
    pub capacity_bytes: Option<u64>,
}

impl NodeOptions {
    /// Returns the number of threads for one kind of work: half of the cores, at most 8, and fewer
    /// with little memory, since hundreds of small nodes can share one machine.
    pub fn get_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        (core_count / 2).min(self.memory_bytes / (256 * MIB)).clamp(1, 8)
    }

    /// Returns what the engine and the recent writes share. A budget too small for the process keeps some caches.
    fn get_cache_bytes(&self) -> usize {
        (self.memory_bytes / 4 * 3)
            .saturating_sub(PROCESS_OVERHEAD_BYTES)
            .max(self.memory_bytes / 4)
    }

    /// Returns the total of the [`NodeMemory`](crate::memory::NodeMemory).
    pub fn get_buffer_bytes(&self) -> usize {
        (self.memory_bytes - self.get_cache_bytes())
            .saturating_sub(IDLE_PROCESS_BYTES)
            .max(MIN_BUFFER_BYTES)
    }

    /// Returns the budget of the clients' requests and responses. It holds the largest message.
    pub fn get_client_bytes(&self) -> usize {
        (self.memory_bytes / 8).max(torpor_api::MAX_MESSAGE_BYTES / 4 * 5)
    }
}

impl StoreOptions {
    pub fn get_worker_count(&self) -> usize {
        self.worker_count.unwrap_or_else(|| self.node.get_thread_count())
    }

    pub fn get_engine_bytes(&self) -> usize {
        self.node.get_cache_bytes() / 6 * 5
    }

    /// Returns the budget of each worker's inbox and of the log's. It holds two of the largest writes.
    pub fn get_queue_bytes(&self) -> usize {
        (self.node.memory_bytes / 8 / (self.get_worker_count() + 1))
            .max(QueueLimits::MIN_QUEUE_BYTES)
    }

    pub fn get_checkpoint_bytes(&self, log_volume_bytes: u64) -> usize {
        // A restart replays about 110 MiB a second. Only a large write buffer gains from a longer log.
        let replay_bytes = (self.node.memory_bytes / 16).clamp(256 * MIB, 512 * MIB);
        let max_bytes = (log_volume_bytes as usize / 32).clamp(MIB, replay_bytes);
        self.checkpoint_bytes.unwrap_or((self.node.memory_bytes / 4).min(max_bytes))
    }

    pub fn get_sized_tuning(&self, engine_volume_bytes: u64) -> Tuning {
        let disk_bytes =
            engine_volume_bytes.min(self.disk_limit.capacity_bytes.unwrap_or(u64::MAX));
        let memory_bytes = self.node.memory_bytes;
        Tuning {
            recent_write_bytes: self.node.get_cache_bytes() / 6 / self.get_worker_count(),
            unsent_write_bytes: self.get_queue_bytes(),
            max_log_tail_bytes: self
                .tuning
                .max_log_tail_bytes
                .min(memory_bytes / 16 / self.get_worker_count().max(2)),
            max_stored_log_bytes: (self.tuning.max_stored_log_bytes)
                .min(disk_bytes as usize / 100 / self.get_worker_count()),
            max_queued_cost: Cost::of_bytes(self.get_queue_bytes()),
            ..self.tuning.clone()
        }
    }
}

/// The addresses that other nodes and clients dial, where they differ from the listeners'.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Advertise {
    /// Replaces the host of each listener that has no address of its own below.
    pub host: Option<String>,
    pub client: Option<String>,
    pub peer: Option<String>,
    pub http: Option<String>,
}

impl FromStr for Advertise {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let has_port = |address: &str| {
            address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0)
            })
        };
        let mut advertise = Self::default();
        for item in text.split(',').map(str::trim) {
            let (field, value) = match item.split_once('=') {
                Some(("client", address)) if has_port(address) => (&mut advertise.client, address),
                Some(("peer", address)) if has_port(address) => (&mut advertise.peer, address),
                Some(("http", address)) if has_port(address) => (&mut advertise.http, address),
                None if !item.is_empty() && !has_port(item) => (&mut advertise.host, item),
                _ => {
                    return Err(format!(
                        "{item:?} is none of HOST, client=HOST:PORT, peer=HOST:PORT and \
                         http=HOST:PORT"
                    ));
                }
            };
            *field = Some(value.to_owned());
        }
        Ok(advertise)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advertise_takes_a_host_and_single_addresses() {
        let advertise: Advertise = "db1.example, peer=proxy:7000".parse().unwrap();
        assert_eq!(advertise.host.as_deref(), Some("db1.example"));
        assert_eq!(advertise.peer.as_deref(), Some("proxy:7000"));
        assert_eq!(advertise.client, None);
        for malformed in ["", "host:7000", "peer=host", "raft=host:1", "peer=:1"] {
            assert!(malformed.parse::<Advertise>().is_err(), "{malformed}");
        }
    }
}
