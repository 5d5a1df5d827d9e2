//! An operator's requests, and the GC safe point.

use std::time::Duration;

use torpor_placement::{Input, Tuning};
use torpor_proto::check::Health;
use torpor_proto::operator::{
    ClusterSettings, NodeState, OperatorRequest, OperatorResponse, Setting,
};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, NodeId};

use crate::balancing::{assert_balanced, get_loads, start_loaded_cluster};
use crate::mock_stores::{MockCluster, make_key};
use crate::timestamps::get_timestamp;

fn assert_refused(mock: &mut MockCluster, request: OperatorRequest, expected_reason: &str) {
    match mock.send_operator_request(request) {
        Err(Error::InvalidArgument(reason)) => {
            assert!(reason.contains(expected_reason), "{reason}")
        }
        other => panic!("expected a refusal with {expected_reason:?}, got {other:?}"),
    }
}

fn build_stop_check(mock: &mut MockCluster, nodes: &[u32]) -> OperatorRequest {
    let (leader, nodes) =
        (mock.cluster.get_roles()[0], nodes.iter().copied().map(NodeId).collect());
    OperatorRequest::CheckStop { nodes, request_ts: get_timestamp(&mut mock.cluster, leader) }
}

fn can_stop(mock: &mut MockCluster, nodes: &[u32]) -> bool {
    let request = build_stop_check(mock, nodes);
    mock.send_operator_request(request).unwrap() == OperatorResponse::StopCheck(Vec::new())
}

#[test]
fn drain_empties_a_store_until_it_is_undone_and_the_node_list_shows_it() {
    let mut mock = start_loaded_cluster(3, 600);
    mock.complete_request(OperatorRequest::Drain(NodeId(4)));
    mock.run_until_idle();
    assert_eq!(mock.count_replicas(4), 0);
    let Ok(OperatorResponse::Nodes(list)) = mock.send_operator_request(OperatorRequest::ListNodes)
    else {
        panic!("expected a node list")
    };
    assert_eq!(
        (list.nodes.len(), list.nodes[3].state, list.operation_count),
        (12, NodeState::Draining, 0)
    );
    for (node, load) in list.nodes[3..].iter().zip(get_loads(&mock).values()) {
        assert_eq!(
            (
                node.replica_count,
                node.preferred_leader_count,
                node.size_bytes,
                node.neighbor_count as usize
            ),
            (load.replica_count, load.leader_count, load.size_bytes, load.neighbors.len())
        );
    }
    mock.complete_request(OperatorRequest::UndoDrain(NodeId(4)));
    mock.run_until_idle();
    assert_balanced(&mut mock, "undone drain");
}

#[test]
fn unsafe_requests_are_refused_with_the_reason() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let key = make_key(1500);
    assert_refused(&mut mock, OperatorRequest::Drain(NodeId(4)), "one replica per zone");
    assert_refused(&mut mock, OperatorRequest::Remove(NodeId(4)), "one replica per zone");
    assert_refused(&mut mock, OperatorRequest::Remove(NodeId(1)), "placement member");
    let unknown_store_check = build_stop_check(&mut mock, &[99]);
    assert_refused(&mut mock, unknown_store_check, "no store with ID 99");
    assert!(
        can_stop(&mut mock, &[1, 4])
            && !can_stop(&mut mock, &[1, 2])
            && !can_stop(&mut mock, &[4, 5])
    );

    mock.get_store(5).is_down = true;
    mock.run_for_seconds(3);
    mock.add_stores(1);
    let refusal = mock.join_store(100, 3, "fourth-zone", None).unwrap_err().to_string();
    assert!(refusal.contains("not one of the cluster's zones"), "{refusal}");
    let refusal = mock.join_store(101, 0, "elsewhere", Some(NodeId(4))).unwrap_err().to_string();
    assert!(refusal.contains("10 regions have no majority"), "{refusal}");
    mock.run_for_seconds(2);
    assert!(can_stop(&mut mock, &[5]) && !can_stop(&mut mock, &[4]));
    assert_refused(&mut mock, OperatorRequest::Remove(NodeId(4)), "10 regions have no majority");
    assert_refused(
        &mut mock,
        OperatorRequest::TransferLeader { key: key.clone(), to: NodeId(5) },
        "is down",
    );
    assert_refused(
        &mut mock,
        OperatorRequest::TransferLeader { key: key.clone(), to: NodeId(7) },
        "its voters",
    );
    assert_refused(&mut mock, OperatorRequest::Merge(make_key(1000)), "store 5 is down");
    mock.get_store(6).is_down = true;
    mock.cut_store(4, &[5, 6]);
    mock.run_for_seconds(3);
    assert_refused(&mut mock, OperatorRequest::Split(key), "no majority");
}

#[test]
fn member_may_stop_only_if_the_other_two_answer_each_other_after_the_request() {
    for (stopped_index, other_index) in [(0, 1), (1, 2)] {
        for is_crash in [false, true] {
            let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
            let members = mock.cluster.get_roles();
            let (stopped, other) = (members[stopped_index], members[other_index]);
            assert!(can_stop(&mut mock, &[stopped.0]));
            if is_crash {
                mock.cluster.crash_member(other);
            } else {
                mock.cluster.cut_links.insert((other, members[3 - stopped_index - other_index]));
            }
            let request = PlacementRequest::Operate(build_stop_check(&mut mock, &[stopped.0]));
            let reasons = loop {
                match mock.cluster.send_request(members[0], request.clone()).unwrap() {
                    PlacementResponse::Operator(OperatorResponse::StopCheck(reasons)) => {
                        break reasons;
                    }
                    _ => mock.run_for_ms(20),
                }
            };
            assert_eq!(reasons.len(), 1, "stopped_index {stopped_index}, is_crash {is_crash}");
        }
    }
}

#[test]
fn stopping_member_does_not_count_toward_the_majority_until_it_has_restarted() {
    for stopping_index in 0..3 {
        let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
        let mut members = mock.cluster.get_roles();
        members.rotate_left(stopping_index);
        let [stopping, first, second] = members;
        mock.cluster.step_member(stopping, vec![Input::HandOver]);
        for _ in 0..3 {
            let approvals = [stopping, first, second].map(|it| can_stop(&mut mock, &[it.0]));
            assert_eq!(approvals[1..], [false; 2], "stopping_index {stopping_index}");
            mock.run_for_seconds(4);
        }
        assert!(can_stop(&mut mock, &[stopping.0]) && can_stop(&mut mock, &[4]));
        for observer in members {
            let status = mock.cluster.get_node(observer).member.as_ref().unwrap().get_status();
            for node in status.nodes {
                let expected = if node.info.id == stopping { "stopping" } else { "up" };
                assert_eq!(node.describe_state(), expected, "observer {observer}");
            }
        }
        let Ok(OperatorResponse::Nodes(list)) =
            mock.send_operator_request(OperatorRequest::ListNodes)
        else {
            panic!("the nodes are not listed")
        };
        for node in list.nodes {
            let is_stopping = node.report.is_some_and(|it| it.health == Health::Stopping);
            assert_eq!(is_stopping, node.info.id == stopping, "node {}", node.info.id);
        }
        mock.cluster.restart_member(stopping);
        mock.run_for_seconds(1);
        assert!(can_stop(&mut mock, &[first.0]));
    }
}

#[test]
fn stopping_stores_are_no_witnesses_for_two_members() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    for (store, expected) in [(4, true), (5, false)] {
        mock.get_store(store).report.health = Health::Stopping;
        mock.run_for_seconds(2);
        assert_eq!(can_stop(&mut mock, &[1]), expected, "after store {store}");
    }
}

#[test]
fn last_active_store_of_a_zone_stays_although_it_has_no_replica_yet() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    // The mock transfers 50 MB a second.
    mock.regions.values_mut().for_each(|region| region.size_bytes = 1_000_000_000);
    mock.replace_store(7, 0, "store-7", Some(NodeId(4))).unwrap();
    mock.run_for_seconds(1);
    assert_refused(&mut mock, OperatorRequest::Remove(NodeId(7)), "no other active store");
    assert_refused(&mut mock, OperatorRequest::Drain(NodeId(7)), "no other active store");
}

#[test]
fn replaced_store_can_restart_until_no_region_names_it() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    mock.replace_store(7, 0, "store-7", Some(NodeId(4))).unwrap();
    let response = mock.join_store(4, 0, "store-4", None);
    assert!(matches!(response, Ok(PlacementResponse::Joined { .. })), "{response:?}");
    mock.run_for_seconds(5);
    assert_eq!(mock.count_replicas(4), 0);
    assert_eq!(mock.join_store(4, 0, "store-4", None), Ok(PlacementResponse::Removed(NodeId(4))));
}

#[test]
fn refusal_is_retryable_until_the_stores_could_have_reported() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    [5, 6].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    mock.cut_store(4, &[5, 6]);
    mock.cluster.get_roles().into_iter().for_each(|member| mock.cluster.restart_member(member));
    mock.run_for_seconds(2);
    let request = OperatorRequest::Split(make_key(1500));
    let result = mock.send_operator_request(request.clone());
    assert!(
        matches!(&result, Err(Error::Unavailable(it)) if it.contains("reported")),
        "{result:?}"
    );
    mock.run_for_seconds(3);
    assert_refused(&mut mock, request, "no majority");
}

#[test]
fn manual_split_move_transfer_and_merge_complete() {
    let mut mock = MockCluster::start(1, Tuning::default(), 3, 90);
    let key = make_key(1500);
    let region = mock.complete_request(OperatorRequest::Split(key.clone())).region.unwrap();
    assert_eq!(region.range.start, key);
    let mut stores = mock.stores.keys().copied();
    let to = stores.find(|store| region.find_peer(*store).is_none()).unwrap();
    mock.complete_request(OperatorRequest::Move { key: key.clone(), to });
    mock.complete_request(OperatorRequest::TransferLeader { key: key.clone(), to });
    assert_eq!(mock.find_region(&key).descriptor.voters[0].store, to);

    mock.rollback_probability = 0.5;
    for boundary in [key.clone(), make_key(2000), make_key(3000)] {
        mock.complete_request(OperatorRequest::Merge(boundary));
    }
    let region = mock.complete_request(OperatorRequest::Locate(key)).region.unwrap();
    assert_eq!((region.range.start, region.range.end), (make_key(1000), make_key(4000)));
}

/// The GC safe point follows the issued timestamps, so this asks for one every second.
fn assert_collection_lags(mock: &mut MockCluster, history_seconds: u64, retry_seconds: u64) {
    for _ in 0..5 {
        get_timestamp(&mut mock.cluster, NodeId(1));
        mock.run_for_seconds(1);
    }
    let (now_ms, point) = (mock.cluster.get_true_unix_ms(), mock.get_store(4).gc_safe_point);
    for (point_ms, seconds) in
        [(point.history_ts.physical_ms(), history_seconds), (point.first_try_ms, retry_seconds)]
    {
        assert!(
            (seconds..seconds + 6).contains(&((now_ms - point_ms) / 1000)),
            "{point:?} at {now_ms}"
        );
    }
}

#[test]
fn settings_are_validated_replicated_and_move_the_gc_safe_point() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 60);
    let zero_window = vec![Setting::RetryWindow(Duration::ZERO)];
    assert_refused(&mut mock, OperatorRequest::UpdateSettings(zero_window), "retry window");
    assert_collection_lags(&mut mock, 3600, 600);

    let history_retention = Duration::from_secs(20);
    let changes = vec![Setting::HistoryRetention(history_retention), Setting::Balancing(false)];
    mock.send_operator_request(OperatorRequest::UpdateSettings(changes)).unwrap();
    mock.cluster.restart_member(mock.cluster.get_roles()[0]);
    mock.run_for_seconds(2);
    let expected =
        ClusterSettings { history_retention, is_balancing_enabled: false, ..Default::default() };
    let response = mock.send_operator_request(OperatorRequest::UpdateSettings(Vec::new()));
    assert_eq!(response, Ok(OperatorResponse::Settings(expected)));
    mock.add_stores(1);
    assert_collection_lags(&mut mock, 20, 600);
    assert_eq!(mock.command_count, 0);
}

#[test]
fn stores_that_join_and_fail_leave_two_members_their_witnesses() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let member = mock.cluster.get_roles()[2];
    mock.cluster.crash_member(member);
    mock.get_store(6).is_down = true;
    mock.run_for_seconds(5);
    for id in 7..=16 {
        mock.join_store(id.into(), 0, &format!("store-{id}"), None).unwrap();
        mock.get_store(id).is_down = true;
        mock.run_for_seconds(1);
        let sets = &mock.cluster.witness_sets;
        assert!(
            sets.stores.contains(&NodeId(id)) && sets.can_certify(|store| store.0 <= 5),
            "{sets:?}"
        );
    }
}
