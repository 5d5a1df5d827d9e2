//! A whole zone returns to an earlier state, while the only zone that saw its writes is down.

use torpor_log::MemoryDisk;
use torpor_proto::NodeId;
use torpor_witness::{StaleReason, Status};

use crate::cluster::{COORDINATOR, Cluster, LATENCY_MS, MEMBERS, STORES, SUCCESSOR, get_all_nodes};

const RESTORED_ZONE: [NodeId; 2] = [MEMBERS[0], STORES[0]];
const INFORMED_ZONE: [NodeId; 2] = [MEMBERS[1], STORES[1]];
const UNINFORMED_ZONE: [NodeId; 2] = [MEMBERS[2], STORES[2]];

/// Returns a cluster in which only `INFORMED_ZONE` runs, cut off, and the disks of `RESTORED_ZONE`
/// from before the writes of those two zones.
fn write_in_two_zones() -> (Cluster, [MemoryDisk; 2]) {
    let mut cluster = Cluster::create_serving(0);
    UNINFORMED_ZONE.into_iter().chain([COORDINATOR]).for_each(|node| cluster.crash_node(node));
    let old_disks = RESTORED_ZONE.map(|node| cluster.copy_disk(node));
    RESTORED_ZONE.into_iter().for_each(|node| cluster.write_data(node));
    cluster.run_for(2500);
    RESTORED_ZONE.into_iter().for_each(|node| cluster.crash_node(node));
    for node in INFORMED_ZONE {
        cluster.cut_links(node, RESTORED_ZONE.into_iter().chain(UNINFORMED_ZONE));
    }
    cluster.discard_frames();
    (cluster, old_disks)
}

fn start_two_zones(cluster: &mut Cluster, disks: [MemoryDisk; 2]) {
    for (node, disk) in RESTORED_ZONE.into_iter().zip(disks) {
        cluster.start_with_disk(node, disk);
    }
    UNINFORMED_ZONE.into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(6000);
}

/// The operator takes the restore for a restart after a power loss.
fn start_attested_zones(cluster: &mut Cluster, disks: [MemoryDisk; 2]) {
    start_two_zones(cluster, disks);
    [MEMBERS[0], MEMBERS[2]].into_iter().for_each(|member| cluster.attest_disk(member));
    cluster.run_for(2000);
}

fn serve_from_old_disks() -> Cluster {
    let (mut cluster, old_disks) = write_in_two_zones();
    start_attested_zones(&mut cluster, old_disks);
    cluster.assert_all_serving();
    cluster
}

#[track_caller]
fn assert_informed_zone_diverged(cluster: &Cluster) {
    for (node, peer) in INFORMED_ZONE.into_iter().zip(RESTORED_ZONE) {
        assert_eq!(cluster.get_status(node), Status::Stale(StaleReason::Superseded { peer }));
    }
}

#[test]
fn zone_that_holds_the_lost_writes_stops_for_good_when_its_partition_ends() {
    for is_restored_zone_running in [true, false] {
        let mut cluster = serve_from_old_disks();
        if !is_restored_zone_running {
            RESTORED_ZONE.into_iter().for_each(|node| cluster.crash_node(node));
        }
        cluster.heal_links();
        for (from, to) in UNINFORMED_ZONE.into_iter().zip(INFORMED_ZONE) {
            cluster.connect_nodes(from, to);
        }
        cluster.run_for(3000);
        assert_informed_zone_diverged(&cluster);
        assert_eq!(UNINFORMED_ZONE.map(|node| cluster.get_status(node)), [Status::Serving; 2]);
        INFORMED_ZONE.into_iter().for_each(|node| cluster.start_node(node));
        assert_informed_zone_diverged(&cluster);
    }
}

#[test]
fn old_disk_that_was_attested_is_not_retired_like_one_that_has_not_served() {
    let mut cluster = serve_from_old_disks();
    cluster.heal_links();
    cluster.run_for(3000);
    let status = cluster.get_status(MEMBERS[0]);
    assert!(matches!(status, Status::Stale(StaleReason::ServedFromOldDisk { .. })), "{status:?}");
}

#[test]
fn store_that_crashes_just_after_it_has_logged_a_commit_finds_its_divergence() {
    let [restored, informed, _] = STORES;
    let mut cluster = Cluster::create_serving(0);
    cluster.run_for(500);
    cluster.cut_links(restored, MEMBERS);
    let old_disk = cluster.copy_disk(restored);
    cluster.write_data(restored);
    cluster.send_frame(restored, informed, None);
    cluster.crash_node(restored);
    cluster.run_for(LATENCY_MS);
    cluster.write_data(informed);
    cluster.crash_node(informed);

    cluster.heal_links();
    cluster.start_with_disk(restored, old_disk);
    cluster.run_for(3000);
    cluster.assert_all_serving();
    cluster.start_node(informed);
    cluster.run_for(100);
    cluster.assert_stale_without_serving(informed);
}

#[test]
fn proof_of_an_old_disk_outlasts_log_truncation_and_power_loss() {
    for is_truncated in [false, true] {
        let mut cluster = serve_from_old_disks();
        RESTORED_ZONE.into_iter().for_each(|node| cluster.crash_node(node));
        if is_truncated {
            cluster.truncate_log(MEMBERS[2]);
        }
        cluster.heal_links();
        cluster.discard_frames();
        UNINFORMED_ZONE.into_iter().chain(INFORMED_ZONE).for_each(|node| cluster.start_node(node));
        for (from, to) in UNINFORMED_ZONE.into_iter().zip(INFORMED_ZONE) {
            cluster.connect_nodes(from, to);
        }
        cluster.run_for(3000);
        assert_informed_zone_diverged(&cluster);
        INFORMED_ZONE.into_iter().for_each(|node| cluster.assert_stale_without_serving(node));
    }
}

#[test]
fn restored_zone_waits_for_the_zone_that_saw_its_writes() {
    let (mut cluster, old_disks) = write_in_two_zones();
    start_two_zones(&mut cluster, old_disks);
    assert_eq!(RESTORED_ZONE.map(|node| cluster.get_status(node)), [Status::Starting; 2]);
    cluster.heal_links();
    cluster.run_for(3000);
    RESTORED_ZONE.into_iter().for_each(|node| cluster.assert_stale_without_serving(node));
    assert_eq!(INFORMED_ZONE.map(|node| cluster.get_status(node)), [Status::Serving; 2]);
}

#[test]
fn zone_that_missed_a_restart_on_current_disks_keeps_serving() {
    let (mut cluster, _) = write_in_two_zones();
    let current_disks = RESTORED_ZONE.map(|node| cluster.copy_disk(node));
    start_two_zones(&mut cluster, current_disks);
    cluster.heal_links();
    cluster.run_for(3000);
    cluster.assert_all_serving();
}

#[test]
fn diverged_node_admits_no_frame_of_a_peer_that_continued_with_the_old_disk() {
    for (informed, uninformed) in INFORMED_ZONE.into_iter().zip(UNINFORMED_ZONE) {
        for is_reconnected in [false, true] {
            let (mut cluster, old_disks) = write_in_two_zones();
            // It gets these frames late, as after a pause.
            cluster.held_links.extend((!is_reconnected).then_some((uninformed, informed)));
            start_attested_zones(&mut cluster, old_disks);
            cluster.assert_all_serving();
            cluster.admitted_counts.clear();
            RESTORED_ZONE.into_iter().for_each(|node| cluster.crash_node(node));
            cluster.heal_links();
            if is_reconnected {
                cluster.start_node(uninformed);
                cluster.connect_nodes(uninformed, informed);
            }
            cluster.send_frame(uninformed, informed, None);
            cluster.run_for(LATENCY_MS);
            assert!(matches!(cluster.get_status(informed), Status::Stale(_)));
            assert!(!cluster.admitted_counts.contains_key(&(uninformed, informed)));
        }
    }
}

#[test]
fn witness_of_the_other_role_forgets_a_stamp_that_a_registration_has_excluded() {
    for (restored, witness) in [(MEMBERS[0], STORES[1]), (STORES[0], MEMBERS[1])] {
        let mut cluster = Cluster::create_serving(0);
        cluster.run_for(500);
        cluster.cut_links(restored, get_all_nodes().filter(|node| *node != witness));
        let old_disk = cluster.copy_disk(restored);
        cluster.write_data(restored);
        cluster.send_frame(restored, witness, None);
        cluster.crash_node(restored);
        cluster.run_for(LATENCY_MS);
        cluster.heal_links();
        cluster.cut_links(witness, get_all_nodes());
        cluster.start_with_disk(restored, old_disk);
        cluster.run_for(3000);
        cluster.heal_links();
        cluster.run_for(3000);
        cluster.assert_all_serving();

        cluster.admitted_counts.clear();
        for (from, to) in [(restored, witness), (witness, restored)] {
            cluster.send_frame(from, to, None);
            cluster.run_for(LATENCY_MS);
            assert!(
                cluster.admitted_counts.contains_key(&(from, to)),
                "{to} drops the frames of {from}"
            );
        }
    }
}

#[test]
fn old_disk_of_a_member_that_the_topology_lacks_supersedes_no_store() {
    let (restored, witness) = (MEMBERS[0], STORES[1]);
    let mut cluster = Cluster::create_serving(0);
    cluster.run_for(500);
    cluster.cut_links(restored, get_all_nodes().filter(|node| *node != witness));
    let old_disk = cluster.copy_disk(restored);
    cluster.write_data(restored);
    cluster.send_frame(restored, witness, None);
    cluster.crash_node(restored);
    cluster.run_for(LATENCY_MS);
    cluster.unlist_member(restored);
    cluster.heal_links();
    cluster.cut_links(witness, get_all_nodes());
    cluster.start_with_disk(restored, old_disk);
    cluster.run_for(3000);
    STORES.into_iter().for_each(|store| cluster.connect_nodes(restored, store));
    cluster.run_for(100);
    cluster.heal_links();
    for node in [restored, STORES[0], STORES[2]] {
        cluster.connect_nodes(node, witness);
    }
    cluster.run_for(3000);
    cluster.assert_all_serving();
}

#[test]
#[should_panic(expected = "the superseded member still serves")]
fn member_that_saw_a_lost_stamp_of_a_successor_stops_although_its_topology_lacks_it() {
    let [_, lagging, current] = MEMBERS;
    for is_disk_old in [false, true] {
        let mut cluster = Cluster::create_serving(0);
        cluster.add_successor();
        cluster.unlist_successor(lagging);
        cluster.run_for(3000);
        cluster.cut_links(SUCCESSOR, get_all_nodes().filter(|node| *node != lagging));
        let old_disk = cluster.copy_disk(SUCCESSOR);
        cluster.write_data(SUCCESSOR);
        cluster.send_frame(SUCCESSOR, lagging, None);
        cluster.crash_node(SUCCESSOR);
        cluster.run_for(LATENCY_MS);

        cluster.heal_links();
        cluster.cut_links(lagging, get_all_nodes().chain([SUCCESSOR]));
        let disk = if is_disk_old { old_disk } else { cluster.copy_disk(SUCCESSOR) };
        cluster.start_with_disk(SUCCESSOR, disk);
        cluster.run_for(3000);
        assert_eq!(cluster.get_status(SUCCESSOR), Status::Serving);

        cluster.heal_links();
        cluster.connect_nodes(current, lagging);
        cluster.run_for(3000);
        let superseded = Status::Stale(StaleReason::Superseded { peer: SUCCESSOR });
        assert_eq!([current, SUCCESSOR].map(|node| cluster.get_status(node)), [Status::Serving; 2]);
        if is_disk_old {
            assert_eq!(
                cluster.get_status(lagging),
                superseded,
                "the superseded member still serves"
            );
        } else {
            assert_eq!(cluster.get_status(lagging), Status::Serving);
        }
    }
}

/// Only the lagging member still lists the canceled learner, and repeats its lineage in a handshake.
#[test]
fn old_disk_of_a_canceled_learner_supersedes_no_member_whose_topology_lacks_it() {
    let [first, second, lagging] = MEMBERS;
    let mut cluster = Cluster::create_serving(0);
    cluster.add_successor();
    cluster.run_for(3000);
    cluster.cut_links(SUCCESSOR, get_all_nodes().filter(|node| ![first, second].contains(node)));
    let old_disk = cluster.copy_disk(SUCCESSOR);
    cluster.write_data(SUCCESSOR);
    [first, second].into_iter().for_each(|member| cluster.send_frame(SUCCESSOR, member, None));
    cluster.crash_node(SUCCESSOR);
    cluster.run_for(LATENCY_MS);
    [first, second].into_iter().for_each(|member| cluster.unlist_successor(member));

    cluster.heal_links();
    for member in [first, second] {
        cluster.cut_links(member, STORES.into_iter().chain([COORDINATOR, lagging, SUCCESSOR]));
    }
    cluster.start_with_disk(SUCCESSOR, old_disk);
    cluster.run_for(3000);
    assert_eq!(cluster.get_status(SUCCESSOR), Status::Serving);
    cluster.crash_node(SUCCESSOR);

    cluster.heal_links();
    [first, second].into_iter().for_each(|member| cluster.connect_nodes(lagging, member));
    cluster.run_for(3000);
    cluster.assert_all_serving();
}

#[test]
fn restored_store_does_not_register_the_member_of_its_zone_that_its_topology_lacks() {
    let (mut cluster, old_disks) = write_in_two_zones();
    cluster.unlist_member(MEMBERS[0]);
    cluster.cut_links(COORDINATOR, INFORMED_ZONE);
    cluster.start_node(COORDINATOR);
    start_two_zones(&mut cluster, old_disks);
    assert_eq!(RESTORED_ZONE.map(|node| cluster.get_status(node)), [Status::Starting; 2]);
}
