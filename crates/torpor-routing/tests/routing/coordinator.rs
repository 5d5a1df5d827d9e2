//! Commits across regions. The model asserts that no resolution contradicts the decision.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use torpor_proto::request::{RegionOperation, RegionRequest, Request};
use torpor_proto::txn::{AttemptId, Condition, Expected, Outcome, ReadSet};
use torpor_proto::{Error, KeyRange, NodeId, RegionId, Timestamp};
use torpor_routing::CommitRequest;

use crate::mock::{Cluster, DecisionFault, TIMEOUT, make_commit, make_key, run_test};

const KEY_INDEXES: [usize; 3] = [5, 15, 35];

/// Waits for the background work, and asserts that each key has one version and no lock.
async fn assert_committed_once(cluster: &Cluster) -> Timestamp {
    cluster.sleep(TIMEOUT).await;
    let model = &cluster.lock().model;
    let commit_ts = model.writes[0].commit_ts;
    assert_eq!(Vec::from_iter(model.writes.iter().map(|write| write.commit_ts)), [commit_ts; 3]);
    assert_eq!(model.locks, []);
    commit_ts
}

#[test]
fn transaction_commits_once_whatever_happens_to_its_decision() {
    use DecisionFault::{Abort, Expire, LoseReply, LoseRequest};
    let cases: [(&[DecisionFault], usize); 5] = [
        (&[], 1),
        (&[Abort, Abort], 1),
        (&[LoseRequest, LoseReply, LoseReply], 1),
        (&[LoseRequest, Expire], 1),
        (&[LoseReply, Expire], 0),
    ];
    for (faults, finalized_count) in cases {
        run_test(0, 4, async move |cluster| {
            cluster.lock().model.decision_faults.extend(faults);
            let router = cluster.create_router("a");
            let outcome = router.commit(make_commit(&KEY_INDEXES, "v"), TIMEOUT).await;
            assert_eq!(outcome, Ok(Outcome::Committed(assert_committed_once(&cluster).await)));
            assert_eq!(cluster.lock().model.finalized.len(), finalized_count);
        });
    }
}

#[test]
fn locks_are_kept_while_the_decision_is_unknown() {
    run_test(0, 4, async |cluster| {
        cluster.lock().model.decision_faults.extend([DecisionFault::LoseReply; 10_000]);
        let txn = cluster.create_router("a").prepare_txn(make_commit(&KEY_INDEXES, "v")).unwrap();
        let gateway = cluster.get_gateway(NodeId(1));
        let reply = gateway.handle_client_request(Request::Coordinate(txn.into())).await;
        assert!(matches!(reply, Err(Error::Unavailable(_))), "{reply:?}");
        cluster.sleep(TIMEOUT).await;
        assert_eq!(cluster.lock().model.locks.len(), 3);
    });
}

#[test]
fn retry_at_another_coordinator_returns_the_first_outcome() {
    run_test(0, 4, async |cluster| {
        let router = cluster.create_router("a");
        let conditions = vec![Condition { key: make_key(35), expected: Expected::Absent }];
        let request = CommitRequest { conditions, ..make_commit(&KEY_INDEXES, "v") };
        let txn = router.prepare_txn(request).unwrap();
        let outcome = router.commit_txn(&txn, TIMEOUT).await.unwrap();
        assert_committed_once(&cluster).await;
        cluster.lock().faults.cut_from_client.insert(NodeId(1));
        assert_eq!(router.commit_txn(&txn, TIMEOUT).await, Ok(outcome.clone()));
        assert_eq!(outcome, Outcome::Committed(assert_committed_once(&cluster).await));
    });
}

#[test]
fn lowest_failed_condition_is_recorded_with_its_index_in_the_whole_transaction() {
    run_test(0, 4, async |cluster| {
        let router = cluster.create_router("a");
        let conditions = [(31, false), (5, false), (32, true), (6, true)].map(|(index, fails)| {
            let expected = if fails { Expected::Value("x".into()) } else { Expected::Absent };
            Condition { key: make_key(index), expected }
        });
        let request = CommitRequest { conditions: conditions.into(), ..make_commit(&[15], "v") };
        let expected = Outcome::ConditionFailed { condition_index: 2, actual: None };
        assert_eq!(router.commit(request, TIMEOUT).await, Ok(expected.clone()));
        cluster.sleep(TIMEOUT).await;
        let model = &cluster.lock().model;
        assert_eq!(Vec::from_iter(model.retry_records.values()), [&expected]);
        assert!(model.locks.is_empty() && model.writes.is_empty());
    });
}

#[test]
fn coordination_outlasts_its_caller_and_a_leader_change() {
    run_test(0, 4, async |cluster| {
        let txn = cluster.create_router("a").prepare_txn(make_commit(&KEY_INDEXES, "v")).unwrap();
        cluster.lock().faults.frozen.insert(NodeId(4));
        let gateway = cluster.get_gateway(NodeId(1));
        let reply = gateway.handle_client_request(Request::Coordinate(txn.into())).now_or_never();
        assert_eq!(reply, None);
        cluster.sleep(Duration::from_secs(1)).await;
        cluster.lock().model.replace_leader(NodeId(4));
        assert_committed_once(&cluster).await;
    });
}

#[test]
fn locks_are_released_while_another_region_is_overloaded() {
    run_test(0, 4, async |cluster| {
        cluster.lock().model.overloaded_store = Some(NodeId(4));
        let router = cluster.create_router("a");
        let observation = async {
            let mut locked_count = 0;
            for _ in 0..100 {
                cluster.sleep(Duration::from_millis(10)).await;
                locked_count += usize::from(!cluster.lock().model.locks.is_empty());
            }
            assert!(locked_count < 30, "locks were held in {locked_count} of 100 samples");
            cluster.lock().model.overloaded_store = None;
        };
        let (outcome, ()) =
            join(router.commit(make_commit(&KEY_INDEXES, "v"), TIMEOUT), observation).await;
        assert_eq!(outcome, Ok(Outcome::Committed(assert_committed_once(&cluster).await)));
    });
}

#[test]
fn concurrent_retry_joins_the_coordination_in_progress() {
    run_test(0, 4, async |cluster| {
        let txn = cluster.create_router("a").prepare_txn(make_commit(&KEY_INDEXES, "v")).unwrap();
        let gateway = cluster.get_gateway(NodeId(1));
        let coordinate = || gateway.handle_client_request(Request::Coordinate(txn.clone().into()));
        let (first_reply, second_reply) = join(coordinate(), coordinate()).await;
        assert_eq!(first_reply, second_reply);
        assert_committed_once(&cluster).await;
        assert_eq!(cluster.lock().model.decisions.len(), 1);
    });
}

#[test]
fn client_cannot_send_an_internal_operation_or_a_nested_forward() {
    run_test(0, 1, async |cluster| {
        let attempt = AttemptId { begin_ts: Timestamp(1), nonce: 1 };
        let operation = RegionOperation::Resolve {
            txn: Default::default(),
            attempt,
            epoch: torpor_proto::Epoch(1),
            commit_ts: None,
        };
        let resolve = Request::Region(RegionRequest::new(RegionId(1), operation));
        let forward =
            |request: Request| Request::Forward { store: NodeId(1), request: request.into() };
        for request in [resolve.clone(), forward(resolve.clone()), forward(forward(resolve))] {
            let reply = cluster.get_gateway(NodeId(2)).handle_client_request(request).await;
            assert!(matches!(reply, Err(Error::InvalidArgument(_))), "{reply:?}");
        }
    });
}

#[test]
fn resend_to_an_overloaded_store_returns_the_first_outcome_or_an_unknown_one() {
    run_test(0, 4, async |cluster| {
        let router = cluster.create_router("a");
        for key_indexes in [&KEY_INDEXES[..1], &KEY_INDEXES] {
            let [sent, new] =
                [(); 2].map(|()| router.prepare_txn(make_commit(key_indexes, "v")).unwrap());
            cluster.lock().model.overloaded_store = None;
            cluster.sleep(TIMEOUT).await;
            let outcome = router.commit_txn(&sent, TIMEOUT).await.unwrap();
            cluster.lock().model.overloaded_store = Some(NodeId(1));
            assert_eq!(router.resend_txn(&sent, TIMEOUT).await, Ok(outcome));
            let result = router.commit_txn(&new, TIMEOUT).await;
            assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
            let result = router.resend_txn(&new, TIMEOUT).await;
            assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
        }
    });
}

#[test]
fn failed_condition_is_not_final_while_the_read_set_cannot_be_validated() {
    run_test(0, 4, async |cluster| {
        let router = cluster.create_router("a");
        let read_ts = router.get_timestamp(TIMEOUT).await.unwrap();
        router.commit(make_commit(&[5, 35], "other"), TIMEOUT).await.unwrap();
        cluster.sleep(TIMEOUT).await;
        let request = CommitRequest {
            conditions: vec![Condition { key: make_key(5), expected: Expected::Absent }],
            read_set: ReadSet { read_ts, spans: vec![KeyRange::from_key(&make_key(35))] },
            ..make_commit(&[5], "v")
        };
        cluster.lock().model.overloaded_store = Some(NodeId(4));
        cluster.lock().faults.link_delays.insert(NodeId(4), Duration::from_millis(20));
        let result = router.commit(request, TIMEOUT).await;
        assert!(matches!(result, Err(Error::Overloaded(_))), "{result:?}");
    });
}

#[test]
fn transactions_on_a_lost_region_hold_no_lock_and_keep_no_other_transaction_out() {
    run_test(0, 4, async |cluster| {
        cluster.lock().faults.killed.extend([NodeId(4), NodeId(5)]);
        let router = cluster.create_router("a");
        // Together they cost about twice the coordinator's window.
        let lost_commits = join_all((0..2000).map(async |index| {
            cluster.sleep(Duration::from_millis(index)).await;
            assert!(router.commit(make_commit(&[5, 35], "lost"), TIMEOUT).await.is_err());
        }));
        let healthy_commit = async {
            cluster.sleep(Duration::from_millis(2500)).await;
            assert_eq!(cluster.lock().model.locks.len(), 0);
            let commit = make_commit(&[6, 15], "healthy");
            cluster.create_router("a").commit(commit, Duration::from_millis(200)).await.unwrap();
        };
        join(lost_commits, healthy_commit).await;
    });
}

#[test]
fn attempt_in_thousands_of_regions_gets_time_in_proportion() {
    run_test(0, 5000, async |cluster| {
        let delays = (1..=6).map(|store| (NodeId(store), Duration::from_millis(400)));
        cluster.lock().faults.queue_delays.extend(delays);
        let request = make_commit(&Vec::from_iter((0..50_000).step_by(10)), "v");
        let router = cluster.create_router("a");
        let observation = async {
            cluster.sleep(Duration::from_secs(5)).await;
            assert!(cluster.lock().model.locks[0].1.query_interval >= Duration::from_millis(750));
        };
        let (outcome, ()) = join(router.commit(request, 2 * TIMEOUT), observation).await;
        assert!(matches!(outcome, Ok(Outcome::Committed(_))), "{outcome:?}");
        assert_eq!(cluster.lock().model.decisions.len(), 1);
    });
}

#[test]
fn attempt_keeps_its_locks_through_an_ordinary_failover_and_not_through_a_longer_one() {
    for (failover_ms, is_kept) in [(650, true), (1500, false)] {
        run_test(0, 4, async move |cluster| {
            cluster.lock().faults.killed.insert(NodeId(4));
            let router = cluster.create_router("a");
            let failover = async {
                let lock_duration = Duration::from_millis(20);
                cluster.sleep(lock_duration).await;
                let locks = cluster.lock().model.locks.clone();
                assert_eq!(locks.len(), 2);
                cluster.sleep(Duration::from_millis(failover_ms) - lock_duration).await;
                assert_eq!(cluster.lock().model.locks, if is_kept { &locks[..] } else { &[] });
                cluster.lock().model.replace_leader(NodeId(4));
                locks[0].1.attempt
            };
            let (outcome, first_attempt) =
                join(router.commit(make_commit(&KEY_INDEXES, "v"), TIMEOUT), failover).await;
            assert_eq!(outcome, Ok(Outcome::Committed(assert_committed_once(&cluster).await)));
            assert_eq!(cluster.lock().model.finalized == [first_attempt], is_kept);
        });
    }
}

#[test]
fn coordination_that_waits_for_a_key_until_its_deadline_has_a_definite_error() {
    run_test(0, 4, async |cluster| {
        cluster.lock().model.busy_region = Some(RegionId(4));
        let txn = cluster.create_router("a").prepare_txn(make_commit(&KEY_INDEXES, "v")).unwrap();
        let gateway = cluster.get_gateway(NodeId(1));
        let reply = gateway.handle_client_request(Request::Coordinate(txn.into())).await;
        assert_eq!(reply, Err(Error::Busy(RegionId(4))));
        cluster.sleep(TIMEOUT).await;
        let model = &cluster.lock().model;
        assert!(model.locks.is_empty() && model.writes.is_empty());
    });
}
