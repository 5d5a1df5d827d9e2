//! The settings of `torpor placement` and `torpor store`, from flags and a configuration file.

use std::io::IsTerminal;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use torpor_client::NodeId;
use torpor_server::{DiskLimit, NodeOptions, StoreOptions, Tuning};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const DEFAULT_MEMORY: ByteSize = ByteSize::gib(2);
const MIN_MEMORY: ByteSize = ByteSize::mb(8);
const MIN_DISK_CAPACITY: ByteSize = ByteSize::mb(8);
const MIN_SIZE_SETTING: ByteSize = ByteSize::kb(64);
const DEFAULT_DISK_FULL_PERCENT: f64 = 95.0;
const DEFAULT_HOST: &str = "127.0.0.1";

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The directory of this node's data. It is created at the first start
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The failure zone of this node. It cannot change later
    #[arg(long)]
    zone: Option<String>,
    /// The gRPC address for clients [default: 127.0.0.1, port 7400 (store) or 7500 (placement)]
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The address for other nodes [default: 127.0.0.1, port 7401 or 7501]
    #[arg(long, value_name = "HOST:PORT")]
    peer_listen: Option<String>,
    /// The address of /metrics, /healthz and /readyz [default: 127.0.0.1, port 7402 or 7502]
    #[arg(long, value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// The addresses that others dial, if not the listeners': a HOST for all three, or any of
    /// client=HOST:PORT,peer=HOST:PORT,http=HOST:PORT
    #[arg(long, value_name = "ADDRESSES")]
    advertise: Option<String>,
    /// The memory budget, which sizes the caches and the thread counts [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Allow listeners off loopback, although connections are neither encrypted nor authenticated
    #[arg(long = "insecure")]
    is_insecure: bool,
    /// At the first start, remove this node from the cluster and take over from it [default: the
    /// node with the same zone and peer address, if any]
    #[arg(long, value_name = "ID")]
    replaces: Option<u32>,
    /// A TOML file with these settings (as data_dir, peer_listen, ...) and a [tuning] table. Flags
    /// override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// A placement member ignores the settings that only a store has, so both can share one file.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConfigFile {
    data_dir: Option<PathBuf>,
    zone: Option<String>,
    listen: Option<String>,
    peer_listen: Option<String>,
    http_listen: Option<String>,
    advertise: Option<String>,
    memory: Option<ByteSize>,
    insecure: bool,
    endpoints: Vec<String>,
    workers: Option<usize>,
    disk_full_percent: Option<f64>,
    disk_capacity: Option<ByteSize>,
    tuning: TuningTable,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TuningTable {
    #[serde(with = "humantime_serde")]
    round_interval: Option<Duration>,
    #[serde(with = "humantime_serde")]
    leader_timeout: Option<Duration>,
    #[serde(with = "humantime_serde")]
    election_duration: Option<Duration>,
    #[serde(with = "humantime_serde")]
    hibernation_delay: Option<Duration>,
    #[serde(with = "humantime_serde")]
    leader_return_delay: Option<Duration>,
    leader_returns_per_second: Option<NonZeroU32>,
    checkpoint_bytes: Option<ByteSize>,
    snapshot_bytes_per_second: Option<ByteSize>,
    split_bytes: Option<ByteSize>,
    split_write_rate: Option<NonZeroU32>,
}

impl NodeArgs {
    pub fn read_config_file(&self) -> Result<ConfigFile> {
        let Some(path) = &self.config else { return Ok(ConfigFile::default()) };
        std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Ok(toml::from_str(&text)?))
            .with_context(|| format!("cannot read --config {}", path.display()))
    }

    /// The listeners default to `base_port` and the two ports above it.
    pub fn build_options(
        self,
        file: &ConfigFile,
        endpoints: Vec<String>,
        base_port: u16,
    ) -> Result<NodeOptions> {
        let choose_address = |flag: Option<String>, setting: &Option<String>, offset: u16| {
            flag.or(setting.clone()).unwrap_or(format!("{DEFAULT_HOST}:{}", base_port + offset))
        };
        let memory = self.memory.or(file.memory).unwrap_or(DEFAULT_MEMORY);
        ensure!(memory >= MIN_MEMORY, "--memory is {memory}; give at least 8MB, with its unit");
        let advertise = self.advertise.or(file.advertise.clone()).map(|text| text.parse());
        let advertise = advertise.transpose().map_err(|error| anyhow!("--advertise: {error}"))?;
        let data_directory = self.data_directory.or(file.data_dir.clone());
        Ok(NodeOptions {
            data_directory: data_directory.context("--data-dir is required")?,
            zone: self.zone.or(file.zone.clone()).context("--zone is required")?,
            client_listen: choose_address(self.listen, &file.listen, 0),
            peer_listen: choose_address(self.peer_listen, &file.peer_listen, 1),
            http_listen: choose_address(self.http_listen, &file.http_listen, 2),
            advertise: advertise.unwrap_or_default(),
            is_insecure: self.is_insecure || file.insecure,
            memory_bytes: usize::try_from(memory.as_u64())?,
            endpoints: if endpoints.is_empty() { file.endpoints.clone() } else { endpoints },
            replaces: self.replaces.map(NodeId),
        })
    }
}

impl ConfigFile {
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
            split_bytes: self.get_split_bytes(),
            split_write_rate: table.split_write_rate.map_or(defaults.split_write_rate, u32::from),
            ..defaults
        };
        ensure!(
            tuning.split_bytes.min(tuning.snapshot_bytes_per_second) >= MIN_SIZE_SETTING.as_u64(),
            "tuning.split_bytes and tuning.snapshot_bytes_per_second must be at least 64KB"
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
        Ok(StoreOptions {
            node,
            disk_limit,
            worker_count: self.workers,
            checkpoint_bytes: self.tuning.checkpoint_bytes.map(|size| size.as_u64() as usize),
            tuning: self.build_tuning()?,
        })
    }
}

/// Logs to standard error, at the levels in `RUST_LOG` or else from `info` up.
pub fn start_logging() {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .log_internal_errors(false)
        .init();
}
