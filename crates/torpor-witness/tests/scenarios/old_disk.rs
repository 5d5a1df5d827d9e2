//! Nodes that start with an old or empty disk.

use torpor_log::MemoryDisk;
use torpor_proto::NodeId;
use torpor_witness::{StaleReason, Status};

use crate::cluster::{COORDINATOR, Cluster, LEADER_TIMEOUT_MS, MEMBERS, STORES, get_all_nodes};

/// Returns a cluster in which `nodes[1]` and the returned copy of `nodes[2]` missed the same
/// writes, and `nodes[0]`, which has them, is down.
fn miss_same_writes(nodes: [NodeId; 3]) -> (Cluster, MemoryDisk) {
    let [informed, uninformed, restored] = nodes;
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(uninformed);
    let old_disk = cluster.copy_disk(restored);
    cluster.write_data(restored);
    cluster.run_for(2100);
    cluster.crash_node(informed);
    cluster.crash_node(restored);
    // Discards the frames in flight, which would inform `uninformed` when it starts.
    cluster.run_for(100);
    (cluster, old_disk)
}

#[test]
fn only_other_reachable_replica_missed_the_same_writes() {
    for nodes in [STORES, MEMBERS] {
        for is_empty in [false, true] {
            let (mut cluster, old_disk) = miss_same_writes(nodes);
            cluster.start_node(nodes[1]);
            cluster
                .start_with_disk(nodes[2], if is_empty { MemoryDisk::default() } else { old_disk });
            cluster.run_for(3000);
            cluster.assert_stale_without_serving(nodes[2]);
            if nodes == MEMBERS {
                cluster.run_for(4000);
                assert!(cluster.get_rollback_detector(nodes[1]).can_run_core());
                cluster.start_node(nodes[0]);
                cluster.run_for(3000);
            }
            assert_eq!(cluster.get_status(nodes[1]), Status::Serving);
        }
    }
}

#[test]
fn answer_of_the_uninformed_replica_is_not_enough() {
    for nodes in [STORES, MEMBERS] {
        let (mut cluster, old_disk) = miss_same_writes(nodes);
        cluster.cut_links(nodes[2], get_all_nodes().filter(|node| *node != nodes[1]));
        cluster.start_node(nodes[1]);
        cluster.run_for(3000);
        assert!(cluster.get_rollback_detector(nodes[1]).can_run_core());
        // Otherwise it would relay the rejection of a placement member.
        cluster.cut_links(nodes[1], get_all_nodes().filter(|node| *node != nodes[2]));
        cluster.start_with_disk(nodes[2], old_disk);
        cluster.run_for(20_000);
        assert_eq!(cluster.get_status(nodes[2]), Status::Starting);
        assert!(
            !cluster
                .get_rollback_detector(nodes[2])
                .get_unanswered_witnesses()
                .any(|n| n == nodes[1])
        );
        cluster.heal_links();
        cluster.run_for(100);
        cluster.assert_stale_without_serving(nodes[2]);
    }
}

#[test]
fn witnesses_remember_across_log_truncation_and_power_loss() {
    for nodes in [STORES, MEMBERS] {
        let (mut cluster, old_disk) = miss_same_writes(nodes);
        get_all_nodes().for_each(|node| cluster.truncate_log(node));
        get_all_nodes().for_each(|node| cluster.crash_node(node));
        get_all_nodes().filter(|node| *node != nodes[0]).for_each(|node| cluster.start_node(node));
        cluster.start_with_disk(nodes[2], old_disk);
        cluster.run_for(100);
        cluster.assert_stale_without_serving(nodes[2]);
    }
}

#[test]
fn write_two_seconds_before_a_total_power_loss_is_witnessed_at_any_phase() {
    for node in [STORES[0], MEMBERS[0]] {
        for phase_ms in (0..1000).step_by(50) {
            let mut cluster = Cluster::create_serving(phase_ms);
            cluster.run_for(phase_ms);
            cluster.start_node(node);
            cluster.run_for(1500);
            cluster.cut_links(STORES[0], STORES);
            let old_disk = cluster.copy_disk(node);
            cluster.write_data(node);
            cluster.run_for(2020);
            get_all_nodes().for_each(|node| cluster.start_node(node));
            cluster.start_with_disk(node, old_disk);
            cluster.run_for(100);
            cluster.assert_stale_without_serving(node);
        }
    }
}

#[test]
fn copy_of_an_idle_store_is_detected() {
    let mut cluster = Cluster::create_serving(0);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.run_for(1200);
    cluster.start_with_disk(STORES[0], old_disk);
    cluster.run_for(100);
    cluster.assert_stale_without_serving(STORES[0]);
    let Status::Stale(reason) = cluster.get_status(STORES[0]) else { unreachable!() };
    assert!(matches!(reason, StaleReason::PositionBehind { .. }), "{reason}");
}

#[test]
fn copy_from_before_a_restart_is_detected_despite_an_equal_counter() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[0]);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.start_node(STORES[0]);
    cluster.run_for(200);
    let incarnation = cluster.get_rollback_detector(STORES[0]).get_incarnation();
    cluster.start_with_disk(STORES[0], old_disk);
    assert_eq!(
        cluster.get_rollback_detector(STORES[0]).get_incarnation().counter,
        incarnation.counter
    );
    cluster.start_node(STORES[0]);
    cluster.run_for(100);
    let reason = StaleReason::UnknownIncarnation { witness: MEMBERS[0], incarnation };
    assert_eq!(cluster.get_status(STORES[0]), Status::Stale(reason));
}

#[test]
fn restart_loop_does_not_hide_an_old_disk() {
    let (mut cluster, old_disk) = miss_same_writes(STORES);
    cluster.start_with_disk(STORES[2], old_disk);
    (0..200).for_each(|_| cluster.start_node(STORES[2]));
    cluster.run_for(100);
    cluster.assert_stale_without_serving(STORES[2]);
}

#[test]
fn late_witness_of_a_registered_store_drops_its_frames_and_stops_for_good() {
    let [informed, _, restored] = STORES;
    let mut cluster = Cluster::create_serving(0);
    for node in [informed, restored] {
        cluster.cut_links(node, get_all_nodes().filter(|it| ![informed, restored].contains(it)));
    }
    let old_disk = cluster.copy_disk(restored);
    cluster.run_for(3000);
    cluster.heal_links();
    cluster.cut_links(informed, get_all_nodes());
    cluster.start_with_disk(restored, old_disk);
    cluster.run_for(LEADER_TIMEOUT_MS + 200);
    assert_eq!(cluster.get_status(restored), Status::Serving, "it lacks no certified stamp");

    cluster.admitted_counts.clear();
    cluster.heal_links();
    cluster.run_for(200);
    assert_eq!(cluster.get_status(restored), Status::Serving);
    assert!(!cluster.admitted_counts.contains_key(&(restored, informed)));

    cluster.truncate_log(informed);
    cluster.cut_links(informed, get_all_nodes());
    cluster.start_node(informed);
    assert_eq!(
        cluster.get_status(informed),
        Status::Stale(StaleReason::Superseded { peer: restored })
    );
}

#[test]
fn current_disk_serves_after_a_start_from_an_old_one() {
    let (mut cluster, old_disk) = miss_same_writes(STORES);
    cluster.start_node(STORES[1]);
    let current_disk = cluster.start_with_disk(STORES[2], old_disk);
    cluster.run_for(2000);
    cluster.assert_stale_without_serving(STORES[2]);
    cluster.start_with_disk(STORES[2], current_disk);
    cluster.run_for(2000);
    cluster.assert_all_serving();
}

#[test]
fn empty_member_does_not_trust_one_member_that_never_saw_it() {
    let mut cluster = Cluster::new(0);
    cluster.start_node(MEMBERS[1]);
    for _ in 0..2 {
        cluster.start_node(MEMBERS[2]);
        cluster.run_for(10_000);
        assert_eq!(cluster.get_status(MEMBERS[2]), Status::Starting);
    }
}

#[test]
fn empty_member_waits_for_heartbeats_although_a_new_store_has_answered() {
    let mut cluster = Cluster::create_serving(0);
    // The next heartbeats of the stores are now more than `leader_timeout` away.
    cluster.run_for(100);
    cluster.crash_node(MEMBERS[0]);
    cluster.crash_node(MEMBERS[1]);
    cluster.start_with_disk(MEMBERS[2], MemoryDisk::default());
    cluster.start_with_disk(COORDINATOR, MemoryDisk::default());
    cluster.run_for(1000);
    cluster.assert_stale_without_serving(MEMBERS[2]);
}

#[test]
fn answers_of_an_isolated_zone_are_not_enough() {
    let (isolated_zone, restored) = ([MEMBERS[1], STORES[1]], STORES[2]);
    let other_nodes = || get_all_nodes().filter(|node| !isolated_zone.contains(node));
    let mut cluster = Cluster::create_serving(0);
    isolated_zone.into_iter().for_each(|node| cluster.cut_links(node, other_nodes()));
    let old_disk = cluster.copy_disk(restored);
    cluster.run_for(8000);

    cluster.heal_links();
    for node in isolated_zone.into_iter().chain([restored]) {
        cluster.cut_links(node, other_nodes().filter(|other| *other != restored));
    }
    cluster.start_with_disk(restored, old_disk);
    cluster.discard_frames();
    cluster.run_for(20_000);
    assert_eq!(cluster.get_status(restored), Status::Starting);

    // The store still reaches only that zone, which now relays the rejection.
    cluster.heal_links();
    cluster.cut_links(restored, other_nodes());
    cluster.run_for(200);
    cluster.assert_stale_without_serving(restored);
}

#[test]
fn member_does_not_trust_the_store_of_a_zone_that_was_down() {
    let mut cluster = Cluster::create_serving(0);
    let uninformed_zone = [MEMBERS[2], STORES[2]];
    uninformed_zone.into_iter().for_each(|node| cluster.crash_node(node));
    let old_disk = cluster.copy_disk(MEMBERS[0]);
    cluster.write_data(MEMBERS[0]);
    cluster.run_for(2100);
    get_all_nodes().for_each(|node| cluster.crash_node(node));
    cluster.discard_frames();
    uninformed_zone.into_iter().for_each(|node| cluster.start_node(node));
    cluster.start_with_disk(MEMBERS[0], old_disk);
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(MEMBERS[0]), Status::Starting);

    // The second store's answer needs a relay.
    cluster.cut_links(MEMBERS[0], [STORES[0]]);
    cluster.start_node(STORES[0]);
    cluster.run_for(300);
    cluster.assert_stale_without_serving(MEMBERS[0]);
}
