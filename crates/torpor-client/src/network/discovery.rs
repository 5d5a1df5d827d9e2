//! Finds the cluster: decides which one the endpoints mean, and fetches its topology.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};
use torpor_api::direct::Handshake;
use torpor_proto::cluster_vote::{ClusterVote, MAX_REQUIRED_VOTES};
use torpor_proto::placement::{PlacementRequest, PlacementResponse, Topology};
use torpor_proto::request::{Request, Response};
use torpor_proto::{Error, NodeId};
use torpor_routing::PingBudget;
use torpor_tls::FailureKind;

use super::SILENCE_TIMEOUT;
use super::adaptive_timeout::AdaptiveTimeout;
use super::clock::Clock;
use super::connection::{CallLimits, Connection};
use super::dial::{DialError, Target, create_dial_error, parse_address};
use crate::ClientConfig;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPORTED_ENDPOINTS: usize = 5;

pub struct Discovery {
    pub topology: Topology,
    /// The endpoint that answered, its node, and the connection to it.
    pub address: String,
    pub node: Option<NodeId>,
    pub connection: Connection,
    pub clock: Arc<Clock>,
    pub silence_timeout: Arc<AdaptiveTimeout>,
    pub ping_budget: Arc<PingBudget>,
    /// The endpoints that failed or stayed silent.
    pub skipped_addresses: Vec<String>,
}

/// Tries the endpoints in turn, as many at once as the vote needs. The next attempt starts when one
/// fails or has been silent for `SILENCE_TIMEOUT`, and a silent one stays open in case it is only slow.
pub async fn discover_cluster(config: &ClientConfig) -> Result<Discovery, Error> {
    let addresses = parse_endpoints(&config.endpoints)?;
    let (start_time, silence_timeout) = (Instant::now(), Arc::<AdaptiveTimeout>::default());
    let get_silence_timeout = || silence_timeout.get_duration(Instant::now().into());
    // With a `cluster_id`, only a node of that cluster answers, so one answer decides.
    let mut vote = ClusterVote::new(if config.cluster_id.is_some() { 1 } else { addresses.len() });
    let mut answers: Vec<Option<Discovery>> = addresses.iter().map(|_| None).collect();
    let mut failures: Vec<Option<DialError>> = addresses.iter().map(|_| None).collect();
    let mut attempts = FuturesUnordered::new();
    let mut started_count = 0;
    let mut due_count =
        if config.cluster_id.is_some() { 1 } else { MAX_REQUIRED_VOTES.min(addresses.len()) };
    let mut silence_deadline = start_time + SILENCE_TIMEOUT;
    let cluster = loop {
        for index in (started_count..due_count).map(|number| number % addresses.len()) {
            let attempt = timeout(
                ATTEMPT_TIMEOUT,
                fetch_topology(addresses[index], config, silence_timeout.clone()),
            );
            attempts.push(async move {
                (index, attempt.await.unwrap_or_else(|_| Err(create_dial_error("no answer"))))
            });
            // Once every endpoint has an attempt open, further ones would add to the load of slow nodes.
            let repeat_count = attempts.len().saturating_sub(addresses.len()) as u32;
            silence_deadline = Instant::now() + get_silence_timeout() * (1 + 3 * repeat_count);
        }
        started_count = due_count;
        let is_refused = failures.iter().all(|failure| {
            failure
                .as_ref()
                .is_some_and(|f| matches!(f.kind, FailureKind::NotListening | FailureKind::Tls))
        });
        let time_limit =
            if is_refused { config.refusal_timeout.min(config.timeout) } else { config.timeout };
        let has_untried_endpoint = started_count < addresses.len();
        let mut is_silent = false;
        tokio::select! {
            biased;
            Some((index, result)) = attempts.next() => match result {
                Ok(discovery) => {
                    vote.add_vote(index, discovery.topology.cluster);
                    (answers[index], failures[index]) = (Some(discovery), None);
                    silence_deadline = Instant::now() + get_silence_timeout();
                    due_count += usize::from(has_untried_endpoint && attempts.is_empty());
                }
                Err(failure) => {
                    failures[index] = answers[index].is_none().then_some(failure);
                    // A new pass over the list waits for `silence_deadline`, which paces the passes.
                    due_count += usize::from(started_count % addresses.len() != 0);
                }
            },
            () = sleep_until(start_time + time_limit.min(silence_deadline - start_time)) => {
                (is_silent, due_count) = (true, due_count + 1);
                // Once there is a vote, silent endpoints must not delay the result one by one.
                if answers.iter().any(Option::is_some) {
                    due_count = due_count.max(addresses.len().min(2 * started_count));
                }
                for index in (0..started_count.min(addresses.len())).filter(|&it| answers[it].is_none()) {
                    failures[index].get_or_insert_with(|| create_dial_error("no answer"));
                }
            }
        }
        if let Some(cluster) = vote.get_early_result() {
            break cluster;
        }
        let is_expired = start_time.elapsed() >= time_limit;
        let is_complete = !has_untried_endpoint && (is_silent || attempts.is_empty());
        if (is_expired || is_complete)
            && let Some(cluster) = vote.get_final_result(&addresses)?
        {
            break cluster;
        }
        if is_expired {
            return Err(describe_failures(&addresses, &failures, start_time.elapsed()));
        }
    };
    // If the answers were late too, the other endpoints are probably only slow.
    let is_prompt = get_silence_timeout() == SILENCE_TIMEOUT;
    let skipped = addresses.iter().zip(failures).filter(|(_, it)| is_prompt && it.is_some());
    let skipped_addresses = skipped.map(|(address, _)| address.to_string()).collect();
    let discovery = answers.into_iter().flatten().find(|it| it.topology.cluster == cluster);
    Ok(Discovery { skipped_addresses, ..discovery.expect("the chosen cluster has a vote") })
}

fn parse_endpoints(endpoints: &[String]) -> Result<Vec<&str>, Error> {
    let mut addresses = Vec::new();
    for endpoint in endpoints.iter().map(|text| text.trim()).filter(|text| !text.is_empty()) {
        let address = endpoint.trim_start_matches("http://").trim_end_matches('/');
        if parse_address(address).is_none() {
            return Err(Error::InvalidArgument(format!("endpoint {endpoint:?} is not host:port")));
        }
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }
    if addresses.is_empty() {
        return Err(Error::InvalidArgument("the list of endpoints is empty".into()));
    }
    Ok(addresses)
}

async fn fetch_topology(
    address: &str,
    config: &ClientConfig,
    silence_timeout: Arc<AdaptiveTimeout>,
) -> Result<Discovery, DialError> {
    let expected = Handshake { cluster: config.cluster_id, node: None };
    let credentials = config.credentials.clone();
    let target = Target {
        address: address.to_owned(),
        expected,
        is_feed: false,
        service_headers: config.build_service_headers().map_err(create_dial_error)?,
        accept_time: Arc::default(),
        slow_transfer_time: Arc::default(),
        credentials,
        silence_timeout,
        ping_budget: Arc::default(),
        clock: Arc::default(),
    };
    let (connection, identity) = Connection::open(&target).await?;
    Ok(Discovery {
        topology: request_topology(&connection, PlacementRequest::GetTopology).await?,
        address: target.address,
        node: identity.node,
        connection,
        clock: target.clock,
        silence_timeout: target.silence_timeout,
        ping_budget: target.ping_budget,
        skipped_addresses: Vec::new(),
    })
}

pub async fn request_topology(
    connection: &Connection,
    request: PlacementRequest,
) -> Result<Topology, DialError> {
    let request = Request::Placement(request.into());
    let deadline = (Instant::now() + ATTEMPT_TIMEOUT).into();
    let reply = match connection.submit(
        &request,
        CallLimits {
            deadline: connection.get_clock().convert_from_instant(deadline),
            silence_timeout: None,
        },
    ) {
        Ok(receiver) => receiver.await.ok(),
        Err(_) => None,
    };
    let response =
        reply.ok_or_else(|| create_dial_error("no answer"))?.map_err(create_dial_error)?;
    if let Response::Placement(response) = response
        && let PlacementResponse::Topology(topology) = *response
    {
        return Ok(topology);
    }
    Err(create_dial_error("the answer is not a topology"))
}

fn describe_failures(
    addresses: &[&str],
    failures: &[Option<DialError>],
    elapsed: Duration,
) -> Error {
    let mut causes: Vec<String> = (addresses.iter().zip(failures).take(MAX_REPORTED_ENDPOINTS))
        .map(|(address, failure)| {
            format!("{address}: {}", failure.as_ref().map_or("no answer", |failure| &failure.cause))
        })
        .collect();
    if addresses.len() > causes.len() {
        causes.push(format!("and {} more", addresses.len() - causes.len()));
    }
    let causes = causes.join("; ");
    let has_kind = |kind| failures.iter().flatten().any(|failure| failure.kind == kind);
    if has_kind(FailureKind::Overloaded) {
        return Error::Overloaded(format!(
            "no endpoint accepted a connection in {elapsed:.1?} ({causes})"
        ));
    }
    if has_kind(FailureKind::Tls) && !has_kind(FailureKind::Other) {
        return Error::PermissionDenied(format!("the TLS handshake failed ({causes})"));
    }
    Error::Unavailable(format!("the cluster is unreachable after {elapsed:.1?} ({causes})"))
}
