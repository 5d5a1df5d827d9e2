//! Finds the cluster: fetches the topology from the first endpoint that answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use torpor_api::direct::Handshake;
use torpor_proto::placement::{PlacementRequest, PlacementResponse, Topology};
use torpor_proto::request::{Request, Response};
use torpor_proto::{Error, NodeId};
use torpor_tls::FailureKind;

use super::SILENCE_TIMEOUT;
use super::clock::Clock;
use super::connection::Connection;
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
    /// The endpoints that were tried before that one, and failed or stayed silent.
    pub skipped_addresses: Vec<String>,
}

/// Tries the endpoints in turn. The next attempt starts when one fails or has been silent for
/// `SILENCE_TIMEOUT`, and a silent attempt stays open in case it is only slow.
pub async fn discover_cluster(config: &ClientConfig) -> Result<Discovery, Error> {
    let addresses = parse_endpoints(&config.endpoints)?;
    let start_time = Instant::now();
    let mut failures: Vec<Option<DialError>> = addresses.iter().map(|_| None).collect();
    let mut attempts = FuturesUnordered::new();
    for (index, &address) in addresses.iter().enumerate().cycle() {
        let is_refused = failures
            .iter()
            .all(|failure| failure.as_ref().is_some_and(|f| f.kind != FailureKind::Other));
        let timeout =
            if is_refused { config.refusal_timeout.min(config.timeout) } else { config.timeout };
        let Some(remaining_time) = timeout.checked_sub(start_time.elapsed()) else { break };
        attempts.push(async move {
            let result =
                tokio::time::timeout(ATTEMPT_TIMEOUT, fetch_topology(address, config)).await;
            (index, result.unwrap_or_else(|_| Err(create_dial_error("no answer"))))
        });

        let next_attempt = tokio::time::sleep(SILENCE_TIMEOUT.min(remaining_time));
        tokio::pin!(next_attempt);
        // The last endpoint always waits, which paces the passes over the list.
        let is_last = index + 1 == addresses.len();
        loop {
            tokio::select! {
                Some((attempt_index, result)) = attempts.next() => match result {
                    Ok(discovery) => {
                        let skipped = addresses[..attempt_index].iter().map(ToString::to_string);
                        return Ok(Discovery { skipped_addresses: skipped.collect(), ..discovery });
                    }
                    Err(failure) => {
                        failures[attempt_index] = Some(failure);
                        if attempt_index == index && !is_last {
                            break;
                        }
                    }
                },
                () = &mut next_attempt => break,
            }
        }
    }
    Err(describe_failures(&addresses, &failures, start_time.elapsed()))
}

fn parse_endpoints(endpoints: &[String]) -> Result<Vec<&str>, Error> {
    let mut addresses = Vec::new();
    for endpoint in endpoints.iter().map(|text| text.trim()).filter(|text| !text.is_empty()) {
        let address = endpoint.trim_start_matches("http://").trim_end_matches('/');
        if parse_address(address).is_none() {
            return Err(Error::InvalidArgument(format!("endpoint {endpoint:?} is not host:port")));
        }
        addresses.push(address);
    }
    if addresses.is_empty() {
        return Err(Error::InvalidArgument("the list of endpoints is empty".into()));
    }
    Ok(addresses)
}

async fn fetch_topology(address: &str, config: &ClientConfig) -> Result<Discovery, DialError> {
    let (expected, credentials) = (Handshake::default(), config.credentials.clone());
    let target =
        Target { address: address.to_owned(), expected, credentials, clock: Arc::default() };
    let (connection, identity) = Connection::open(&target).await?;
    let request = Request::Placement(Box::new(PlacementRequest::GetTopology));
    let reply = match connection.submit(&request, Instant::now() + ATTEMPT_TIMEOUT) {
        Ok(receiver) => receiver.await.ok(),
        Err(_) => None,
    };
    let response =
        reply.ok_or_else(|| create_dial_error("no answer"))?.map_err(create_dial_error)?;
    if let Response::Placement(response) = response
        && let PlacementResponse::Topology(topology) = *response
    {
        return Ok(Discovery {
            topology,
            address: target.address,
            node: identity.node,
            connection,
            clock: target.clock,
            skipped_addresses: Vec::new(),
        });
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
    if has_kind(FailureKind::Tls) && !has_kind(FailureKind::Other) {
        return Error::PermissionDenied(format!("the TLS handshake failed ({causes})"));
    }
    Error::Unavailable(format!("the cluster is unreachable after {elapsed:.1?} ({causes})"))
}
