//! The read-only status page: three files that are built into the binary, and `/status.json`.
//!
//! A node asks the cluster only while a page is open, and at most about once a second however many
//! are. The cost follows the number of stores and of awake regions, and not the region count.

mod activity;
mod document;
mod key_map;
mod network;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use futures::future::{join_all, join5};
use tokio::sync::Mutex;
use torpor_admin::{AdminClient, collect_traffic};
use torpor_feed::FeedClient;
use torpor_proto::inspection::{Inspection, RegionSpan};
use torpor_proto::limits::MAX_RESOLVED_LAG_MS;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{
    ClusterStatus, NodeRole, NodeStatus, PlacementRequest, PlacementResponse,
};
use torpor_proto::traffic::Grouping;
use torpor_proto::{Error, NodeId, request};
use torpor_routing::Router;

use self::activity::{ActivityHistory, TimedActivity};
use self::network::PeerNetwork;
use crate::clock;
use crate::process::Process;

const CACHE_DURATION: Duration = Duration::from_millis(800);
const OVERVIEW_TIMEOUT: Duration = Duration::from_secs(3);
const DETAIL_TIMEOUT: Duration = Duration::from_millis(700);
const BUSIEST_COUNT: usize = 5;
/// The most regions that are hot by their reads, and by their writes.
const MAX_HOT_REGIONS: usize = 4096;
/// Even if a key did become markup, it could neither run a script nor load anything.
const CONTENT_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

struct StatusPage {
    process: Arc<Process>,
    state: Mutex<PageState>,
}

#[derive(Default)]
struct PageState {
    router: Option<Router<PeerNetwork>>,
    cached_reply: Option<(Instant, Result<Bytes, Error>)>,
    history: ActivityHistory,
    /// Kept while the placement service is down.
    spans: Vec<RegionSpan>,
}

pub fn create_routes(process: Arc<Process>) -> axum::Router<Arc<Process>> {
    let page = Arc::new(StatusPage { process, state: Mutex::default() });
    let serve_file =
        |content_type, body: &'static str| get(async move || (list_headers(content_type), body));
    axum::Router::new()
        .route("/", serve_file("text/html; charset=utf-8", include_str!("assets/index.html")))
        .route("/status.css", serve_file("text/css", include_str!("assets/status.css")))
        .route("/status.js", serve_file("text/javascript", include_str!("assets/status.js")))
        .route("/status.json", get(async move || page.get_document().await))
}

fn list_headers(content_type: &'static str) -> [(HeaderName, &'static str); 4] {
    [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ]
}

impl StatusPage {
    async fn get_document(&self) -> Response {
        let mut state = self.state.lock().await;
        let (time, reply) = match state.cached_reply.take() {
            Some(cached) if cached.0.elapsed() < CACHE_DURATION => cached,
            _ => {
                let reply = state.build_document(&self.process).await;
                (Instant::now(), reply)
            }
        };
        state.cached_reply = Some((time, reply.clone()));
        match reply {
            Ok(document) => (list_headers("application/json"), document).into_response(),
            Err(error) => {
                let headers = list_headers("text/plain; charset=utf-8");
                (StatusCode::SERVICE_UNAVAILABLE, headers, error.to_string()).into_response()
            }
        }
    }
}

impl PageState {
    async fn build_document(&mut self, process: &Arc<Process>) -> Result<Bytes, Error> {
        let node = process.get_core().and(process.get_node());
        let node = node.map_err(|phase| Error::Unavailable(phase.to_string()))?;
        let topology = node.topology.get_topology();
        let router = self.router.get_or_insert_with(|| {
            let zone = process.get_identity().zone;
            Router::new(PeerNetwork(process.clone()), Some(zone), topology.clone())
        });
        router.merge_topology(&topology);
        let overview = AdminClient::new(router).get_overview(OVERVIEW_TIMEOUT).await?;
        let collect_busiest =
            |(grouping, limit)| collect_traffic(router, grouping, limit, DETAIL_TIMEOUT / 2);
        let groupings = [
            (Grouping::Key, BUSIEST_COUNT),
            (Grouping::Client, BUSIEST_COUNT),
            (Grouping::Region, MAX_HOT_REGIONS),
        ];
        let (activities, spans, feeds, traffic, node_list) = join5(
            collect_activities(router, &overview.status),
            router.call_placement(PlacementRequest::GetRegionSpans, DETAIL_TIMEOUT),
            FeedClient::new(router).list_feeds(DETAIL_TIMEOUT),
            join_all(groupings.map(collect_busiest)),
            router.call_placement(
                PlacementRequest::Operate(OperatorRequest::ListNodes),
                DETAIL_TIMEOUT,
            ),
        )
        .await;
        if let Ok(PlacementResponse::RegionSpans(spans)) = spans {
            self.spans = spans;
        }
        let summaries = match node_list {
            Ok(PlacementResponse::Operator(OperatorResponse::Nodes(list))) => list.nodes,
            _ => Vec::new(),
        };
        let region_traffic = traffic[2].as_ref().map_or(&[][..], |traffic| &traffic.entries);
        let live_stores = overview.status.nodes.iter().filter(|it| is_live_store(it));
        let silent_store_count = live_stores.count() - activities.len();
        let cluster_ms = clock::get_cluster_ms();
        let feeds = feeds.ok().map(|feeds| {
            Vec::from_iter(feeds.iter().map(|feed| document::describe_feed(feed, cluster_ms)))
        });
        let time_ms = clock::get_time().0 / 1000;
        let leaders = self.history.add_sample(time_ms, &overview.status.nodes, activities);
        let document = serde_json::json!({
            "time_ms": time_ms,
            "max_lag_ms": MAX_RESOLVED_LAG_MS,
            "silent_stores": silent_store_count,
            "served_by": node.membership.node.0,
            "cluster": document::describe_cluster(&overview, &summaries),
            "history": self.history.list_samples(),
            "key_map": key_map::describe_key_map(&self.spans, leaders, region_traffic),
            "feeds": feeds,
            "busiest_keys": document::describe_traffic(&traffic[0]),
            "busiest_clients": document::describe_traffic(&traffic[1]),
        });
        Ok(document.to_string().into())
    }
}

fn is_live_store(node: &NodeStatus) -> bool {
    node.is_up && node.info.role == NodeRole::Store
}

async fn collect_activities(
    router: &Router<PeerNetwork>,
    status: &ClusterStatus,
) -> Vec<(NodeId, TimedActivity)> {
    let deadline = clock::get_time() + DETAIL_TIMEOUT;
    let stores = status.nodes.iter().filter(|node| is_live_store(node));
    let calls = stores.map(|store| async move {
        match router.inspect_store(store.info.id, Inspection::GetActivity, deadline).await? {
            request::Response::Activity(activity) => {
                let time_ms = clock::get_time().0 / 1000;
                Some((store.info.id, TimedActivity { time_ms, activity: *activity }))
            }
            _ => None,
        }
    });
    join_all(calls).await.into_iter().flatten().collect()
}
