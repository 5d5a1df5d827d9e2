//! A node may stop or leave only once the others have shown that they can write and reach each other.

use torpor_proto::NodeId;
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_sim::{Fault, Links, NodeSet, filters};

use crate::fixture::*;
use crate::operator_commands::can_stop;

/// Returns the leader first.
fn list_members(script: &Script) -> Vec<NodeId> {
    let leader = script.get_placement_leader().unwrap();
    [vec![leader], (NodeSet::MEMBERS - leader).to_vec()].concat()
}

fn list_stalled_nodes(script: &mut Script) -> Vec<NodeId> {
    let Ok(OperatorResponse::Nodes(list)) = script.operate(OperatorRequest::ListNodes) else {
        panic!("expected a node list")
    };
    list.nodes.iter().filter(|node| node.is_disk_stalled).map(|node| node.info.id).collect()
}

fn assert_hung_disk_prevents_stop(script: &mut Script, hung: NodeId, stopped: NodeId) {
    assert!(can_stop(script, stopped));
    let hang = script.inject(Fault::HangDisk(hung));
    for step in 0..4 {
        assert!(!can_stop(script, stopped), "step {step}: node {hung} has a hung disk");
        script.advance(SECOND);
    }
    assert_eq!(list_stalled_nodes(script), [hung]);
    assert!(can_stop(script, hung));
    script.repair(hang);
    script.advance(4 * SECOND);
    assert!(can_stop(script, stopped));
}

#[test]
fn member_may_not_stop_from_the_moment_that_the_disk_of_another_hangs() {
    for (hung_index, stopped_index) in [(0, 1), (1, 0), (1, 2)] {
        run_script(|script| {
            let members = list_members(script);
            assert_hung_disk_prevents_stop(script, members[hung_index], members[stopped_index]);
        });
    }
}

#[test]
fn store_may_not_stop_from_the_moment_that_the_disk_of_an_idle_voter_hangs() {
    for (hung_index, stopped_index) in [(0, 1), (1, 0), (1, 2)] {
        run_script_with_config(create_config(3, 1), |script| {
            let stores = [script.leader, script.followers[0], script.followers[1]];
            assert_hung_disk_prevents_stop(script, stores[hung_index], stores[stopped_index]);
        });
    }
}

#[test]
fn store_is_neither_drained_nor_removed_while_the_disk_of_an_idle_voter_hangs() {
    for create_request in [OperatorRequest::Drain, OperatorRequest::Remove] {
        run_script_with_config(create_config(6, 1), |script| {
            let [hung, leaving] = script.followers;
            let hang = script.inject(Fault::HangDisk(hung));
            let error = script.operate(create_request(leaving)).unwrap_err().to_string();
            assert!(error.contains("has not begun"), "{error}");
            script.repair(hang);
            script.operate(create_request(leaving)).unwrap();
        });
    }
}

#[test]
fn store_may_not_stop_from_the_moment_that_another_begins_to_stop() {
    for phase_ms in [0, 250, 500, 750] {
        run_script_with_config(create_config(3, 1), |script| {
            let [first, second] = script.followers;
            script.advance(phase_ms * MILLISECOND);
            let hand_over = script.inject(Fault::HandOver(first));
            assert!(!can_stop(script, second), "phase_ms {phase_ms}");
            script.repair(hand_over);
        });
    }
}

#[test]
fn full_stores_that_still_write_their_logs_prevent_no_stop_and_no_drain() {
    run_script_with_config(create_config(6, 1), |script| {
        let faults = script.followers.map(|store| script.inject(Fault::FillDisk(store)));
        script.advance(2 * SECOND);
        assert!(can_stop(script, script.leader));
        let request = OperatorRequest::Drain(script.followers[0]);
        script.operate(request).unwrap();
        faults.into_iter().for_each(|fault| script.repair(fault));
    });
}

#[test]
fn target_of_a_move_may_not_stop_from_the_moment_that_another_voter_fails() {
    for create_fault in [Fault::PauseProcess, Fault::HangDisk] {
        run_script_with_config(create_config(6, 1), |script| {
            let [follower, from] = script.followers;
            let hold = script.hold_all_messages(filters::SNAPSHOT_OFFERS);
            let to = script.start_move(REGION, from);
            script.advance(MAX_LAG);
            let fault = script.inject(create_fault(follower));
            assert!(!can_stop(script, to));
            script.repair(fault);
            script.repair(hold);
        });
    }
}

#[test]
fn only_member_that_the_stores_reach_may_not_stop() {
    for stopped_index in [0, 1] {
        run_script(|script| {
            let stopped = list_members(script)[stopped_index];
            let cut = script.cut_links(script.get_stores(), NodeSet::MEMBERS - stopped);
            for step in 0..3 {
                assert!(!can_stop(script, stopped), "step {step}");
            }
            script.repair(cut);
            script.advance(SECOND);
            assert!(can_stop(script, stopped));
        });
    }
}

#[test]
fn every_node_may_stop_with_long_round_trips_and_slow_disks() {
    run_script(|script| {
        let nodes = script.get_stores() | NodeSet::MEMBERS;
        script.inject(Fault::DelayLinks(Links::one_way(nodes, nodes), 90 * MILLISECOND));
        for node in nodes.iter() {
            script.inject(Fault::SlowDisk { node, max_latency: 40 * MILLISECOND });
        }
        script.advance(10 * SECOND);
        for node in (0..5).flat_map(|_| nodes.iter()) {
            assert!(can_stop(script, node), "node {node}");
        }
    });
}

#[test]
fn removal_completes_although_the_placement_leader_is_cut_from_the_stores() {
    for create_links in [
        |member: NodeId, stores: NodeSet| Links::between(member, stores),
        |member, stores| Links::one_way(member, stores),
        |member, stores| Links::one_way(stores, member),
    ] {
        run_script_with_config(create_config(6, 1), |script| {
            let (member, removed) = (list_members(script)[0], script.followers[0]);
            let links = create_links(member, script.get_stores());
            let cut = script.inject(Fault::CutLinks(links));
            script.advance(2 * MAX_LAG);
            assert!(can_stop(script, removed));
            script.operate(OperatorRequest::Remove(removed)).unwrap();
            assert_eq!(script.get_placement_leader(), Some(member));
            script.repair(cut);
        });
    }
}

#[test]
fn removal_completes_although_a_voter_reaches_only_a_member_that_is_cut_from_the_leader() {
    run_script_with_config(create_config(6, 1), |script| {
        let members = list_members(script);
        let cuts = [
            script.cut_links(members[0], members[1]),
            script.cut_links(script.leader, NodeSet::MEMBERS - members[1]),
        ];
        script.advance(2 * MAX_LAG);
        let request = OperatorRequest::Remove(script.followers[0]);
        script.operate(request).unwrap();
        assert_eq!(script.get_placement_leader(), Some(members[0]));
        cuts.into_iter().for_each(|cut| script.repair(cut));
    });
}

#[test]
fn member_may_not_stop_while_only_one_zone_has_running_stores() {
    run_script_with_config(create_config(3, 1), |script| {
        let member = list_members(script)[1];
        script.cut_power(script.followers[0]);
        assert!(can_stop(script, member));
        let outage = script.cut_power(script.followers[1]);
        for step in 0..3 {
            script.advance(SECOND / 10);
            assert!(!can_stop(script, member), "step {step}: two zones have no running store");
        }
        script.repair(outage);
        script.advance(4 * SECOND);
        assert!(can_stop(script, member));
    });
}

#[test]
fn only_member_that_the_second_zone_of_witnesses_reaches_may_not_stop() {
    run_script_with_config(create_config(3, 1), |script| {
        let member = list_members(script)[1];
        script.cut_power(script.followers[0]);
        let cut = script.cut_links(script.followers[1], NodeSet::MEMBERS - member);
        script.advance(SECOND);
        assert!(!can_stop(script, member));
        script.repair(cut);
        script.advance(SECOND);
        assert!(can_stop(script, member));
    });
}

#[test]
fn last_witness_of_the_second_zone_may_not_stop_from_the_moment_that_a_member_fails() {
    run_script_with_config(create_config(6, 1), |script| {
        let member = list_members(script)[1];
        let empty_stores = script.get_stores() - script.get_replica_stores(REGION);
        let witness =
            empty_stores.iter().find(|it| is_same_zone(*it, script.followers[0])).unwrap();
        for store in (script.get_stores() - witness).iter() {
            if !is_same_zone(store, script.leader) {
                script.cut_power(store);
            }
        }
        script.advance(4 * SECOND);
        assert!(can_stop(script, witness));
        script.cut_power(member);
        assert!(!can_stop(script, witness));
    });
}

#[test]
fn store_may_stop_while_a_region_splits_each_second() {
    run_script_with_config(create_config(3, 1), |script| {
        let mut refusal_count = 0;
        for index in 0..15 {
            script.operate(OperatorRequest::Split(format!("key{index:02}").into())).unwrap();
            script.advance(SECOND);
            refusal_count += usize::from(!can_stop(script, script.leader));
        }
        assert!(
            refusal_count <= 5,
            "{refusal_count} of 15 checks refuse a store of a healthy cluster"
        );
    });
}

#[test]
fn store_may_stop_at_any_time_after_a_split() {
    run_script_with_config(create_config(3, 1), |script| {
        for index in 0..10 {
            script.operate(OperatorRequest::Split(format!("key{index}").into())).unwrap();
            script.advance(index * 150 * MILLISECOND);
            for store in script.get_stores().iter() {
                assert!(can_stop(script, store), "store {store} is refused after split {index}");
            }
        }
    });
}

#[test]
fn store_may_not_stop_from_the_moment_that_another_voter_misses_a_split() {
    for delay_ms in [0, 100, 300, 1000, 3000] {
        run_script_with_config(create_config(3, 1), |script| {
            let [lagging, stopped] = script.followers;
            let hold = script.hold_messages(NodeSet::ALL, lagging, filters::REGION_MESSAGES);
            script.operate(OperatorRequest::Split("key".into())).unwrap();
            script.wait_until(SECOND, |script| script.is_behind(lagging));
            script.advance(delay_ms * MILLISECOND);
            assert!(!can_stop(script, stopped), "delay_ms {delay_ms}");
            script.repair(hold);
            script.advance(5 * SECOND);
            assert!(can_stop(script, stopped), "delay_ms {delay_ms}");
        });
    }
}
