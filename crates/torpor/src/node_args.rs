//! The settings of `torpor placement` and `torpor store`, each from its flag, or else its
//! environment variable, or else the configuration file. One field defines all three.

use std::io::IsTerminal;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use serde::Deserialize;
use torpor_client::{ClusterId, NodeId};
use torpor_server::LogWriter;
use torpor_server::{DiskLimit, NodeOptions, StoreOptions, Tuning};
use torpor_tls::{Credentials, Role};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::MakeWriterExt;

use crate::log_fields::SingleLineFields;
const DEFAULT_MEMORY: ByteSize = ByteSize::gib(2);
const MIN_MEMORY: ByteSize = ByteSize::mb(8);
const MIN_DISK_CAPACITY: ByteSize = ByteSize::mb(8);
const MIN_SIZE_SETTING: ByteSize = ByteSize::kb(64);
const DEFAULT_DISK_FULL_PERCENT: f64 = 95.0;
const DEFAULT_SLOW_REQUEST_THRESHOLD: Duration = Duration::from_millis(100);
const DEFAULT_HOST: &str = "127.0.0.1";

#[derive(Clone, Copy, Default, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "snake_case")]
enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// A TOML file with any of the settings below, as data_dir, peer_listen and so on
    #[arg(long, env = "TORPOR_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: NodeSettings,
}

// A placement member ignores the settings that only a store has, so both can share one file.
#[derive(Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// The directory of this node's data. It is created at the first start
    #[arg(long, env = "TORPOR_DATA_DIR", value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
    /// The failure zone of this node. It cannot change later
    #[arg(long, env = "TORPOR_ZONE", value_name = "ZONE")]
    zone: Option<String>,
    /// The gRPC address for clients [default: 127.0.0.1, port 7400 (store) or 7500 (placement)]
    #[arg(long, env = "TORPOR_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The address for other nodes [default: 127.0.0.1, port 7401 or 7501]
    #[arg(long, env = "TORPOR_PEER_LISTEN", value_name = "HOST:PORT")]
    peer_listen: Option<String>,
    /// The address of /metrics, /healthz and /readyz [default: 127.0.0.1, port 7402 or 7502]
    #[arg(long, env = "TORPOR_HTTP_LISTEN", value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// The addresses that others dial, if not the listeners': a HOST for all three, or any of
    /// client=HOST:PORT,peer=HOST:PORT,http=HOST:PORT
    #[arg(long, env = "TORPOR_ADVERTISE", value_name = "ADDRESSES")]
    advertise: Option<String>,
    /// Use TLS everywhere, with ca.crt, tls.crt and tls.key from `torpor cert node`
    #[arg(long, env = "TORPOR_TLS_DIR", value_name = "DIRECTORY")]
    tls_dir: Option<PathBuf>,
    /// Allow listeners off loopback without TLS: no encryption and no authentication
    #[arg(long, env = "TORPOR_INSECURE", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    insecure: Option<bool>,
    /// Serve the replicas that a store has rebuilt after crashes of 0.1.0, if no intact one exists
    #[arg(long, env = "TORPOR_TRUST_REBUILT_REPLICAS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    trust_rebuilt_replicas: Option<bool>,
    /// Serve a data directory of 0.1.0 without comparing it with the other stores
    #[arg(long, env = "TORPOR_TRUST_UNSEALED_ENGINE", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    trust_unsealed_engine: Option<bool>,
    /// The format of the log on standard error [default: text]
    #[arg(long, env = "TORPOR_LOG_FORMAT", value_name = "FORMAT")]
    log_format: Option<LogFormat>,
    /// The --listen addresses of other nodes, through which a node with an empty data directory
    /// joins. A placement member then succeeds another, unless `torpor init` reaches it first
    #[arg(long, env = "TORPOR_ENDPOINTS", value_name = "HOST:PORT,...")]
    #[arg(value_delimiter = ',')]
    endpoints: Option<Vec<String>>,
    /// Join only the cluster with this ID [default: that of most endpoints]
    #[arg(long, env = "TORPOR_CLUSTER_ID", value_name = "ID")]
    cluster_id: Option<String>,
    /// At the first start, remove this node from the cluster and take over from it [default: the
    /// node with the same zone and peer address, if any]
    #[arg(long, env = "TORPOR_REPLACES", value_name = "ID")]
    replaces: Option<u32>,
    /// For how long the node serves after SIGTERM, while its health checks fail [default: four intervals
    /// of those checks, 8s to 95s, or 0s if there are none]
    #[arg(long, env = "TORPOR_STOP_DELAY", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    stop_delay: Option<Duration>,
    /// The memory budget, which sizes the caches and the thread counts [default: 2GiB]
    #[arg(long, env = "TORPOR_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// A store's worker thread count [default: half of the cores, at most 8, and at most one for
    /// each 256MiB of --memory]
    #[arg(long, env = "TORPOR_WORKERS", value_name = "COUNT")]
    workers: Option<usize>,
    /// A store logs the requests that take this long, up to two a second [default: 100ms]
    #[arg(long, env = "TORPOR_SLOW_REQUEST_THRESHOLD", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    slow_request_threshold: Option<Duration>,
    /// The disk use at which a store refuses new data [default: 95]
    #[arg(long, env = "TORPOR_DISK_FULL_PERCENT", value_name = "PERCENT")]
    disk_full_percent: Option<f64>,
    /// The space that a store's data directory may take, on a file system that it shares
    #[arg(long, env = "TORPOR_DISK_CAPACITY", value_name = "SIZE")]
    disk_capacity: Option<ByteSize>,
    #[command(flatten)]
    tuning: TuningTable,
}

#[derive(Default, clap::Args, Deserialize)]
#[command(next_help_heading = "Tuning (the file's [tuning] table)")]
#[serde(default, deny_unknown_fields)]
struct TuningTable {
    /// The period of the checks between stores
    #[arg(long, env = "TORPOR_ROUND_INTERVAL", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    round_interval: Option<Duration>,
    /// The silence after which a leader's store is suspected
    #[arg(long, env = "TORPOR_LEADER_TIMEOUT", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    leader_timeout: Option<Duration>,
    /// The time that a voter allows each better-ranked candidate
    #[arg(long, env = "TORPOR_ELECTION_DURATION", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    election_duration: Option<Duration>,
    /// The idle time after which a region hibernates
    #[arg(long, env = "TORPOR_HIBERNATION_DELAY", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    hibernation_delay: Option<Duration>,
    /// How long a store must be healthy before leadership returns to it
    #[arg(long, env = "TORPOR_LEADER_RETURN_DELAY", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    leader_return_delay: Option<Duration>,
    /// The most leaderships that one worker moves back per second
    #[arg(long, env = "TORPOR_LEADER_RETURNS_PER_SECOND", value_name = "COUNT")]
    leader_returns_per_second: Option<NonZeroU32>,
    /// Has no effect; accepted so that the settings of 0.2.0 stay valid
    #[arg(long, env = "TORPOR_PEER_SEND_INTERVAL", value_name = "DURATION", hide = true)]
    #[arg(value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    peer_send_interval: Option<Duration>,
    /// The log size that starts a checkpoint
    #[arg(long, env = "TORPOR_CHECKPOINT_BYTES", value_name = "SIZE")]
    checkpoint_bytes: Option<ByteSize>,
    /// The rate at which a store receives rebuilt and lagging replicas
    #[arg(long, env = "TORPOR_SNAPSHOT_BYTES_PER_SECOND", value_name = "SIZE")]
    snapshot_bytes_per_second: Option<ByteSize>,
    /// The lower rate for replicas that balancing, a drain or an operator moves
    #[arg(long, env = "TORPOR_REBALANCE_BYTES_PER_SECOND", value_name = "SIZE")]
    rebalance_bytes_per_second: Option<ByteSize>,
    /// The size at which a region splits. Give the placement members the same
    #[arg(long, env = "TORPOR_SPLIT_BYTES", value_name = "SIZE")]
    split_bytes: Option<ByteSize>,
    /// The log entries per second at which a region splits
    #[arg(long, env = "TORPOR_SPLIT_WRITE_RATE", value_name = "COUNT")]
    split_write_rate: Option<NonZeroU32>,
    /// The most stores in a zone that reach the placement service without relays
    #[arg(long, env = "TORPOR_MAX_DIRECT_STORES", value_name = "COUNT", hide = true)]
    max_direct_stores: Option<usize>,
}

impl NodeArgs {
    pub fn resolve_settings(self) -> Result<NodeSettings> {
        let Some(path) = &self.config else { return Ok(self.settings) };
        let file = std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Ok(toml::from_str(&text)?))
            .with_context(|| format!("cannot read --config {}", path.display()))?;
        Ok(self.settings.fill_from(file))
    }
}

impl TuningTable {
    fn fill_from(self, file: Self) -> Self {
        Self {
            round_interval: self.round_interval.or(file.round_interval),
            leader_timeout: self.leader_timeout.or(file.leader_timeout),
            election_duration: self.election_duration.or(file.election_duration),
            hibernation_delay: self.hibernation_delay.or(file.hibernation_delay),
            leader_return_delay: self.leader_return_delay.or(file.leader_return_delay),
            leader_returns_per_second: self
                .leader_returns_per_second
                .or(file.leader_returns_per_second),
            peer_send_interval: self.peer_send_interval.or(file.peer_send_interval),
            checkpoint_bytes: self.checkpoint_bytes.or(file.checkpoint_bytes),
            snapshot_bytes_per_second: self
                .snapshot_bytes_per_second
                .or(file.snapshot_bytes_per_second),
            rebalance_bytes_per_second: self
                .rebalance_bytes_per_second
                .or(file.rebalance_bytes_per_second),
            split_bytes: self.split_bytes.or(file.split_bytes),
            split_write_rate: self.split_write_rate.or(file.split_write_rate),
            max_direct_stores: self.max_direct_stores.or(file.max_direct_stores),
        }
    }
}

impl NodeSettings {
    fn fill_from(self, file: Self) -> Self {
        Self {
            data_dir: self.data_dir.or(file.data_dir),
            zone: self.zone.or(file.zone),
            listen: self.listen.or(file.listen),
            peer_listen: self.peer_listen.or(file.peer_listen),
            http_listen: self.http_listen.or(file.http_listen),
            advertise: self.advertise.or(file.advertise),
            tls_dir: self.tls_dir.or(file.tls_dir),
            insecure: self.insecure.or(file.insecure),
            trust_rebuilt_replicas: self.trust_rebuilt_replicas.or(file.trust_rebuilt_replicas),
            trust_unsealed_engine: self.trust_unsealed_engine.or(file.trust_unsealed_engine),
            log_format: self.log_format.or(file.log_format),
            endpoints: self.endpoints.or(file.endpoints),
            cluster_id: self.cluster_id.or(file.cluster_id),
            replaces: self.replaces.or(file.replaces),
            stop_delay: self.stop_delay.or(file.stop_delay),
            slow_request_threshold: self.slow_request_threshold.or(file.slow_request_threshold),
            memory: self.memory.or(file.memory),
            workers: self.workers.or(file.workers),
            disk_full_percent: self.disk_full_percent.or(file.disk_full_percent),
            disk_capacity: self.disk_capacity.or(file.disk_capacity),
            tuning: self.tuning.fill_from(file.tuning),
        }
    }

    /// The listeners default to `base_port` and the two ports above it.
    pub fn build_node_options(&self, base_port: u16) -> Result<NodeOptions> {
        let choose_address = |setting: &Option<String>, offset: u16| {
            setting.clone().unwrap_or(format!("{DEFAULT_HOST}:{}", base_port + offset))
        };
        let memory = self.memory.unwrap_or(DEFAULT_MEMORY);
        ensure!(memory >= MIN_MEMORY, "--memory is {memory}; give at least 8MB, with its unit");
        let advertise = self.advertise.as_deref().map(str::parse).transpose();
        let advertise = advertise.map_err(|error| anyhow!("--advertise: {error}"))?;
        // The setting is a string, since an ID can exceed the range of a TOML integer.
        let cluster_id = self.cluster_id.as_deref().map(str::parse).transpose();
        let is_insecure = self.insecure.unwrap_or(false);
        ensure!(
            !is_insecure || self.tls_dir.is_none(),
            "--tls-dir and --insecure are both set; remove one"
        );
        Ok(NodeOptions {
            data_directory: self.data_dir.clone().context("--data-dir is required")?,
            zone: self.zone.clone().context("--zone is required")?,
            client_listen: choose_address(&self.listen, 0),
            peer_listen: choose_address(&self.peer_listen, 1),
            http_listen: choose_address(&self.http_listen, 2),
            advertise: advertise.unwrap_or_default(),
            credentials: self.tls_dir.as_deref().map(load_node_credentials).transpose()?,
            is_insecure,
            memory_bytes: usize::try_from(memory.as_u64())?,
            endpoints: self.endpoints.clone().unwrap_or_default(),
            cluster_id: cluster_id.context("--cluster-id is not a decimal ID")?.map(ClusterId),
            replaces: self.replaces.map(NodeId),
            stop_delay: self.stop_delay,
        })
    }

    pub fn get_split_bytes(&self) -> u64 {
        self.tuning.split_bytes.map_or(Tuning::default().split_bytes, |size| size.as_u64())
    }

    fn build_tuning(&self) -> Result<Tuning> {
        let (table, defaults) = (&self.tuning, Tuning::default());
        let tuning = Tuning {
            round_interval: table.round_interval.unwrap_or(defaults.round_interval),
            leader_timeout: table.leader_timeout.unwrap_or(defaults.leader_timeout),
            election_duration: table.election_duration.unwrap_or(defaults.election_duration),
            hibernation_delay: table.hibernation_delay.unwrap_or(defaults.hibernation_delay),
            leader_return_delay: table.leader_return_delay.unwrap_or(defaults.leader_return_delay),
            leader_returns_per_second: (table.leader_returns_per_second)
                .map_or(defaults.leader_returns_per_second, u32::from),
            snapshot_bytes_per_second: (table.snapshot_bytes_per_second)
                .map_or(defaults.snapshot_bytes_per_second, |size| size.as_u64()),
            rebalance_bytes_per_second: (table.rebalance_bytes_per_second)
                .map_or(defaults.rebalance_bytes_per_second, |size| size.as_u64()),
            split_bytes: self.get_split_bytes(),
            split_write_rate: table.split_write_rate.map_or(defaults.split_write_rate, u32::from),
            max_direct_stores: table.max_direct_stores.unwrap_or(defaults.max_direct_stores),
            ..defaults
        };
        ensure!(
            [
                tuning.split_bytes,
                tuning.snapshot_bytes_per_second,
                tuning.rebalance_bytes_per_second
            ]
            .iter()
            .all(|size| *size >= MIN_SIZE_SETTING.as_u64()),
            "tuning.split_bytes, tuning.snapshot_bytes_per_second and \
             tuning.rebalance_bytes_per_second must be at least 64KB"
        );
        ensure!(
            tuning.round_interval.min(tuning.election_duration) >= Duration::from_millis(1),
            "tuning.round_interval and tuning.election_duration must be at least 1ms"
        );
        ensure!(
            tuning.leader_timeout / 3 >= tuning.round_interval,
            "tuning.leader_timeout is {:?}; it must be at least 3 times round_interval, {:?}",
            tuning.leader_timeout,
            tuning.round_interval
        );
        Ok(tuning)
    }

    pub fn build_store_options(&self, node: NodeOptions) -> Result<StoreOptions> {
        let disk_limit = DiskLimit {
            full_percent: self.disk_full_percent.unwrap_or(DEFAULT_DISK_FULL_PERCENT),
            capacity_bytes: self.disk_capacity.map(|size| size.as_u64()),
        };
        ensure!(
            (2.0..=100.0).contains(&disk_limit.full_percent),
            "disk_full_percent is {}; it must be 2 to 100",
            disk_limit.full_percent
        );
        ensure!(
            self.disk_capacity.is_none_or(|size| size >= MIN_DISK_CAPACITY),
            "disk_capacity must be at least 8MB, with its unit"
        );
        let tuning = self.build_tuning()?;
        Ok(StoreOptions {
            node,
            trusts_rebuilt_replicas: self.trust_rebuilt_replicas.unwrap_or(false),
            trusts_unsealed_engine: self.trust_unsealed_engine.unwrap_or(false),
            disk_limit,
            worker_count: self.workers,
            slow_request_threshold: self
                .slow_request_threshold
                .unwrap_or(DEFAULT_SLOW_REQUEST_THRESHOLD),
            checkpoint_bytes: self.tuning.checkpoint_bytes.map(|size| size.as_u64() as usize),
            tuning,
        })
    }
}

fn load_node_credentials(directory: &Path) -> Result<Credentials> {
    let credentials = Credentials::load(directory)?;
    let role = credentials.get_role();
    ensure!(
        role == Role::Node,
        "the certificate in --tls-dir {} has the {role} role; a node needs one from `torpor cert node`",
        directory.display()
    );
    Ok(credentials)
}

/// Logs to standard error, at the levels in `RUST_LOG` or else from `info` up.
pub fn start_logging(settings: &NodeSettings) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let audit_directive =
        format!("{}=info", torpor_server::AUDIT_TARGET).parse().expect("it is a valid directive");
    let audit_writer =
        (|| LogWriter::Audit).with_filter(|it| it.target() == torpor_server::AUDIT_TARGET);
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy().add_directive(audit_directive))
        .with_writer(audit_writer.or_else(|| LogWriter::Ordinary))
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false);
    match settings.log_format.unwrap_or_default() {
        LogFormat::Text => builder.fmt_fields(SingleLineFields).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
