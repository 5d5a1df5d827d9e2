//! The HTTP endpoints for monitoring: `/metrics`, `/healthz`, `/readyz` and the status page.

use std::sync::Arc;

use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus::proto::LabelPair;
use tokio::net::TcpListener;
use torpor_tls::Service;

use crate::acceptor::Acceptor;
use crate::access::Caller;
use crate::access::paths::authorize_http;
use crate::metrics::Gauge;
use crate::placement_gauges::FEED_LABEL;
use crate::process::Process;
use crate::readiness::UnreadyCause;
use crate::status_page;

pub async fn serve_http(listener: TcpListener, process: Arc<Process>) -> std::io::Result<()> {
    let acceptor = Acceptor::new(listener, Service::Http, &process);
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(get_readiness))
        .merge(status_page::create_routes(process.clone()))
        .layer(axum::middleware::from_fn(authorize_http))
        .with_state(process);
    axum::serve(acceptor, router.into_make_service_with_connect_info::<Caller>()).await
}

async fn get_metrics(
    State(process): State<Arc<Process>>,
    ConnectInfo(caller): ConnectInfo<Caller>,
) -> Response {
    let mut samples = process.metrics.collect_samples();
    samples.extend(crate::access::audit::collect_samples());
    let core = process.get_core().ok();
    samples.extend(core.iter().flat_map(|core| core.collect_samples()));
    let mut gauges = core.map(|core| core.collect_gauges()).unwrap_or_default();
    let (count, limit) =
        (process.client_connections.count_connections(), process.get_client_limit());
    gauges.push(Gauge("client_connections", "Open gRPC connections.", count as f64));
    gauges.push(Gauge("client_connection_limit", "The most gRPC connections.", limit as f64));
    gauges.extend(crate::version::collect_gauges(&process.version));
    let mut families = core.map(|core| core.collect_families()).unwrap_or_default();
    families.retain_mut(|family| {
        let is_hidden =
            |it: &LabelPair| it.name() == FEED_LABEL && !caller.may_see_feed_name(it.value());
        family.mut_metric().retain(|metric| !metric.get_label().iter().any(is_hidden));
        !family.get_metric().is_empty()
    });
    match process.metrics.encode_samples(
        samples,
        gauges,
        families,
        core.is_some(),
        process.credentials.as_ref(),
    ) {
        Ok(text) => ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

async fn get_readiness(
    State(process): State<Arc<Process>>,
    ConnectInfo(caller): ConnectInfo<Caller>,
) -> (StatusCode, String) {
    process.readiness.record_probe(caller.address);
    let reason = match (process.readiness.find_cause().await, process.get_core()) {
        (_, Err(phase)) => process.explain_phase(&phase),
        (Some(UnreadyCause::Starting), Ok(core)) if core.is_joining() => {
            "the member has not replaced its predecessor yet".into()
        }
        (Some(cause), _) => cause.to_string(),
        (None, _) => return (StatusCode::OK, "ready\n".into()),
    };
    (StatusCode::SERVICE_UNAVAILABLE, reason + "\n")
}
