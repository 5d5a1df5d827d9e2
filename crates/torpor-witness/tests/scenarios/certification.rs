//! An old disk is detected although the only replica that saw its last writes is down.

use torpor_log::MemoryDisk;
use torpor_proto::NodeId;
use torpor_witness::{StaleReason, Status};

use crate::cluster::{
    COORDINATOR, Cluster, LATENCY_MS, LEADER_TIMEOUT_MS, MEMBERS, STORES, get_all_nodes,
};

/// Crashes `nodes[0]` and `nodes[1]` at the moment when a write of the first is certified. Returns
/// the disk of `nodes[0]` from just before that write.
fn crash_after_write(cluster: &mut Cluster, nodes: [NodeId; 3]) -> MemoryDisk {
    let old_disk = cluster.copy_disk(nodes[0]);
    cluster.write_data(nodes[0]);
    assert!(cluster.certify_position(nodes[0]));
    cluster.crash_node(nodes[0]);
    cluster.crash_node(nodes[1]);
    cluster.discard_frames();
    old_disk
}

#[track_caller]
fn assert_detected(cluster: &mut Cluster, node: NodeId, old_disk: MemoryDisk) {
    cluster.start_with_disk(node, old_disk);
    cluster.run_for(3000);
    cluster.assert_stale_without_serving(node);
}

#[test]
fn copy_that_lacks_only_the_last_write_is_detected() {
    for nodes in [STORES, MEMBERS] {
        for phase_ms in (0..1000).step_by(100) {
            let mut cluster = Cluster::create_serving(phase_ms);
            cluster.crash_node(nodes[2]);
            cluster.run_for(phase_ms);
            let old_disk = crash_after_write(&mut cluster, nodes);
            assert_detected(&mut cluster, nodes[0], old_disk);
        }
    }
}

#[test]
fn stamp_of_a_store_outlasts_a_power_loss_of_the_members() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    let old_disk = crash_after_write(&mut cluster, STORES);
    MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
    assert_detected(&mut cluster, STORES[0], old_disk);
}

/// Returns a disk of the follower `STORES[0]` without a write, whose stamp only the leader `STORES[1]` has.
fn write_at_isolated_follower(cluster: &mut Cluster) -> MemoryDisk {
    cluster.cut_links(STORES[0], get_all_nodes().filter(|node| *node != STORES[1]));
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.write_data(STORES[0]);
    cluster.send_frame(STORES[0], STORES[1], None);
    cluster.crash_node(STORES[0]);
    cluster.run_for(LATENCY_MS);
    cluster.heal_links();
    old_disk
}

#[test]
fn answer_to_a_later_request_covers_the_store_of_a_lost_one() {
    let mut cluster = Cluster::create_serving(0);
    let old_disk = write_at_isolated_follower(&mut cluster);
    cluster.cut_links(STORES[1], MEMBERS);
    assert!(!cluster.certify_follower(STORES[1], STORES[0], LATENCY_MS));
    cluster.heal_links();
    assert!(cluster.certify_follower(STORES[1], STORES[2], 10 * LATENCY_MS));
    cluster.crash_node(STORES[1]);
    assert_detected(&mut cluster, STORES[0], old_disk);
}

#[test]
fn leader_certifies_the_stamp_of_a_follower_that_reaches_no_member() {
    for failed_nodes in [&[STORES[1]][..], &MEMBERS] {
        let mut cluster = Cluster::create_serving(0);
        let old_disk = write_at_isolated_follower(&mut cluster);
        assert!(cluster.certify_position(STORES[1]));
        cluster.start_node(STORES[1]);
        failed_nodes.iter().for_each(|node| cluster.crash_node(*node));
        assert_detected(&mut cluster, STORES[0], old_disk);
    }
}

#[test]
fn stamp_that_a_registered_disk_lacks_is_not_certified_and_stops_its_witness() {
    let mut cluster = Cluster::create_serving(0);
    let old_disk = write_at_isolated_follower(&mut cluster);
    cluster.cut_links(STORES[1], get_all_nodes());
    cluster.start_with_disk(STORES[0], old_disk);
    cluster.run_for(1000);
    cluster.assert_all_serving();

    cluster.heal_links();
    cluster.cut_links(STORES[1], get_all_nodes().filter(|node| !MEMBERS.contains(node)));
    assert!(!cluster.certify_position(STORES[1]));
    assert_eq!(
        cluster.get_status(STORES[1]),
        Status::Stale(StaleReason::Superseded { peer: STORES[0] })
    );
}

#[test]
fn leader_restarts_and_serves_if_the_registered_old_disk_has_not_served() {
    let mut cluster = Cluster::create_serving(0);
    let old_disk = write_at_isolated_follower(&mut cluster);
    cluster.cut_links(STORES[1], get_all_nodes());
    cluster.start_with_disk(STORES[0], old_disk);
    // The result of the registration is on its way.
    cluster.run_for(LEADER_TIMEOUT_MS + 2 * LATENCY_MS);
    assert_eq!(cluster.get_status(STORES[0]), Status::Starting);
    cluster.crash_node(STORES[0]);

    cluster.heal_links();
    assert!(
        !cluster.certify_position(STORES[1]),
        "a stamp that the registered disk lacks is certified"
    );
    assert_eq!(cluster.get_rollback_detector(STORES[1]).get_incarnation().counter, 2);
    assert!(cluster.certify_position(STORES[1]));
}

/// During a move, the leader can be in the zone of a follower.
#[test]
fn stores_detect_a_follower_that_was_restored_together_with_its_leader() {
    let (mut cluster, [leader, follower]) = (Cluster::create_serving(0), [COORDINATOR, STORES[2]]);
    cluster.cut_links(follower, get_all_nodes().filter(|node| *node != leader));
    let [leader_disk, follower_disk] = [leader, follower].map(|store| cluster.copy_disk(store));
    cluster.write_data(follower);
    cluster.send_frame(follower, leader, None);
    cluster.crash_node(follower);
    cluster.run_for(LATENCY_MS);
    assert!(cluster.certify_position(leader));
    MEMBERS.into_iter().for_each(|member| cluster.crash_node(member));
    cluster.heal_links();
    cluster.start_with_disk(leader, leader_disk);
    assert_detected(&mut cluster, follower, follower_disk);
}

#[test]
fn neighbor_passes_on_the_last_position_of_a_store_that_could_not_report() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    cluster.run_for(500);
    cluster.cut_links(STORES[0], MEMBERS);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.write_data(STORES[0]);
    cluster.send_frame(STORES[0], STORES[1], None);
    cluster.crash_node(STORES[0]);
    cluster.run_for(3000);
    cluster.crash_node(STORES[1]);
    cluster.heal_links();
    assert_detected(&mut cluster, STORES[0], old_disk);
}

/// Every node loses power at the moment when the write can be acknowledged.
#[test]
fn member_that_lacks_the_second_of_two_close_writes_is_detected() {
    let [leader, follower, lagging] = MEMBERS;
    for member in [leader, follower] {
        let witness_sets =
            [&MEMBERS[..], &[lagging, STORES[0], STORES[1]], &[STORES[1], STORES[2], COORDINATOR]];
        for witnesses in witness_sets {
            let mut cluster = Cluster::create_serving(0);
            cluster.crash_node(lagging);
            cluster.run_for(500);
            cluster.write_data(member);
            let old_disk = cluster.copy_disk(member);
            cluster.write_data(member);
            assert!(cluster.certify_position(member));
            get_all_nodes().for_each(|node| cluster.crash_node(node));
            cluster.discard_frames();
            witnesses.iter().for_each(|node| cluster.start_node(*node));
            assert_detected(&mut cluster, member, old_disk);
        }
    }
}

#[test]
fn position_of_a_member_is_certified_through_members_and_one_store() {
    for member in [MEMBERS[0], MEMBERS[1]] {
        for (second_store, expected) in [(STORES[0], true), (COORDINATOR, false)] {
            let mut cluster = Cluster::create_serving(0);
            cluster.connect_in_line(&[&MEMBERS[..], &[STORES[2], second_store]].concat());
            cluster.run_for(2000);
            cluster.send_frame(second_store, STORES[2], None);
            assert_eq!(cluster.certify_position(member), expected);
        }
    }
}

#[test]
fn member_does_not_start_while_both_stores_that_can_have_certified_it_are_down() {
    let mut cluster = Cluster::create_serving(0);
    let uninformed_nodes = [MEMBERS[2], STORES[1], STORES[2]];
    uninformed_nodes.into_iter().for_each(|node| cluster.cut_links(node, get_all_nodes()));
    let old_disk = cluster.copy_disk(MEMBERS[0]);
    cluster.write_data(MEMBERS[0]);
    assert!(cluster.certify_position(MEMBERS[0]));
    [MEMBERS[1], STORES[0], COORDINATOR].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.start_with_disk(MEMBERS[0], old_disk);
    cluster.heal_links();
    cluster.run_for(3000);
    cluster.start_node(COORDINATOR);
    cluster.run_for(200);
    cluster.assert_stale_without_serving(MEMBERS[0]);
}

#[test]
fn position_of_a_store_is_certified_only_with_the_answer_of_another_store() {
    let mut cluster = Cluster::create_serving(0);
    cluster.run_for(500);
    STORES[1..].iter().for_each(|store| cluster.cut_links(*store, get_all_nodes()));
    assert!(!cluster.certify_position(STORES[0]), "the members alone have certified it");
    cluster.heal_links();
    assert!(cluster.certify_position(STORES[0]));
}

#[test]
fn member_reaches_its_witnesses_through_a_store_outside_the_set() {
    let mut cluster = Cluster::create_serving(0);
    cluster.publish_sets(&[&STORES[..], &[COORDINATOR]].concat(), &STORES, None);
    cluster.run_for(2000);
    MEMBERS.into_iter().for_each(|member| cluster.cut_links(member, STORES));
    cluster.run_for(2000);
    STORES.into_iter().for_each(|store| cluster.send_frame(store, COORDINATOR, None));
    assert!(cluster.certify_position(MEMBERS[0]));
}

#[test]
fn contradiction_stops_a_node_unless_its_sender_is_superseded() {
    for is_disk_old in [false, true] {
        let (mut cluster, [restored, leader, third]) = (Cluster::create_serving(0), STORES);
        let old_disk = write_at_isolated_follower(&mut cluster);
        cluster.cut_links(leader, get_all_nodes());
        let disk = if is_disk_old { old_disk } else { cluster.copy_disk(restored) };
        cluster.start_with_disk(restored, disk);
        cluster.run_for(3000);

        cluster.record_divergence(third, leader);
        cluster.heal_links();
        cluster.cut_links(leader, get_all_nodes().filter(|node| *node != third));
        cluster.run_for(3000);
        let expected = match is_disk_old {
            true => [Status::Stale(StaleReason::Superseded { peer: restored }), Status::Serving],
            false => [Status::Serving, Status::Stale(StaleReason::Diverged { peer: leader })],
        };
        assert_eq!([leader, third].map(|node| cluster.get_status(node)), expected);
    }
}

#[test]
fn contradicted_node_that_has_missed_the_announcement_is_superseded() {
    let (mut cluster, [restored, follower, leader]) = (Cluster::create_serving(0), STORES);
    let old_disk = write_at_isolated_follower(&mut cluster);
    cluster.cut_links(follower, get_all_nodes());
    cluster.start_with_disk(restored, old_disk);
    cluster.run_for(3000);

    cluster.heal_links();
    cluster.cut_links(follower, get_all_nodes().filter(|node| *node != leader));
    cluster.record_divergence(follower, leader);
    cluster.run_for(3000);
    assert_eq!(
        cluster.get_status(follower),
        Status::Stale(StaleReason::Superseded { peer: restored })
    );
}

/// Returns a cluster in which every store has registered a disk of `STORES[0]` without a stamp that the log has.
fn start_without_logged_stamp() -> Cluster {
    let mut cluster = Cluster::create_serving(0);
    cluster.cut_links(STORES[0], [STORES[1], STORES[2], COORDINATOR]);
    cluster.run_for(100);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.write_data(STORES[0]);
    assert!(!cluster.certify_follower(STORES[0], STORES[1], 0));
    cluster.discard_frames();
    MEMBERS.into_iter().for_each(|member| cluster.crash_node(member));
    cluster.heal_links();
    cluster.start_with_disk(STORES[0], old_disk);
    cluster.run_for(2000);
    cluster.assert_all_serving();
    cluster
}

#[test]
fn store_that_the_stores_have_registered_continues_without_an_uncertified_stamp_of_the_log() {
    for is_restarted in [false, true] {
        let mut cluster = start_without_logged_stamp();
        if is_restarted {
            cluster.crash_node(STORES[0]);
        }
        MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
        if is_restarted {
            cluster.crash_node(COORDINATOR);
            cluster.start_node(STORES[0]);
        }
        cluster.run_for(4000);
        cluster.assert_all_serving();
        assert!(cluster.certify_position(STORES[0]));
    }
}

#[test]
fn leader_certifies_a_failed_follower_that_the_stores_have_registered() {
    let mut cluster = start_without_logged_stamp();
    cluster.crash_node(STORES[0]);
    MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
    cluster.run_for(3000);
    assert!(cluster.certify_position(STORES[1]));
}
