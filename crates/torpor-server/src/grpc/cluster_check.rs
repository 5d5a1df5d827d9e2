//! The header `torpor-cluster-id`: in a request the expected cluster, in a response the actual one.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use torpor_api::direct::CLUSTER_HEADER;
use torpor_proto::{ClusterId, Error};

use super::refuse_request;
use crate::process::Process;

/// Refuses a call that is meant for another cluster, before any handler runs.
pub async fn check_cluster(
    State(process): State<Arc<Process>>,
    request: Request,
    next: Next,
) -> Response {
    // A process without a node serves only health checks, reflection and bootstrap calls.
    let Ok(cluster) = process.get_node().map(|node| node.membership.cluster) else {
        return next.run(request).await;
    };
    let header = request.headers().get(CLUSTER_HEADER);
    let mut response = match header.map_or(Ok(()), |header| check_header(header, cluster)) {
        Ok(()) => next.run(request).await,
        Err(error) => refuse_request(request, error).await,
    };
    response.headers_mut().insert(CLUSTER_HEADER, cluster.0.into());
    response
}

/// A mismatch is `Unavailable`, on which every client tries its next endpoint.
pub fn check_header(header: &HeaderValue, cluster: ClusterId) -> Result<(), Error> {
    match header.to_str().ok().and_then(|text| text.parse().ok()).map(ClusterId) {
        Some(expected) if expected == cluster => Ok(()),
        Some(expected) => Err(Error::Unavailable(format!(
            "the node belongs to cluster {cluster}, not to cluster {expected}"
        ))),
        None => Err(Error::InvalidArgument(format!(
            "header {CLUSTER_HEADER} is not a decimal cluster ID; `torpor status` shows the ID"
        ))),
    }
}
