//! Failover, health tracking and the errors at the deadline. All times are virtual.

use std::time::Duration;

use futures::future::join_all;
use torpor_proto::request::{ClientId, Request};
use torpor_proto::txn::Outcome;
use torpor_proto::{Error, NodeId};
use torpor_routing::ReadOptions;

use crate::mock::{TIMEOUT, make_commit, make_key, run_test};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn frozen_store_delays_few_reads_and_is_used_again_after_it_resumes() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let get_after = async |delay_ms| {
            cluster.sleep(Duration::from_millis(delay_ms)).await;
            cluster.measure(router.get(make_key(0), ReadOptions::default(), TIMEOUT)).await
        };
        cluster.lock().faults.frozen.insert(NodeId(1));
        assert_eq!(get_after(0).await.0.unwrap().store, NodeId(2));
        let results = join_all((0..4000).map(get_after)).await;
        assert!(results.iter().all(|(result, duration)| result.is_ok() && *duration < SECOND / 3));
        let probe_count = results.iter().filter(|(_, duration)| *duration > SECOND / 10).count();
        assert_eq!(probe_count, 4);

        cluster.lock().faults.frozen.clear();
        let results = join_all((0..5000).map(get_after)).await;
        let read_counts = Vec::from_iter(results.chunks(1000).map(|results| {
            results.iter().filter(|(result, _)| result.as_ref().unwrap().store == NodeId(1)).count()
        }));
        // The store serves reads within a second, and a larger share in each further one.
        assert!(read_counts[0] > 0 && read_counts.is_sorted_by(|a, b| a < b), "{read_counts:?}");
        assert!(results.iter().all(|(_, duration)| *duration < SECOND / 100));
        assert_eq!(get_after(0).await.0.unwrap().store, NodeId(1));
        assert_eq!(get_after(0).await.0.unwrap().store, NodeId(1));
    });
}

#[test]
fn commits_follow_an_election_promptly_and_remember_the_leader() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.frozen.insert(NodeId(1));
        let election_cluster = cluster.clone();
        cluster.spawn(async move {
            election_cluster.sleep(SECOND).await;
            election_cluster.lock().model.replace_leader(NodeId(1));
        });
        let commits = (0..100).map(async |index| {
            cluster.sleep(SECOND / 100 * index).await;
            router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
            cluster.now().0 / 1000
        });
        let mut end_times_ms = join_all(commits).await;
        end_times_ms.sort();
        assert!(end_times_ms[94] < 1150 && end_times_ms[99] < 1600, "{end_times_ms:?}");
        assert_eq!(cluster.lock().model.writes.len(), 100);

        cluster.take_call_count(|_, _| true);
        router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
        assert_eq!(cluster.take_call_count(|_, _| true), 1);
    });
}

#[test]
fn leader_cut_from_the_client_is_reached_through_a_proxy() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.cut_from_client.extend([1, 7, 8, 9].map(NodeId));
        router.commit(make_commit(&[0], "first"), TIMEOUT).await.unwrap();
        router.commit(make_commit(&[0], "probe"), TIMEOUT).await.unwrap();
        cluster.take_call_count(|_, _| true);
        router.commit(make_commit(&[0], "forwarded"), TIMEOUT).await.unwrap();
        let calls = &cluster.lock().client_calls;
        assert!(matches!(calls[..], [(_, Request::Forward { store: NodeId(1), .. })]), "{calls:?}");
    });
}

#[test]
fn slow_cluster_gets_few_repeated_requests() {
    run_test(0, 6, async |cluster| {
        let router = cluster.create_router("a");
        router.get(make_key(0), ReadOptions::default(), TIMEOUT).await.unwrap();
        cluster.lock().faults.extra_latency = Duration::from_millis(400);
        let gets = (0..10_000).map(async |index| {
            cluster.sleep(Duration::from_millis(index as u64)).await;
            router.get(make_key(index % 60), ReadOptions::default(), TIMEOUT).await.unwrap();
        });
        join_all(gets).await;
        let call_count = cluster.take_call_count(|_, _| true);
        assert!(call_count < 12_000, "{call_count} calls for 10,000 reads");
    });
}

#[test]
fn commit_with_lost_replies_executes_once() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.reply_loss_probability = 0.3;
        for index in 0..100 {
            let outcome = router.commit(make_commit(&[0], "v"), 6 * TIMEOUT).await.unwrap();
            let writes = &cluster.lock().model.writes;
            assert_eq!(writes.len(), index + 1);
            assert_eq!(outcome, Outcome::Committed(writes[index].commit_ts));
        }
    });
}

#[test]
fn outcome_is_unknown_only_if_a_try_can_have_had_an_effect() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.killed.extend((1..=6).map(NodeId));
        let (result, duration) =
            cluster.measure(router.commit(make_commit(&[0], "v"), SECOND)).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert_eq!(duration, SECOND);

        cluster.lock().faults.killed.clear();
        cluster.lock().faults.reply_loss_probability = 1.0;
        let txn = router.prepare_txn(make_commit(&[0], "v")).unwrap();
        let result = router.commit_txn(&txn, SECOND).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");

        cluster.lock().faults.reply_loss_probability = 0.0;
        let commit_ts = cluster.lock().model.writes[0].commit_ts;
        assert_eq!(router.commit_txn(&txn, TIMEOUT).await, Ok(Outcome::Committed(commit_ts)));
    });
}

#[test]
fn commit_with_an_unanswered_try_outlasts_the_contention_after_a_failover() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().model.contended_key = Some(make_key(0));
        let commit = || router.commit(make_commit(&[0], "v"), TIMEOUT);
        assert_eq!(commit().await, Err(Error::Contended(make_key(0))));

        cluster.lock().faults.frozen.insert(NodeId(1));
        let recover = async {
            cluster.sleep(SECOND).await;
            cluster.lock().faults.frozen.clear();
            cluster.sleep(6 * SECOND).await;
            cluster.lock().model.contended_key = None;
        };
        let (result, ()) = futures::join!(commit(), recover);
        assert!(matches!(result, Ok(Outcome::Committed(_))), "{result:?}");
    });
}

#[test]
fn region_info_reports_a_replica_that_is_down() {
    run_test(0, 2, async |cluster| {
        cluster.lock().faults.frozen.insert(NodeId(4));
        let info = cluster.create_router("a").get_region_info(make_key(10), TIMEOUT).await.unwrap();
        let answers = info.replicas.iter().map(|(store, status)| (store.0, status.is_ok()));
        assert_eq!(Vec::from_iter(answers), [(2, true), (3, true), (4, false)]);
        assert_eq!(info.leader, Some(NodeId(2)));
        assert!(info.confirmed_ts.is_some());
    });
}

#[test]
fn timestamp_is_served_while_the_own_zone_is_frozen() {
    run_test(0, 1, async |cluster| {
        cluster.lock().faults.frozen.extend([1, 4, 7].map(NodeId));
        let router = cluster.create_router("a");
        let (result, duration) = cluster.measure(router.get_timestamp(TIMEOUT)).await;
        assert!(result.is_ok() && duration < SECOND, "{result:?} after {duration:?}");
    });
}

#[test]
fn route_is_replaced_when_all_its_stores_are_gone() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        router.commit(make_commit(&[0], "v"), TIMEOUT).await.unwrap();
        cluster.lock().faults.killed.extend([1, 2, 3].map(NodeId));
        cluster.lock().model.evacuate_first_stores();
        let result = router.get(make_key(0), ReadOptions::default(), TIMEOUT).await.unwrap();
        assert_eq!(result.store, NodeId(4));
    });
}

#[test]
fn overloaded_store_gets_few_of_the_excess_requests_and_a_lone_one_is_retried() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let commit_after = async |delay| {
            cluster.sleep(delay).await;
            cluster.measure(router.commit(make_commit(&[0], "v"), TIMEOUT)).await
        };
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        for (result, duration) in
            join_all((0..5000).map(|index| commit_after(SECOND / 5000 * index))).await
        {
            assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
            assert!((TIMEOUT * 7 / 8..=TIMEOUT).contains(&duration), "{duration:?}");
        }
        let call_count = cluster.take_call_count(|_, _| true);
        assert!(call_count < 1100, "{call_count} calls for 5,000 commits");

        let end_overload = async {
            cluster.sleep(5 * SECOND).await;
            cluster.lock().model.overloaded_store = None;
        };
        futures::join!(commit_after(SECOND), end_overload).0.0.unwrap();
        assert_eq!(cluster.lock().model.writes.len(), 1);
    });
}

#[test]
fn each_commit_of_a_small_burst_outlasts_a_brief_overload_and_succeeds_once() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        let commit = |_| cluster.measure(router.commit(make_commit(&[0], "v"), TIMEOUT));
        let overload_duration = SECOND / 5;
        let end_overload = async {
            cluster.sleep(overload_duration).await;
            cluster.lock().model.overloaded_store = None;
        };
        let (results, ()) = futures::join!(join_all((0..8).map(commit)), end_overload);
        for (result, duration) in results {
            assert!(matches!(result, Ok(Outcome::Committed(_))), "{result:?} after {duration:?}");
            assert!(duration >= overload_duration);
        }
        assert_eq!(cluster.lock().model.writes.len(), 8);
    });
}

#[test]
fn bulk_calls_outlast_an_overload_that_is_longer_than_their_timeout() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a").with_overload_wait(SECOND);
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        let commits = join_all((0..200).map(|_| router.commit(make_commit(&[0], "v"), SECOND)));
        let end_overload = async {
            cluster.sleep(5 * SECOND).await;
            cluster.lock().model.overloaded_store = None;
        };
        let (results, ()) = futures::join!(commits, end_overload);
        assert_eq!(results.into_iter().find_map(Result::err), None);
        assert_eq!(cluster.lock().model.writes.len(), 200);
    });
}

#[test]
fn large_burst_outlasts_an_overload_of_most_of_its_timeout() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        let commits = join_all((0..2000).map(|_| router.commit(make_commit(&[0], "v"), TIMEOUT)));
        let end_overload = async {
            cluster.sleep(TIMEOUT * 3 / 4).await;
            cluster.lock().model.overloaded_store = None;
            cluster.take_call_count(|_, _| true)
        };
        let (results, call_count) = futures::join!(commits, end_overload);
        assert!(call_count < 2 * 2000, "{call_count} calls for 2,000 commits");
        assert_eq!(results.into_iter().find_map(Result::err), None);
        assert_eq!(cluster.lock().model.writes.len(), 2000);
    });
}

#[test]
fn refusals_delay_neither_another_client_nor_another_class() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        let commits = join_all((0..2000).map(|_| router.commit(make_commit(&[0], "v"), TIMEOUT)));
        let send_other_requests = async {
            cluster.sleep(SECOND).await;
            cluster.take_call_count(|_, _| true);
            let (other_router, timeout) =
                (router.with_client(ClientId(7), Default::default(), None), SECOND / 100);
            _ = other_router.commit(make_commit(&[0], "other"), timeout).await;
            let other_count = cluster.take_call_count(|_, it| it.get_client() == ClientId(7));
            assert!(other_count > 0);
            router.get(make_key(0), ReadOptions::default(), 5 * timeout).await.unwrap();
        };
        futures::join!(commits, send_other_requests);
    });
}

#[test]
fn commits_with_an_unknown_outcome_are_repeated_rarely() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        cluster.lock().faults.catching_up.extend([1, 2, 3].map(NodeId));
        let commits = join_all((0..200).map(|_| router.commit(make_commit(&[0], "v"), TIMEOUT)));
        let count_calls = async {
            cluster.sleep(SECOND).await;
            cluster.lock().faults.catching_up.clear();
            cluster.lock().model.overloaded_store = Some(NodeId(1));
            cluster.sleep(3 * SECOND).await;
            cluster.take_call_count(|_, _| true);
            cluster.sleep(SECOND).await;
            cluster.lock().model.overloaded_store = None;
            cluster.take_call_count(|_, _| true)
        };
        let (results, call_count) = futures::join!(commits, count_calls);
        assert!(call_count < 400, "{call_count} calls a second for 200 commits");
        assert_eq!(results.into_iter().find_map(Result::err), None);
        assert_eq!(cluster.lock().model.writes.len(), 200);

        cluster.sleep(2 * SECOND).await;
        router.commit(make_commit(&[0], "new"), TIMEOUT).await.unwrap();
    });
}

/// An open bug: each read repeats its own passes until its deadline, which makes 44,582 calls.
#[test]
#[should_panic(expected = "calls for 1,000 reads")]
fn reads_that_time_out_in_an_overloaded_region_are_repeated_rarely() {
    run_test(0, 1, async |cluster| {
        let router = cluster.create_router("a");
        let get_after = async |delay| {
            cluster.sleep(delay).await;
            router.get(make_key(0), ReadOptions::default(), TIMEOUT).await
        };
        cluster.lock().model.overloaded_store = Some(NodeId(1));
        let result = router.commit(make_commit(&[0], "v"), TIMEOUT).await;
        assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
        cluster.lock().faults.catching_up.extend([1, 2, 3].map(NodeId));
        cluster.take_call_count(|_, _| true);
        let results = join_all((0..1000).map(|index| get_after(SECOND / 1000 * index))).await;
        assert!(results.iter().all(Result::is_err));
        let call_count = cluster.take_call_count(|_, _| true);
        assert!(call_count < 2000, "{call_count} calls for 1,000 reads");
    });
}
