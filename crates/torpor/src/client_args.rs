//! The flags that client commands share.

use std::path::Path;
use std::time::Duration;

use torpor_client::BulkCommand;
use torpor_client::{
    Client, ClientConfig, ClusterId, CommitRequest, Error, Freshness, Key, Mutation, NodeId,
    Outcome, Priority, ReadOptions, Timestamp,
};
use torpor_local::{
    DEFAULT_BASE_PORT, DEFAULT_DATA_DIRECTORY, LocalCluster, PORTS_PER_NODE, ZONES,
};

use crate::output::print_notice;
use crate::parse::{create_bytes_parser, parse_duration, parse_timestamp};
use crate::signals::wait_for_termination;
use crate::tls_args::TlsArgs;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ClientArgs {
    /// Addresses of any nodes, separated by commas [default: the local cluster]
    #[arg(long, env = "TORPOR_ENDPOINTS", value_delimiter = ',', value_name = "HOST:PORT")]
    pub endpoints: Vec<String>,
    /// Use only the cluster with this ID, which `torpor status` shows [default: that of most endpoints]
    #[arg(long, env = "TORPOR_CLUSTER_ID", value_name = "ID")]
    pub cluster_id: Option<u64>,
    /// The zone that this client runs in; reads prefer its replicas
    #[arg(long, env = "TORPOR_ZONE")]
    pub zone: Option<String>,
    /// The limit of a request, all retries included [default: 10s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    pub timeout: Option<Duration>,
    /// With low, take only the capacity that other clients leave [default: low for import, export and backup]
    #[arg(long, value_name = "low|normal")]
    pub priority: Option<Priority>,
    #[command(flatten)]
    pub tls: TlsArgs,
    /// Print only JSON, one object per line
    #[arg(long)]
    pub json: bool,
}

impl ClientArgs {
    /// Returns the settings for `--endpoints`, or else those of an administrator of the cluster in
    /// the default data directory, or else those for a cluster on the default ports.
    fn find_cluster(&self) -> ClientConfig {
        if self.endpoints.iter().any(|endpoint| !endpoint.is_empty()) {
            return ClientConfig::new(&self.endpoints);
        }
        match LocalCluster::open(Path::new(DEFAULT_DATA_DIRECTORY)) {
            Ok(cluster) => cluster.build_client_config().unwrap_or_else(|error| {
                print_notice(format_args!("warning: {error:#}"));
                ClientConfig::new(cluster.get_endpoints())
            }),
            Err(_) => ClientConfig::new(
                ((DEFAULT_BASE_PORT..).step_by(PORTS_PER_NODE).take(ZONES.len()))
                    .map(|port| format!("127.0.0.1:{port}")),
            ),
        }
    }

    pub fn build_config(&self) -> ClientConfig {
        let mut config = self.find_cluster();
        config.credentials = self.tls.credentials.clone().or(config.credentials);
        config.cluster_id = self.cluster_id.map(ClusterId).or(config.cluster_id);
        (config.zone, config.priority) = (self.zone.clone(), self.priority);
        // An explicit timeout also waits for a cluster that is not listening yet.
        if let Some(timeout) = self.timeout {
            (config.timeout, config.refusal_timeout) = (timeout, timeout);
        }
        config
    }

    /// Is [`Self::connect`] for a command that appears in the audit log.
    pub async fn connect_for_command(&self, command: BulkCommand) -> anyhow::Result<Client> {
        // Users wait for a restore.
        let default_priority = (!matches!(command, BulkCommand::Restore)).then_some(Priority::Low);
        let args = Self { priority: self.priority.or(default_priority), ..self.clone() };
        let client = args.connect().await?;
        client.announce_command(command).await?;
        Ok(client)
    }

    /// Connects. The client's timeout is what connecting has left of `--timeout`.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let config = self.build_config();
        let (timeout, start_time) = (config.timeout, std::time::Instant::now());
        let client = Client::connect(config).await?;
        Ok(client.with_timeout(timeout.saturating_sub(start_time.elapsed())))
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ReadArgs {
    /// Read at this store's replica, or fail
    #[arg(long, value_name = "ID")]
    store: Option<u32>,
    /// Read the snapshot at this timestamp or RFC 3339 time
    #[arg(long, value_parser = parse_timestamp, value_name = "TS")]
    at: Option<Timestamp>,
    /// Accept a snapshot that is up to this old, such as 2s
    #[arg(long, value_parser = parse_duration, value_name = "DURATION", conflicts_with = "at")]
    max_staleness: Option<Duration>,
}

impl ReadArgs {
    pub fn build_options(&self) -> ReadOptions {
        let freshness = match (self.at, self.max_staleness) {
            (Some(timestamp), _) => Freshness::At(timestamp),
            (None, Some(staleness)) => Freshness::MaxStaleness(staleness),
            (None, None) => Freshness::Fresh,
        };
        ReadOptions { freshness, store: self.store.map(NodeId) }
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct WriteArgs {
    /// A tag that the feed delivers, and by which a consumer can skip this write
    #[arg(long, value_parser = create_bytes_parser(), value_name = "TAG")]
    pub origin: Option<Key>,
    /// Chooses the write's shard in every named feed [default: its smallest written key]
    #[arg(long, value_parser = create_bytes_parser(), value_name = "KEY")]
    pub partition_key: Option<Key>,
}

impl WriteArgs {
    /// Commits `request`. A flag replaces its origin or its partition key.
    pub async fn commit(self, client: &Client, request: CommitRequest) -> Result<Outcome, Error> {
        let origin = self.origin.unwrap_or(request.origin);
        let partition_key = self.partition_key.or(request.partition_key);
        let partition_key = partition_key.filter(|key| !key.is_empty());
        let (id, termination) = (client.get_router().create_identity().id, wait_for_termination());
        let request = CommitRequest { origin, partition_key, id: Some(id), ..request };
        tokio::select! {
            biased;
            outcome = client.commit_request(request) => outcome,
            () = termination => Err(Error::OutcomeUnknown(format!(
                "transaction {id} may or may not have committed: interrupted by a signal"
            ))),
        }
    }

    pub async fn write(self, client: &Client, mutation: Mutation) -> Result<Timestamp, Error> {
        let request = CommitRequest { mutations: vec![mutation], ..CommitRequest::default() };
        self.commit(client, request).await?.into_commit_ts()
    }
}
