//! The rate of searches at the stores for routes that the directory does not serve.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::NodeId;
use torpor_proto::inspection::Inspection;
use torpor_proto::request::Request;
use torpor_routing::{Network, ReadOptions, Router};

use crate::mock::{Cluster, make_key, run_test};

/// Returns the mean interval between the searches that 1,000 waiting gets of `router` cause.
async fn measure_search_interval(cluster: &Cluster, router: &Router<impl Network>) -> Duration {
    // The stores find no route either, so each get searches until its timeout.
    cluster.lock().faults.frozen.extend([7, 8, 9].map(NodeId));
    cluster.lock().faults.is_search_refused = true;
    let get_after = async |delay_ms| {
        cluster.sleep(Duration::from_millis(delay_ms as u64)).await;
        let timeout = Duration::from_secs(20);
        router.get(make_key(delay_ms), ReadOptions::default(), timeout).await.unwrap_err();
    };
    let (_, duration) = cluster.measure(join_all((0..1000).map(get_after))).await;
    let state = cluster.lock();
    let calls =
        if state.client_calls.is_empty() { &state.store_calls } else { &state.client_calls };
    let searches = calls.iter().filter(|(node, request)| {
        *node == NodeId(1) && matches!(request, Request::Inspect(Inspection::LocateKeys(_)))
    });
    duration / searches.count() as u32
}

#[test]
fn store_searches_at_most_every_50_ms() {
    run_test(0, 10, async |cluster| {
        let gateway = cluster.get_gateway(NodeId(2));
        let interval = measure_search_interval(&cluster, gateway.get_router()).await;
        assert!((50..100).contains(&interval.as_millis()), "{interval:?}");
    });
}

#[test]
fn client_searches_at_most_every_50_ms_per_node() {
    for region_count in [10, 40_000] {
        run_test(0, region_count, async |cluster| {
            let interval = measure_search_interval(&cluster, &cluster.create_router("a")).await;
            assert!((450..900).contains(&interval.as_millis()), "{interval:?}");
        });
    }
}
