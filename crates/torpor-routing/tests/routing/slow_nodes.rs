//! Where requests go while a node is slow, busy or returning. All times are virtual.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::NodeId;
use torpor_proto::request::Request;
use torpor_routing::{MAX_PING_DELAY, ReadOptions, Router};

use crate::mock::{Cluster, MockNode, TIMEOUT, make_commit, make_key, run_test};

const LOCAL_STORE: NodeId = NodeId(1);
const LOCAL_MEMBER: NodeId = NodeId(7);
const DELAY: Duration = Duration::from_millis(200);

/// Reads 1,000 times a second, and returns how many of each second's reads `LOCAL_STORE` served.
async fn count_local_reads(
    cluster: &Cluster,
    router: &Router<MockNode>,
    second_count: u64,
) -> Vec<usize> {
    let reads = (0..1000 * second_count).map(async |delay_ms| {
        cluster.sleep(Duration::from_millis(delay_ms)).await;
        router.get(make_key(0), ReadOptions::default(), TIMEOUT).await.unwrap().store
    });
    let stores = join_all(reads).await;
    stores
        .chunks(1000)
        .map(|stores| stores.iter().filter(|it| **it == LOCAL_STORE).count())
        .collect()
}

#[test]
fn reads_leave_a_slow_store_and_return_gradually() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.link_delays.insert(LOCAL_STORE, DELAY);
        assert_eq!(count_local_reads(&cluster, &router, 8).await[3..], [0; 5]);
        cluster.lock().faults.link_delays.clear();
        let counts = count_local_reads(&cluster, &router, 8).await;
        assert!(counts.is_sorted() && counts[0] < 50 && counts[7] == 1000, "{counts:?}");
    });
}

#[test]
fn reads_stay_at_a_store_that_is_busy_or_as_slow_as_the_others() {
    for is_busy in [true, false] {
        run_test(0, 1, async move |cluster| {
            let router = cluster.create_router("a");
            count_local_reads(&cluster, &router, 1).await;
            match is_busy {
                true => cluster.lock().faults.queue_delays = [(LOCAL_STORE, DELAY)].into(),
                false => cluster.lock().faults.extra_latency = DELAY,
            }
            assert_eq!(count_local_reads(&cluster, &router, 8).await, [1000; 8]);
        });
    }
}

#[test]
fn client_of_a_busy_cluster_sends_few_pings_and_still_leaves_a_frozen_store() {
    run_test(0, 6, async |cluster| {
        let router = cluster.create_router("a");
        router.load_routes(TIMEOUT).await.unwrap();
        cluster.lock().faults.queue_delays = (1..=6).map(|id| (NodeId(id), 2 * DELAY)).collect();
        let commits = (0..600).map(async |index| {
            cluster.sleep(Duration::from_millis(100) * index as u32).await;
            router.commit(make_commit(&[index % 6 * 10], "value"), TIMEOUT).await.unwrap();
        });
        join_all(commits).await;
        let ping_count = cluster.take_call_count(|_, request| *request == Request::Ping);
        assert!(ping_count < 250, "{ping_count} pings for 600 commits in 60 s");

        cluster.lock().faults.frozen.insert(LOCAL_STORE);
        let read = router.get(make_key(0), ReadOptions::default(), 2 * MAX_PING_DELAY);
        assert_ne!(read.await.unwrap().store, LOCAL_STORE);
    });
}

#[test]
fn resumed_store_gets_few_reads_until_it_is_current() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.frozen.insert(LOCAL_STORE);
        count_local_reads(&cluster, &router, 4).await;
        cluster.lock().faults.frozen.clear();
        cluster.lock().faults.catching_up.insert(LOCAL_STORE);
        cluster.take_call_count(|_, _| true);
        count_local_reads(&cluster, &router, 10).await;
        let call_count = cluster.take_call_count(|node, _| node == LOCAL_STORE);
        assert!(call_count < 100, "{call_count} of 10,000 reads went to the resumed store");

        cluster.lock().faults.catching_up.clear();
        let counts = count_local_reads(&cluster, &router, 5).await;
        assert!(counts.is_sorted() && counts[0] < 100 && counts[4] == 1000, "{counts:?}");
    });
}

#[test]
fn placement_requests_leave_a_slow_member_and_return() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let count_local_calls = async || {
            for _ in 0..300 {
                router.refresh_topology(TIMEOUT).await.unwrap();
                cluster.sleep(Duration::from_millis(10)).await;
            }
            cluster.take_call_count(|node, _| node == LOCAL_MEMBER)
        };
        cluster.lock().faults.link_delays.insert(LOCAL_MEMBER, DELAY);
        assert!(count_local_calls().await < 20);
        cluster.lock().faults.link_delays.clear();
        assert!(count_local_calls().await > 200);
    });
}

#[test]
fn store_is_isolated_if_running_stores_of_two_zones_are_silent() {
    // Stores 1 and 4 are in one zone, 2 and 5 in the next.
    let cases: [(&[u32], &[u32], bool); 6] = [
        (&[2, 3, 4, 5, 6], &[], true),
        (&[3, 4, 6], &[], true),
        (&[3, 4, 5, 6], &[], true),
        (&[3, 6], &[], false),
        (&[3, 6], &[2], false),
        (&[], &[2, 3], false),
    ];
    for (silent_stores, down_stores, expected) in cases {
        for silent_members in [&[][..], &[7, 8, 9]] {
            run_test(0, 1, async move |cluster| {
                let silent_nodes = silent_stores.iter().chain(silent_members);
                cluster.lock().faults.cut_from_stores = silent_nodes.copied().map(NodeId).collect();
                cluster.lock().faults.killed = down_stores.iter().copied().map(NodeId).collect();
                let is_isolated = cluster.get_gateway(LOCAL_STORE).get_router().is_isolated().await;
                let is_outage_unconfirmed = !down_stores.is_empty() && !silent_members.is_empty();
                assert_eq!(is_isolated, expected || is_outage_unconfirmed, "{silent_stores:?}");
            });
        }
    }
}

#[test]
fn store_is_not_isolated_by_the_hang_of_two_stores_and_one_member() {
    run_test(0, 1, async |cluster| {
        cluster.lock().faults.frozen = [2, 3, 7].map(NodeId).into();
        cluster.lock().faults.silent_neighbors = [2, 3].map(NodeId).into();
        assert!(!cluster.get_gateway(LOCAL_STORE).get_router().is_isolated().await);
    });
}

#[test]
fn store_is_not_isolated_by_two_stores_that_return_during_the_check() {
    for outage_ms in (0..700).step_by(10) {
        run_test(0, 1, async move |cluster| {
            cluster.lock().faults.killed = [2, 3].map(NodeId).into();
            cluster.lock().faults.silent_neighbors = [2, 3].map(NodeId).into();
            let restart = async {
                cluster.sleep(Duration::from_millis(outage_ms)).await;
                cluster.lock().faults.killed.clear();
            };
            let gateway = cluster.get_gateway(LOCAL_STORE);
            let (is_isolated, ()) = futures::join!(gateway.get_router().is_isolated(), restart);
            assert!(!is_isolated, "outage_ms {outage_ms}");
        });
    }
}

#[test]
fn ping_of_one_second_counts_as_silence_only_if_the_failure_detector_agrees() {
    for (silent_neighbors, expected) in [(vec![], false), (vec![NodeId(2), NodeId(3)], true)] {
        run_test(0, 1, async move |cluster| {
            let delays = [2, 3].map(|store| (NodeId(store), Duration::from_secs(1)));
            cluster.lock().faults.link_delays = delays.into();
            cluster.lock().faults.silent_neighbors = silent_neighbors;
            assert_eq!(cluster.get_gateway(LOCAL_STORE).get_router().is_isolated().await, expected);
        });
    }
}
