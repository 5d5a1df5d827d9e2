//! Restarts of members and stores beside failed zones and stores, and restores of a whole zone.

use torpor_proto::NodeId;
use torpor_proto::operator::OperatorRequest;
use torpor_routing::Freshness;
use torpor_sim::{FaultId, NodeSet};

use crate::fixture::*;

pub fn list_zone(script: &Script, store: NodeId) -> NodeSet {
    (script.get_stores() | script.get_members())
        .iter()
        .filter(|it| is_same_zone(*it, store))
        .collect()
}

fn find_member(script: &Script, store: NodeId) -> NodeId {
    (list_zone(script, store) & script.get_members()).to_vec()[0]
}

pub fn stop_nodes(script: &mut Script, nodes: NodeSet) -> Vec<FaultId> {
    nodes.iter().map(|node| script.cut_power(node)).collect()
}

pub fn restart_nodes(script: &mut Script, nodes: NodeSet) {
    stop_nodes(script, nodes).into_iter().for_each(|outage| script.repair(outage));
}

#[test]
fn restored_zone_does_not_serve_while_the_zone_with_its_writes_is_down() {
    run_script(|script| {
        let (leader, [follower, lagging]) = script.get_roles();
        let [restored, informed, uninformed] =
            [leader, follower, lagging].map(|it| list_zone(script, it));
        let outages = stop_nodes(script, uninformed);
        script.advance(3 * SECOND);
        let old_disks = Vec::from_iter(restored.iter().map(|node| (node, script.copy_disk(node))));
        script.put_value("new");
        stop_nodes(script, informed);
        old_disks.into_iter().for_each(|(node, disk)| script.replace_disk(node, disk));
        script.advance(100 * MILLISECOND);
        outages.into_iter().for_each(|outage| script.repair(outage));
        script.advance(8 * SECOND);
        assert_eq!(script.read_value(lagging, Freshness::default()), None);
    });
}

#[test]
fn attestation_ends_the_wait_of_two_zones_after_a_power_loss() {
    run_script(|script| {
        let (leader, [follower, failed]) = script.get_roles();
        script.put_value("old");
        stop_nodes(script, list_zone(script, failed));
        let nodes = list_zone(script, leader) | list_zone(script, follower);
        restart_nodes(script, nodes);
        script.advance(10 * SECOND);
        assert!((script.get_serving_nodes() & nodes).is_empty());
        for store in [leader, follower] {
            let member = find_member(script, store);
            script.attest_disk(member);
        }
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains_all(nodes));
        script.put_value("new");
    });
}

#[test]
fn every_node_restarts_beside_a_failed_zone_and_dead_stores() {
    run_script_with_config(create_config(9, 3), |script| {
        let (leader, [follower, failed]) = script.get_roles();
        stop_nodes(script, list_zone(script, failed) | (script.get_stores() - leader - follower));
        script.advance(5 * SECOND);
        for node in [find_member(script, leader), leader, follower, find_member(script, follower)] {
            restart_nodes(script, node.into());
            script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(node));
            script.put_value("new");
        }
    });
}

#[test]
fn store_that_returns_witnesses_the_members_again() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [follower, failed]) = script.get_roles();
        let outage = script.cut_power(follower);
        script.advance(5 * SECOND);
        script.repair(outage);
        script.advance(2 * SECOND);
        stop_nodes(script, list_zone(script, failed) | (script.get_stores() - leader - follower));
        script.put_value("new");
    });
}

#[test]
fn feed_stays_fresh_with_two_members_and_one_store_of_a_large_zone() {
    let mut script = Script::new(create_config(16, 1));
    let (stores, members) = (script.get_stores(), script.get_members());
    let (leader, followers) = script.get_roles();
    for node in (stores | members).iter() {
        let is_needed = members.contains(node) || node == leader || followers.contains(&node);
        if !is_needed || is_same_zone(node, stores.to_vec()[2]) {
            script.cut_power(node);
        }
    }
    assert!(script.measure_max_lag(4 * MAX_LAG) < MAX_LAG, "the feed has stalled");
}

#[test]
fn member_restarts_while_a_zone_and_a_drained_store_stop() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [follower, failed]) = script.get_roles();
        let drained = ((list_zone(script, follower) & script.get_stores()) - follower).to_vec()[0];
        script.operate(OperatorRequest::Drain(drained)).unwrap();
        script.advance(SECOND);
        stop_nodes(script, list_zone(script, failed) | drained);
        let member = find_member(script, leader);
        restart_nodes(script, member.into());
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(member));
        script.put_value("new");
    });
}

#[test]
fn first_store_that_returns_does_not_become_the_only_witness_of_its_zone() {
    run_script_with_config(create_config(6, 1), |script| {
        let (_, [late, failed]) = script.get_roles();
        let first = ((list_zone(script, late) & script.get_stores()) - late).to_vec()[0];
        let [first_cut, late_cut] = [first, late].map(|it| script.cut_links(it, NodeSet::ALL - it));
        script.advance(5 * SECOND);
        script.repair(first_cut);
        script.advance(600 * MILLISECOND);
        stop_nodes(script, list_zone(script, failed) | first);
        script.repair(late_cut);
        script.advance(2 * SECOND);
        assert!(script.measure_max_lag(MAX_LAG) < MAX_LAG, "the feed has stalled");
    });
}

/// Returns a member, and nodes that alone can certify it: a zone, and one of the two stores of another.
fn list_certifying_nodes(script: &Script) -> (NodeId, NodeSet) {
    let stores = script.get_stores();
    let spare = (stores - script.get_replica_stores(REGION)).to_vec()[0];
    let [running, failed] = (stores - list_zone(script, spare)).to_vec().try_into().unwrap();
    (find_member(script, running), list_zone(script, failed) | spare)
}

/// The running nodes see the same in both cases: every other node becomes silent, and the member restarts.
#[test]
fn member_waits_for_an_attestation_if_the_silent_nodes_can_have_certified_it() {
    for is_disk_old in [false, true] {
        let script = &mut Script::new(create_config(4, 4));
        let (member, silent_nodes) = list_certifying_nodes(script);
        let running_nodes = (script.get_stores() | script.get_members()) - silent_nodes - member;
        let old_disk = script.copy_disk(member);
        let cut = script.cut_links(running_nodes, silent_nodes | member);
        if is_disk_old {
            // That side has a majority of the members and of this region, so it must keep committing.
            let mut regions = (1..=4).map(torpor_proto::RegionId);
            let region = regions
                .find(|it| (script.get_replica_stores(*it) & silent_nodes).count_nodes() == 2);
            script.advance(MAX_LAG);
            script.put(&torpor_sim::get_key(region.unwrap(), 0), "acknowledged").unwrap();
            stop_nodes(script, silent_nodes);
            script.replace_disk(member, old_disk);
        } else {
            stop_nodes(script, silent_nodes);
            restart_nodes(script, member.into());
        }
        script.repair(cut);
        script.advance(10 * SECOND);
        assert!(!script.get_serving_nodes().contains(member), "is_disk_old: {is_disk_old}");
        if !is_disk_old {
            script.attest_disk(member);
            script.advance(MAX_LAG);
            script.put_value("new");
        }
    }
}

/// The member must start here, which is why a store that has just returned cannot certify it.
#[test]
fn member_restarts_beside_a_dead_store_while_another_member_and_its_own_stores_fail() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [follower, _]) = script.get_roles();
        let (member, stores) = (find_member(script, leader), script.get_stores());
        stop_nodes(script, (list_zone(script, follower) & stores) - follower);
        script.advance(6 * SECOND);
        stop_nodes(script, (list_zone(script, leader) & stores) | find_member(script, follower));
        restart_nodes(script, member.into());
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(member));
        script.put_value("new");
    });
}
