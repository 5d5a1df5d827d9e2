//! Nodes with their current disk must serve soon, and are never found stale.

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use torpor_proto::message::NodeMessage;
use torpor_witness::Status;

use crate::cluster::{
    COORDINATOR, Cluster, LATENCY_MS, LEADER_TIMEOUT_MS, MEMBERS, STORES, get_all_nodes,
};

const ROUND_TRIP_MS: u64 = 2 * LATENCY_MS;

#[test]
fn restart_of_every_process_serves_after_a_probe_and_a_registration() {
    let mut cluster = Cluster::create_serving(0);
    get_all_nodes().for_each(|node| cluster.start_node(node));
    cluster.run_for(LATENCY_MS + 2 * ROUND_TRIP_MS);
    assert_eq!(MEMBERS.map(|member| cluster.get_status(member)), [Status::Serving; 3]);
    // The placement log registers the stores at their next request.
    cluster.run_for(2 * ROUND_TRIP_MS);
    cluster.assert_all_serving();
    assert!(
        get_all_nodes()
            .all(|node| cluster.get_rollback_detector(node).get_incarnation().counter == 2)
    );
}

#[test]
fn dead_zone_delays_a_restart_by_leader_timeout() {
    let [_, first_member, second_member] = MEMBERS;
    for nodes in [[first_member, second_member], [STORES[1], STORES[2]], [first_member, STORES[2]]]
    {
        let mut cluster = Cluster::create_serving(0);
        cluster.crash_node(MEMBERS[0]);
        cluster.crash_node(STORES[0]);
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(LEADER_TIMEOUT_MS);
        assert_eq!(nodes.map(|node| cluster.get_status(node)), [Status::Starting; 2]);
        cluster.run_for(4 * ROUND_TRIP_MS);
        cluster.assert_all_serving();
    }
}

#[test]
fn zone_restarts_node_by_node_while_another_is_down() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(MEMBERS[0]);
    cluster.crash_node(STORES[0]);
    for node in [STORES[1], MEMBERS[1], STORES[1], MEMBERS[1]] {
        cluster.start_node(node);
        cluster.run_for(LEADER_TIMEOUT_MS + 4 * ROUND_TRIP_MS);
        cluster.assert_all_serving();
    }
}

#[test]
fn zones_that_restart_while_another_is_down_wait_for_it_or_for_an_attestation() {
    for is_attested in [false, true] {
        let mut cluster = Cluster::create_serving(0);
        get_all_nodes().for_each(|node| cluster.start_node(node));
        cluster.crash_node(MEMBERS[0]);
        cluster.crash_node(STORES[0]);
        cluster.run_for(20_000);
        for &member in &MEMBERS[1..] {
            assert_eq!(cluster.get_status(member), Status::Starting);
            if is_attested {
                cluster.attest_disk(member);
            }
        }
        if !is_attested {
            cluster.start_node(STORES[0]);
        }
        cluster.run_for(LEADER_TIMEOUT_MS + 4 * ROUND_TRIP_MS);
        cluster.assert_all_serving();
    }
}

#[test]
fn pause_of_the_starting_node_is_not_silence_of_its_neighbor() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(STORES[0]);
    cluster.start_node(STORES[1]);
    cluster.run_for(100);
    cluster.now = cluster.now + std::time::Duration::from_secs(10);
    cluster.run_for(100);
    assert_eq!(cluster.get_status(STORES[1]), Status::Starting);
}

/// Its disk could be a copy from before the first store joined.
#[test]
fn member_that_knows_of_no_witness_sets_needs_both_other_members() {
    let mut cluster = Cluster::new(0);
    MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
    cluster.run_for(1500);
    cluster.crash_node(MEMBERS[0]);
    cluster.start_node(MEMBERS[1]);
    cluster.run_for(10_000);
    assert_eq!(cluster.get_status(MEMBERS[1]), Status::Starting);
    cluster.start_node(MEMBERS[0]);
    cluster.run_for(100);
    cluster.assert_all_serving();
}

#[test]
fn first_frame_between_two_nodes_is_admitted() {
    let mut cluster = Cluster::create_serving(0);
    cluster.send_frame(COORDINATOR, STORES[0], None);
    cluster.run_for(LATENCY_MS);
    assert_eq!(cluster.admitted_counts[&(COORDINATOR, STORES[0])], 1);
}

/// Returns a cluster in which `STORES[0]` has missed `restart_count` restarts of the coordinator.
fn restart_coordinator(restart_count: usize) -> Cluster {
    let mut cluster = Cluster::create_serving(0);
    cluster.send_frame(COORDINATOR, STORES[0], None);
    for _ in 0..restart_count {
        cluster.start_node(COORDINATOR);
        cluster.run_for(100);
    }
    cluster.admitted_counts.clear();
    cluster
}

#[test]
fn handshake_admits_the_first_frame_after_restarts() {
    let mut cluster = restart_coordinator(5);
    let handshake = cluster.get_rollback_detector(COORDINATOR).create_handshake(STORES[0]);
    cluster.send_frame(COORDINATOR, STORES[0], Some(NodeMessage::Witness(handshake)));
    cluster.send_frame(COORDINATOR, STORES[0], None);
    cluster.run_for(LATENCY_MS);
    assert_eq!(cluster.admitted_counts[&(COORDINATOR, STORES[0])], 1);
}

#[test]
fn node_without_handshake_is_verified_in_one_round_trip() {
    for restart_count in [1, 40] {
        let mut cluster = restart_coordinator(restart_count);
        for _ in 0..2 {
            cluster.send_frame(COORDINATOR, STORES[0], None);
            cluster.run_for(LATENCY_MS + ROUND_TRIP_MS);
        }
        assert_eq!(cluster.admitted_counts[&(COORDINATOR, STORES[0])], 1);
    }
}

#[test]
fn random_faults_never_make_a_current_disk_stale_and_never_hide_an_old_one() {
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::create_serving(seed);
        let restored = get_all_nodes().choose(&mut random).unwrap();
        let old_disk = cluster.copy_disk(restored);
        cluster.run_for(3100);
        cluster.loss_probability = 0.2;
        cluster.max_extra_delay_ms = 1500;
        for _ in 0..60 {
            let node = get_all_nodes().choose(&mut random).unwrap();
            match random.random_range(0..6) {
                0 => cluster.cut_links(node, get_all_nodes().choose_multiple(&mut random, 3)),
                1 => cluster.heal_links(),
                2 => cluster.truncate_log(node),
                3 => cluster.write_data(node),
                _ => cluster.start_node(node),
            }
            cluster.run_for(random.random_range(0..700));
        }
        cluster.heal_links();
        cluster.loss_probability = 0.0;
        cluster.max_extra_delay_ms = 0;
        cluster.run_for(3000);
        cluster.assert_all_serving();
        cluster.admitted_counts.clear();
        cluster.run_for(100);
        assert_eq!(cluster.admitted_counts.len(), 6, "seed {seed}: a neighbor is unverified");

        cluster.start_with_disk(restored, old_disk);
        cluster.run_for(100);
        cluster.assert_stale_without_serving(restored);
    }
}

#[test]
fn store_that_reaches_one_member_or_one_neighbor_serves_through_it() {
    for relay in [MEMBERS[0], STORES[1]] {
        let mut cluster = Cluster::create_serving(0);
        cluster.cut_links(STORES[0], get_all_nodes().filter(|node| *node != relay));
        cluster.start_node(STORES[0]);
        cluster.run_for(LEADER_TIMEOUT_MS + ROUND_TRIP_MS);
        cluster.assert_all_serving();
    }
}

#[test]
fn member_that_reaches_one_store_serves_through_it() {
    let mut cluster = Cluster::create_serving(0);
    cluster.crash_node(MEMBERS[2]);
    cluster.cut_links(MEMBERS[0], [STORES[1], STORES[2], COORDINATOR]);
    cluster.start_node(MEMBERS[0]);
    cluster.run_for(LEADER_TIMEOUT_MS + 100);
    cluster.assert_all_serving();
}
