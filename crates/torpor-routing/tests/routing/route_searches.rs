//! The rate of searches at the stores for routes that the directory does not serve.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::NodeId;
use torpor_proto::inspection::Inspection;
use torpor_proto::request::Request;
use torpor_routing::ReadOptions;

use crate::mock::{make_key, run_test};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn interval_between_searches_grows_with_the_nodes_and_the_replicas() {
    // The first interval follows from 9 nodes, and the second from 20,000 replicas per store.
    for (region_count, interval_ms) in [(10, 9), (40_000, 200)] {
        run_test(0, region_count, async move |cluster| {
            let router = cluster.create_router("a");
            // The mock's stores find no route either, so each get searches until its timeout.
            cluster.lock().faults.frozen.extend([7, 8, 9].map(NodeId));
            let get_after = async |delay_ms| {
                cluster.sleep(Duration::from_millis(delay_ms as u64)).await;
                router
                    .get(make_key(delay_ms), ReadOptions::default(), 2 * SECOND)
                    .await
                    .unwrap_err();
            };
            let (_, duration) = cluster.measure(join_all((0..1000).map(get_after))).await;
            let search_count = cluster.take_call_count(|node, request| {
                node == NodeId(1) && matches!(request, Request::Inspect(Inspection::LocateKeys(_)))
            });
            // A get waits for the directory for one second before it searches.
            let max_count = (duration - SECOND).as_millis() as usize / interval_ms + 1;
            assert!(
                (max_count / 2..=max_count).contains(&search_count),
                "{search_count} searches in {duration:?} with region_count {region_count}"
            );
        });
    }
}
