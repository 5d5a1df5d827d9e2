//! The number of tries that a hot key and an unavailable region cost. All times are virtual.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use torpor_proto::request::Request;
use torpor_proto::{Error, NodeId};
use torpor_routing::ReadOptions;

use crate::mock::{TIMEOUT, make_commit, make_key, run_test};

const MILLISECOND: Duration = Duration::from_millis(1);

fn is_region_request(_: NodeId, request: &Request) -> bool {
    matches!(request, Request::Region(_))
}

#[test]
fn survivors_that_refuse_everything_get_few_tries_and_every_operation_is_served_later() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
        cluster.lock().faults.frozen.insert(NodeId(3));
        cluster.lock().faults.catching_up.extend([1, 2].map(NodeId));
        let operations = (0..4000).map(async |index| {
            cluster.sleep(MILLISECOND * index).await;
            let key_index = index as usize % 10;
            match index % 2 {
                0 => router.get(make_key(key_index), ReadOptions::default(), TIMEOUT).await.err(),
                _ => router.commit(make_commit(&[key_index], "v"), TIMEOUT).await.err(),
            }
        });
        let recovery = async {
            // By then the frozen store is suspected on both paths.
            cluster.sleep(1000 * MILLISECOND).await;
            cluster.take_call_count(|_, _| true);
            cluster.sleep(3000 * MILLISECOND).await;
            cluster.lock().faults.catching_up.clear();
            cluster.take_call_count(|_, _| true)
        };
        let ((errors, call_count), duration) =
            cluster.measure(async { futures::join!(join_all(operations), recovery) }).await;
        assert_eq!(errors.into_iter().flatten().next(), None);
        assert!(call_count < 300, "{call_count} calls for 3,000 operations");
        assert!(duration < 5500 * MILLISECOND, "{duration:?}");
    });
}

#[test]
fn gets_of_one_key_share_requests_and_see_every_earlier_commit() {
    run_test(0, 1, async |cluster| {
        let (reader, writer) = (cluster.create_router("b"), cluster.create_router("a"));
        writer.commit(make_commit(&[0], "0"), TIMEOUT).await.unwrap();
        // The reader's replies are slow, so commits are acknowledged while an older value is in transit.
        cluster.lock().faults.reply_delays.insert(NodeId(2), 50 * MILLISECOND);
        let acknowledged_value = Cell::new(0);
        let commits = async {
            for value in 1..=200 {
                writer.commit(make_commit(&[0], &value.to_string()), TIMEOUT).await.unwrap();
                acknowledged_value.set(value);
                cluster.sleep(4 * MILLISECOND).await;
            }
        };
        let gets = (0..1000).map(async |index| {
            cluster.sleep(MILLISECOND * index).await;
            let min_value = acknowledged_value.get();
            let get = reader.get(make_key(0), ReadOptions::default(), TIMEOUT);
            let (result, duration) = cluster.measure(get).await;
            let row = result.unwrap().row.unwrap();
            let value: u32 = str::from_utf8(&row.value).unwrap().parse().unwrap();
            assert!(value >= min_value, "get {index} has read {value} after commit {min_value}");
            assert!(duration < 160 * MILLISECOND, "{duration:?}");
        });
        futures::join!(commits, join_all(gets));
        let call_count = cluster
            .take_call_count(|node, request| node == NodeId(2) && is_region_request(node, request));
        assert!((15..=40).contains(&call_count), "{call_count} calls for 1,000 gets");
    });
}

#[test]
fn get_depends_on_no_other_caller_of_its_key() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let start_get =
            |timeout| Box::pin(router.get(make_key(0), ReadOptions::default(), timeout));
        start_get(TIMEOUT).await.unwrap();
        for is_dropped in [false, true] {
            let mut other_gets = vec![start_get(TIMEOUT), start_get(TIMEOUT)];
            assert!((&mut other_gets[0]).now_or_never().is_none());
            cluster.sleep(10 * MILLISECOND).await;
            cluster.take_call_count(|_, _| true);
            assert!((&mut other_gets[1]).now_or_never().is_none());
            let mut get = start_get(TIMEOUT);
            assert!((&mut get).now_or_never().is_none());
            assert_eq!(cluster.take_call_count(is_region_request), 0);
            other_gets.retain(|_| !is_dropped);
            let (result, duration) = cluster.measure(get).await;
            let max_duration = if is_dropped { 5 * MILLISECOND } else { 205 * MILLISECOND };
            assert!(result.is_ok() && duration < max_duration, "{result:?} after {duration:?}");
        }

        cluster.lock().faults.catching_up.extend([1, 2, 3].map(NodeId));
        let mut first_get = start_get(TIMEOUT);
        assert!((&mut first_get).now_or_never().is_none());
        cluster.sleep(10 * MILLISECOND).await;
        let timeouts = [500, 500, 100, 10_000].map(|timeout_ms| timeout_ms * MILLISECOND);
        let gets = join_all(timeouts.map(|timeout| cluster.measure(start_get(timeout))));
        let recovery = async {
            cluster.sleep(1000 * MILLISECOND).await;
            cluster.lock().faults.catching_up.clear();
        };
        let (mut results, ()) = futures::join!(gets, recovery);
        results.pop().unwrap().0.unwrap();
        for ((result, duration), timeout) in results.into_iter().zip(timeouts) {
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
            assert_eq!(duration, timeout);
        }
    });
}

#[test]
fn burst_after_a_failover_waits_with_few_tries_and_a_later_overload_is_refused() {
    for is_key_contended in [false, true] {
        run_test(0, 1, async move |cluster| {
            let router = cluster.create_router("a");
            let set_refusals = |is_refusing: bool| {
                let model = &mut cluster.lock().model;
                model.overloaded_store = (is_refusing && !is_key_contended).then_some(NodeId(1));
                model.contended_key = (is_refusing && is_key_contended).then(|| make_key(0));
            };
            let run_burst = async || {
                set_refusals(true);
                cluster.take_call_count(|_, _| true);
                let commits = join_all((0..200).map(async |index| {
                    cluster.sleep(5 * MILLISECOND * index).await;
                    router.commit(make_commit(&[0], "v"), TIMEOUT).await
                }));
                let recovery = async {
                    cluster.sleep(2000 * MILLISECOND).await;
                    set_refusals(false);
                    cluster.take_call_count(is_region_request)
                };
                let (results, try_count) = futures::join!(commits, recovery);
                (results.iter().filter(|result| result.is_err()).count(), try_count)
            };
            cluster.lock().faults.frozen.insert(NodeId(1));
            router.get(make_key(0), ReadOptions::default(), TIMEOUT).await.unwrap();
            cluster.lock().faults.frozen.clear();
            cluster.sleep(1000 * MILLISECOND).await;
            let (error_count, try_count) = run_burst().await;
            assert!(error_count == 0 && try_count < 320, "{error_count}, {try_count}");

            cluster.sleep(5000 * MILLISECOND).await;
            let (error_count, _) = run_burst().await;
            assert!(error_count > 150, "{error_count}");
        });
    }
}

#[test]
fn gets_of_one_key_do_not_wait_for_each_other_at_a_fast_store() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let get = |_| router.get(make_key(0), ReadOptions::default(), TIMEOUT);
        get(0).await.unwrap();
        cluster.take_call_count(|_, _| true);
        let (_, duration) = cluster.measure(join_all((0..10).map(get))).await;
        assert!(cluster.take_call_count(is_region_request) == 10 && duration <= MILLISECOND);
    });
}
