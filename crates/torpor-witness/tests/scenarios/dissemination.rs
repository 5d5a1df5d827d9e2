//! An old disk is detected although the only replica that saw its last writes is down.

use torpor_log::MemoryDisk;
use torpor_proto::NodeId;
use torpor_witness::Status;

use crate::cluster::{COORDINATOR, Cluster, LATENCY_MS, MEMBERS, STORES, SUCCESSOR, get_all_nodes};

/// Crashes `nodes[0]` at once after a write, and `nodes[1]` once it has the acknowledgement. Returns
/// the disk of `nodes[0]` from just before that write.
fn crash_after_write(cluster: &mut Cluster, nodes: [NodeId; 3]) -> MemoryDisk {
    let old_disk = cluster.copy_disk(nodes[0]);
    cluster.write_data(nodes[0]);
    cluster.crash_node(nodes[0]);
    cluster.run_for(LATENCY_MS);
    cluster.crash_node(nodes[1]);
    cluster.run_for(2 * LATENCY_MS);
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
fn report_of_a_store_outlasts_a_power_loss_of_the_members() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    let old_disk = crash_after_write(&mut cluster, STORES);
    MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
    assert_detected(&mut cluster, STORES[0], old_disk);
}

#[test]
fn store_without_members_reports_through_a_neighbor_that_reaches_one() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    cluster.cut_links(STORES[0], MEMBERS);
    cluster.cut_links(STORES[1], [MEMBERS[0], MEMBERS[2]]);
    cluster.run_for(2500);
    let old_disk = crash_after_write(&mut cluster, STORES);
    cluster.crash_node(MEMBERS[1]);
    cluster.heal_links();
    assert_detected(&mut cluster, STORES[0], old_disk);
}

#[test]
fn unconfirmed_report_is_repeated_through_a_relay() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    cluster.run_for(500);
    cluster.cut_links(STORES[0], MEMBERS);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.write_data(STORES[0]);
    cluster.run_for(130);
    cluster.crash_node(STORES[1]);
    cluster.heal_links();
    assert_detected(&mut cluster, STORES[0], old_disk);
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

#[test]
fn successor_of_a_member_vouches_for_a_store_only_with_the_stamps_of_two_members() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[2]);
    cluster.crash_node(MEMBERS[2]);
    let old_disk = crash_after_write(&mut cluster, STORES);
    // The third member never learns of the write, and the successor at first reaches only that one.
    cluster.crash_node(MEMBERS[0]);
    cluster.cut_links(MEMBERS[1], [MEMBERS[2], SUCCESSOR, STORES[0], COORDINATOR]);
    cluster.add_successor();
    cluster.start_node(MEMBERS[2]);
    cluster.start_with_disk(STORES[0], old_disk.create_copy());
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(STORES[0]), Status::Starting);

    cluster.crash_node(STORES[0]);
    cluster.heal_links();
    cluster.cut_links(MEMBERS[2], [MEMBERS[1], SUCCESSOR]);
    cluster.discard_frames();
    cluster.run_for(100);
    assert_eq!(cluster.get_status(SUCCESSOR), Status::Serving);
    cluster.crash_node(MEMBERS[1]);
    cluster.start_node(SUCCESSOR);
    assert_detected(&mut cluster, STORES[0], old_disk);
}

#[test]
fn busy_store_sends_a_member_one_report_in_ten_milliseconds() {
    let mut cluster = Cluster::create_serving(0);
    cluster.run_for(550);
    cluster.discard_frames();
    (0..100).for_each(|_| cluster.write_data(STORES[0]));
    assert_eq!(cluster.count_frames(), MEMBERS.len());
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
