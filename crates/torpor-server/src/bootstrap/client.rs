//! The caller's side of the bootstrap protocol.

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tonic::Code;
use tonic::transport::Channel;
use torpor_api::MAX_MESSAGE_BYTES;
use torpor_api::direct::direct_client::DirectClient;
use torpor_api::direct::{Envelope, Handshake};
use torpor_proto::cluster_vote::ClusterVote;
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse, Topology};
use torpor_proto::{ClusterId, Error, codec};
use torpor_tls::{ConnectFailure, Credentials, create_grpc_connector};

use super::disaster::{NodeReport, RecoveryRequest, RecoveryResponse};
use super::restore::StartupState;
use super::{BootstrapReply, BootstrapRequest, BootstrapResponse, FoundingPlan, NodeDescription};
use crate::NodeOptions;

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The stores of a new cluster start this far apart, so more would cause elections.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);
pub const LOG_INTERVAL: Duration = Duration::from_secs(5);
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Above the time after which a placement member answers that it has no leader.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_KNOWN_STORE_COUNT: usize = 6;

pub fn create_unexpected_error() -> Error {
    Error::InvalidArgument("the node's response is not of the expected kind".into())
}

/// One node's client address.
pub struct Endpoint {
    pub address: String,
    target: tonic::transport::Endpoint,
    credentials: Option<Credentials>,
    channel: OnceCell<Channel>,
}

impl Endpoint {
    pub fn parse(address: &str, credentials: Option<Credentials>) -> anyhow::Result<Self> {
        let address = address.trim().trim_start_matches("http://");
        let describe_error = || format!("--endpoints entry {address:?} is not a HOST:PORT");
        let target =
            Channel::from_shared(format!("http://{address}")).with_context(describe_error)?;
        ensure!(target.uri().port().is_some(), describe_error());
        let target = target.connect_timeout(DESCRIBE_TIMEOUT);
        Ok(Self { address: address.to_owned(), target, credentials, channel: OnceCell::new() })
    }

    async fn call(&self, request: &BootstrapRequest, timeout: Duration) -> BootstrapReply {
        let channel = self.channel.get_or_init(|| {
            self.target.connect_with_connector_lazy(create_grpc_connector(self.credentials.clone()))
        });
        let mut client =
            DirectClient::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut request = tonic::Request::new(Envelope::new(codec::encode(request)));
        Handshake::default().write(request.metadata_mut());
        let address = &self.address;
        match tokio::time::timeout(timeout, client.bootstrap(request)).await {
            Ok(Ok(response)) => codec::decode(&response.get_ref().payload)
                .map_err(|error| Error::InvalidArgument(format!("{address}: {error}")))?,
            Ok(Err(status)) if status.code() == Code::FailedPrecondition => {
                Err(Error::InvalidArgument(format!("{address}: {}", status.message())))
            }
            Ok(Err(status)) if status.code() == Code::PermissionDenied => {
                Err(Error::PermissionDenied(format!("{address}: {}", status.message())))
            }
            Ok(Err(status)) => {
                let cause = ConnectFailure::classify(&status, self.credentials.as_ref()).cause;
                Err(Error::Unavailable(format!("cannot reach a Torpor node at {address}: {cause}")))
            }
            Err(_) => Err(Error::Unavailable(format!("{address} did not answer in {timeout:?}"))),
        }
    }

    pub async fn describe_node(&self) -> Result<NodeDescription, Error> {
        match self.call(&BootstrapRequest::Describe, DESCRIBE_TIMEOUT).await? {
            BootstrapResponse::Description(description) => Ok(description),
            _ => Err(create_unexpected_error()),
        }
    }

    pub async fn describe_startup(&self, cluster: ClusterId) -> Result<StartupState, Error> {
        match self.call(&BootstrapRequest::DescribeStartup(cluster), CALL_TIMEOUT).await? {
            BootstrapResponse::Startup(state) => Ok(state),
            _ => Err(create_unexpected_error()),
        }
    }

    pub async fn call_placement(
        &self,
        cluster: ClusterId,
        request: PlacementRequest,
    ) -> Result<PlacementResponse, Error> {
        match self.call(&BootstrapRequest::Placement { cluster, request }, CALL_TIMEOUT).await? {
            BootstrapResponse::Placement(response) => Ok(response),
            _ => Err(create_unexpected_error()),
        }
    }

    pub async fn call_recovery(
        &self,
        request: RecoveryRequest,
        timeout: Duration,
    ) -> Result<RecoveryResponse, Error> {
        match self.call(&BootstrapRequest::Recover(request), timeout).await? {
            BootstrapResponse::Recovery(response) => Ok(response),
            _ => Err(create_unexpected_error()),
        }
    }

    pub async fn describe_for_recovery(&self) -> Result<NodeReport, Error> {
        match self.call_recovery(RecoveryRequest::Describe, DESCRIBE_TIMEOUT).await? {
            RecoveryResponse::Report(report) => Ok(*report),
            _ => Err(create_unexpected_error()),
        }
    }

    /// Returns the plan that the member has afterwards, which may be an earlier one.
    pub async fn offer_plan(&self, plan: &FoundingPlan) -> Result<FoundingPlan, Error> {
        match self.call(&BootstrapRequest::Found(Box::new(plan.clone())), CALL_TIMEOUT).await? {
            BootstrapResponse::Plan(plan) => Ok(plan),
            _ => Err(create_unexpected_error()),
        }
    }
}

/// Several nodes of one cluster, any of which can answer.
pub struct Endpoints {
    pub list: Vec<Endpoint>,
    /// The endpoint that answered the last placement request.
    current_index: Cell<Option<usize>>,
    /// If set, an endpoint of another cluster counts as unavailable.
    pub expected_cluster: Option<ClusterId>,
    credentials: Option<Credentials>,
}

impl Endpoints {
    pub fn parse(addresses: &[String], credentials: Option<Credentials>) -> anyhow::Result<Self> {
        let list = addresses.iter().map(|address| Endpoint::parse(address, credentials.clone()));
        let list = list.collect::<Result<_, _>>()?;
        Ok(Self { list, current_index: Cell::new(None), expected_cluster: None, credentials })
    }

    pub fn from_options(options: &NodeOptions) -> anyhow::Result<Self> {
        let endpoints = Self::parse(&options.endpoints, options.credentials.clone())?;
        Ok(Self { expected_cluster: options.cluster_id, ..endpoints })
    }

    /// Adds the placement members and a few stores of a topology that this node saved earlier.
    pub fn add_known_nodes(&mut self, topology: &Topology) {
        let stores = topology.list_nodes(NodeRole::Store).take(MAX_KNOWN_STORE_COUNT);
        for info in topology.list_nodes(NodeRole::Placement).chain(stores) {
            if self.list.iter().all(|endpoint| endpoint.address != info.addresses.client) {
                self.list.extend(Endpoint::parse(&info.addresses.client, self.credentials.clone()));
            }
        }
        self.expected_cluster = Some(topology.cluster);
    }

    /// Returns the index and the cluster of an endpoint that, if `must_serve`, serves. Without an
    /// expected cluster, the endpoints vote.
    pub async fn find_cluster(&self, must_serve: bool) -> Result<(usize, ClusterId), Error> {
        let cluster = match self.expected_cluster {
            Some(cluster) => cluster,
            None => self.choose_cluster().await?,
        };
        Ok((self.find_endpoint(cluster, must_serve).await?, cluster))
    }

    async fn choose_cluster(&self) -> Result<ClusterId, Error> {
        let mut vote = ClusterVote::new(self.list.len());
        let mut calls =
            FuturesUnordered::from_iter((self.list.iter().enumerate()).map(|(index, endpoint)| {
                endpoint.describe_node().map(move |result| (index, result))
            }));
        let mut last_error = create_no_endpoints_error();
        while let Some((index, result)) = calls.next().await {
            match result {
                Ok(NodeDescription { cluster: Some(cluster), .. }) => vote.add_vote(index, cluster),
                Ok(description) => {
                    let reason = description.unavailable_reason.unwrap_or_default();
                    last_error =
                        Error::Unavailable(format!("{}: {reason}", self.list[index].address));
                }
                Err(error) => last_error = error,
            }
            if let Some(cluster) = vote.get_early_result() {
                return Ok(cluster);
            }
        }
        let addresses = Vec::from_iter(self.list.iter().map(|endpoint| endpoint.address.as_str()));
        vote.get_final_result(&addresses)?.ok_or(last_error)
    }

    /// Asks all endpoints at once, so that a silent one costs no time.
    async fn find_endpoint(&self, expected: ClusterId, must_serve: bool) -> Result<usize, Error> {
        let calls = self.list.iter().enumerate().map(|(index, endpoint)| {
            let check_description = async move |description: NodeDescription| match (
                description.cluster,
                description.unavailable_reason,
            ) {
                (Some(cluster), _) if cluster != expected => {
                    let address = &endpoint.address;
                    Err(Error::Unavailable(format!("{address} belongs to another cluster")))
                }
                (Some(_), reason) if reason.is_none() || !must_serve => Ok(index),
                (_, reason) => {
                    let reason = reason.unwrap_or_default();
                    Err(Error::Unavailable(format!("{}: {reason}", endpoint.address)))
                }
            };
            endpoint.describe_node().and_then(check_description).boxed_local()
        });
        if self.list.is_empty() {
            return Err(create_no_endpoints_error());
        }
        Ok(select_ok(calls).await?.0)
    }

    /// Makes one attempt. After an error, the next one goes to whichever endpoint answers first.
    pub async fn call_placement(
        &self,
        cluster: ClusterId,
        request: PlacementRequest,
    ) -> Result<PlacementResponse, Error> {
        let index = match self.current_index.take() {
            Some(index) => index,
            None => self.find_endpoint(cluster, true).await?,
        };
        let response = self.list[index].call_placement(cluster, request).await?;
        self.current_index.set(Some(index));
        Ok(response)
    }

    /// Sends `request` to every endpoint, and returns the responses of those that serve it soon.
    pub async fn call_each(
        &self,
        cluster: ClusterId,
        request: &PlacementRequest,
    ) -> Vec<PlacementResponse> {
        let calls = self.list.iter().map(|endpoint| {
            tokio::time::timeout(
                DESCRIBE_TIMEOUT,
                endpoint.call_placement(cluster, request.clone()),
            )
        });
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }

    pub async fn fetch_topology(&self, cluster: ClusterId) -> Result<Topology, Error> {
        match self.call_placement(cluster, PlacementRequest::GetTopology).await? {
            PlacementResponse::Topology(topology) => Ok(topology),
            _ => Err(create_unexpected_error()),
        }
    }
}

fn create_no_endpoints_error() -> Error {
    Error::InvalidArgument("a store needs --endpoints until it has fetched its regions".into())
}

/// Every store of a new cluster polls the members until `torpor init` has finished, and must not starve it.
pub(super) fn compute_retry_interval(elapsed: Duration) -> Duration {
    (elapsed / 8).clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL)
}

/// Repeats `attempt` until it succeeds or fails for good. With a `timeout`, it then returns the
/// last error. Without one, it logs the error at intervals.
pub async fn retry_attempt<T>(
    timeout: Option<Duration>,
    attempt: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    let (start, mut last_log) = (Instant::now(), Instant::now());
    loop {
        match attempt().await {
            Err(error) if error.is_retryable() && timeout.is_none_or(|t| start.elapsed() < t) => {
                if timeout.is_none() && last_log.elapsed() >= LOG_INTERVAL {
                    last_log = Instant::now();
                    tracing::warn!(%error, "still waiting");
                }
                tokio::time::sleep(compute_retry_interval(start.elapsed())).await;
            }
            result => return result,
        }
    }
}
