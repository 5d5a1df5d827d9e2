//! Messages that take longer than every timeout of a try. A megabyte takes 8 virtual seconds.

use std::time::Duration;

use futures::future::try_join_all;
use torpor_feed::{FeedClient, FeedEvent, FeedOptions, FeedStart};
use torpor_proto::{Error, KeyRange, NodeId, Timestamp};
use torpor_routing::{ReadOptions, Router};

use crate::feed::read_scan_pages;
use crate::mock::{Cluster, MockNode, TIMEOUT, make_commit, make_key, run_test};

const VALUE_BYTES: usize = 1_000_000;
const VALUE_TRANSFER_DURATION: Duration = Duration::from_secs(8);
const LONG_TIMEOUT: Duration = Duration::from_secs(600);

async fn put_large_values(router: &Router<MockNode>, key_indexes: &[usize]) -> Timestamp {
    router.commit(make_commit(key_indexes, &"x".repeat(VALUE_BYTES)), LONG_TIMEOUT).await.unwrap();
    router.get_timestamp(LONG_TIMEOUT).await.unwrap()
}

fn limit_client_link(cluster: &Cluster) {
    cluster.lock().faults.behind_slow_link = (1..=9).map(NodeId).collect();
}

#[test]
fn large_replies_arrive_and_are_soon_sent_only_once() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        put_large_values(&router, &[0]).await;
        limit_client_link(&cluster);
        for timeout in [3 * VALUE_TRANSFER_DURATION, TIMEOUT, TIMEOUT] {
            let result = router.get(make_key(0), ReadOptions::default(), timeout).await.unwrap();
            assert_eq!(result.row.unwrap().value.len(), VALUE_BYTES);
        }
    });
}

#[test]
fn read_leaves_a_store_whose_own_link_is_slow() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        put_large_values(&router, &[0]).await;
        cluster.lock().faults.behind_slow_link.insert(NodeId(1));
        for _ in 0..20 {
            router.get(make_key(0), ReadOptions::default(), Duration::from_secs(1)).await.unwrap();
            cluster.sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn large_commit_is_answered() {
    run_test(0, 1, async |cluster| {
        limit_client_link(&cluster);
        let router = cluster.create_router("a");
        let (_, duration) = cluster.measure(put_large_values(&router, &[0, 1, 2, 3])).await;
        // After the interrupted try, both followers and a proxy get a copy.
        assert!(duration < 4 * 4 * VALUE_TRANSFER_DURATION + TIMEOUT, "{duration:?}");
        assert_eq!(cluster.lock().model.writes.len(), 1);
    });
}

#[test]
fn feed_passes_a_large_page_and_a_large_frame() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let start = FeedStart::After(put_large_values(&router, &[0, 1]).await);
        put_large_values(&router, &[2, 3, 4, 5]).await;
        limit_client_link(&cluster);
        let options = FeedOptions { start, has_initial_scan: true, ..Default::default() };
        let mut feed = FeedClient::new(&router).subscribe(options, TIMEOUT).await.unwrap();
        let start_time = cluster.now();
        assert_eq!(read_scan_pages(&mut feed, usize::MAX).await.0, [0, 1].map(make_key));
        while !feed.read_events().await.unwrap().iter().any(|it| matches!(it, FeedEvent::Txn(_))) {}
        // Each of the three replicas can send a copy.
        let duration = cluster.now() - start_time;
        assert!(duration < 3 * 6 * VALUE_TRANSFER_DURATION, "{duration:?}");
    });
}

#[test]
fn feed_starts_with_many_ranges_and_routes() {
    for range_count in [1, 2000] {
        run_test(0, 8000, async move |cluster| {
            limit_client_link(&cluster);
            let create_bound =
                |index: usize, suffix: &[u8]| [&make_key(index)[..], &suffix.repeat(100)].concat();
            let step = 80_000 / range_count;
            let ranges = (0..range_count).map(|index| {
                KeyRange::new(
                    create_bound(index * step, b"b"),
                    create_bound((index + 1) * step, b"a"),
                )
            });
            let options = FeedOptions { ranges: ranges.collect(), ..Default::default() };
            let mut feed = FeedClient::new(&cluster.create_router("a"))
                .subscribe(options, TIMEOUT)
                .await
                .unwrap();
            let (events, duration) = cluster.measure(feed.read_events()).await;
            assert!(matches!(events.unwrap()[0], FeedEvent::Resolved(_)));
            assert!(duration < LONG_TIMEOUT / 2, "{duration:?}");
        });
    }
}

#[test]
fn bulk_calls_outlast_their_timeout_while_they_transfer() {
    run_test(0, 1, async |cluster| {
        limit_client_link(&cluster);
        let router = cluster.create_router("a").with_overload_wait(TIMEOUT);
        let commit =
            |index| router.commit(make_commit(&[index], &"x".repeat(VALUE_BYTES)), TIMEOUT);
        let (result, duration) = cluster.measure(try_join_all((0..4).map(commit))).await;
        result.unwrap();
        assert!(duration < 5 * VALUE_TRANSFER_DURATION, "{duration:?}");
        let get = |index| router.get(make_key(index), ReadOptions::default(), TIMEOUT);
        for result in try_join_all((0..4).map(get)).await.unwrap() {
            assert_eq!(result.row.unwrap().value.len(), VALUE_BYTES);
        }
    });
}

#[test]
fn bulk_commit_to_hung_stores_fails_although_each_try_is_a_slow_transfer() {
    run_test(0, 1, async |cluster| {
        limit_client_link(&cluster);
        cluster.lock().faults.frozen = (1..=3).map(NodeId).collect();
        let router = cluster.create_router("a").with_overload_wait(TIMEOUT);
        let commit = router.commit(make_commit(&[0], &"x".repeat(VALUE_BYTES / 8)), TIMEOUT);
        let (result, duration) = cluster.measure(commit).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
        assert!(duration < 6 * TIMEOUT, "{duration:?}");
    });
}

#[test]
fn feed_starts_with_a_round_trip_above_the_handshake_timeout() {
    for round_trip_ms in [550, 1100] {
        run_test(0, 1, async move |cluster| {
            cluster.lock().faults.extra_latency = Duration::from_millis(round_trip_ms);
            let router = cluster.create_router("a");
            let mut feed = FeedClient::new(&router)
                .subscribe(FeedOptions::default(), LONG_TIMEOUT)
                .await
                .unwrap();
            let (events, duration) = cluster.measure(feed.read_events()).await;
            assert!(matches!(events.unwrap()[0], FeedEvent::Resolved(_)));
            assert!(duration < 2 * TIMEOUT, "{duration:?} with round_trip_ms {round_trip_ms}");
        });
    }
}
