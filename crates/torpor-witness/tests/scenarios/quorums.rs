//! The sets of witnesses that confirm a start: each admits a current disk, and exposes an old one.

use torpor_proto::NodeId;
use torpor_witness::Status;

use crate::cluster::{COORDINATOR, Cluster, MEMBERS, STORES, SUCCESSOR, get_all_nodes};

/// The first node reaches the last one over four relays.
const LINE: [NodeId; 6] = [STORES[0], STORES[1], STORES[2], COORDINATOR, MEMBERS[1], MEMBERS[0]];

/// Returns a cluster in which `node` has written data after `before_write`, and then starts after
/// `before_start`, with or without that data.
fn restart_after_write(
    node: NodeId,
    is_disk_old: bool,
    before_write: impl Fn(&mut Cluster),
    before_start: impl Fn(&mut Cluster),
) -> Cluster {
    let mut cluster = Cluster::create_serving(0);
    before_write(&mut cluster);
    cluster.run_for(2500);
    let old_disk = cluster.copy_disk(node);
    cluster.write_data(node);
    cluster.send_frame(node, COORDINATOR, None);
    cluster.crash_node(node);
    cluster.run_for(90);
    cluster.discard_frames();
    before_start(&mut cluster);
    let disk = if is_disk_old { old_disk } else { cluster.copy_disk(node) };
    cluster.start_with_disk(node, disk);
    cluster.run_for(1500);
    cluster
}

#[track_caller]
fn assert_only_current_disk_serves(
    node: NodeId,
    before_write: impl Fn(&mut Cluster),
    before_start: impl Fn(&mut Cluster),
) {
    restart_after_write(node, false, &before_write, &before_start).assert_all_cores_run();
    restart_after_write(node, true, before_write, before_start).assert_stale_without_serving(node);
}

pub fn crash_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| cluster.crash_node(*node));
}

#[test]
fn registrations_cross_any_number_of_relays() {
    for node in [STORES[0], MEMBERS[0]] {
        // The sets list a store that is down, so only the placement log can register a store.
        let add_store = |cluster: &mut Cluster| {
            let stores = [&STORES[..], &[COORDINATOR, NodeId(21)]].concat();
            cluster.publish_sets(&stores, &stores[..4], None);
        };
        restart_after_write(node, false, add_store, |it| it.connect_in_line(&LINE))
            .assert_all_serving();
    }
}

#[test]
fn all_stores_confirm_a_store_without_a_placement_majority() {
    for down_members in [&MEMBERS[..], &MEMBERS[1..]] {
        // Only the coordinator sees the write, and the starting store does not know of it.
        assert_only_current_disk_serves(
            STORES[0],
            |cluster| crash_nodes(cluster, &MEMBERS),
            |cluster| {
                cluster.start_node(MEMBERS[0]);
                crash_nodes(cluster, down_members);
            },
        );
    }
}

/// Returns a cluster whose sets do not list the coordinator, which has never run.
fn create_three_stores() -> Cluster {
    let mut cluster = Cluster::new(0);
    start_members_and_stores(&mut cluster, &STORES);
    cluster
}

#[test]
fn store_without_a_placement_majority_waits_for_a_store_that_only_others_know_of() {
    for is_listed in [false, true] {
        let mut cluster = create_three_stores();
        cluster.crash_node(STORES[0]);
        if is_listed {
            cluster.publish_sets(&[&STORES[..], &[COORDINATOR]].concat(), &STORES, None);
        }
        cluster.start_node(COORDINATOR);
        cluster.run_for(2000);
        cluster.send_frame(COORDINATOR, STORES[1], None);
        crash_nodes(&mut cluster, &[&MEMBERS[..], &[COORDINATOR]].concat());
        cluster.start_node(STORES[0]);
        cluster.run_for(10_000);
        assert_eq!(cluster.get_status(STORES[0]), Status::Starting);
    }
}

#[test]
fn stores_do_not_confirm_a_disk_from_before_the_removal_of_a_store() {
    let mut cluster = Cluster::create_serving(0);
    crash_nodes(&mut cluster, &[STORES[0], COORDINATOR]);
    cluster.publish_sets(&STORES, &STORES, None);
    cluster.run_for(2000);
    crash_nodes(&mut cluster, &MEMBERS);
    STORES[..2].iter().for_each(|store| cluster.start_node(*store));
    cluster.run_for(10_000);
    assert_eq!(
        STORES.map(|it| cluster.get_status(it)),
        [Status::Starting, Status::Serving, Status::Serving]
    );
}

#[test]
fn stores_that_all_start_on_old_disks_do_not_confirm_each_other() {
    let mut cluster = Cluster::create_serving(0);
    let stores = [&STORES[..], &[COORDINATOR]].concat();
    let old_disks = Vec::from_iter(stores.iter().map(|store| (*store, cluster.copy_disk(*store))));
    cluster.run_for(3000);
    get_all_nodes().for_each(|node| cluster.crash_node(node));
    cluster.discard_frames();
    for (store, disk) in old_disks {
        cluster.start_with_disk(store, disk);
    }
    cluster.run_for(5000);
    cluster.start_node(MEMBERS[0]);
    cluster.run_for(200);
    stores.into_iter().for_each(|store| cluster.assert_stale_without_serving(store));
}

#[test]
fn stores_do_not_confirm_a_store_that_none_of_them_lists() {
    let mut cluster = create_three_stores();
    crash_nodes(&mut cluster, &MEMBERS);
    cluster.start_node(COORDINATOR);
    cluster.run_for(3000);
    assert_eq!(cluster.get_status(COORDINATOR), Status::Starting);
}

#[test]
fn stores_that_restart_together_confirm_each_other_and_register_later() {
    let mut cluster = Cluster::create_serving(0);
    crash_nodes(&mut cluster, &MEMBERS);
    let old_disk = cluster.copy_disk(STORES[0]);
    [STORES[0], STORES[2], COORDINATOR].into_iter().for_each(|store| cluster.start_node(store));
    cluster.run_for(1500);
    cluster.assert_all_serving();

    MEMBERS.into_iter().for_each(|member| cluster.start_node(member));
    cluster.held_links.extend(MEMBERS.map(|member| (STORES[0], member)));
    cluster.run_for(1500);
    crash_nodes(&mut cluster, &STORES);
    cluster.discard_frames();
    cluster.heal_links();
    cluster.start_with_disk(STORES[0], old_disk);
    cluster.run_for(1500);
    cluster.assert_stale_without_serving(STORES[0]);
}

/// The leader acknowledges a write between two rounds of checks, and crashes.
#[test]
fn stores_do_not_confirm_a_copy_whose_last_write_none_of_them_has_seen() {
    let mut cluster = Cluster::create_serving(0);
    cluster.run_for(510);
    let old_disk = cluster.copy_disk(STORES[0]);
    cluster.write_data(STORES[0]);
    assert!(cluster.certify_position(STORES[0]));
    cluster.crash_node(STORES[0]);
    crash_nodes(&mut cluster, &MEMBERS);
    cluster.discard_frames();
    cluster.start_with_disk(STORES[0], old_disk);
    cluster.run_for(3000);
    assert_ne!(cluster.get_status(STORES[0]), Status::Serving, "an old disk serves");
}

#[test]
fn stores_of_two_zones_confirm_a_member() {
    let crash_zone =
        |cluster: &mut Cluster| crash_nodes(cluster, &[MEMBERS[2], STORES[2], COORDINATOR]);
    restart_after_write(MEMBERS[0], false, |_| {}, crash_zone).assert_all_serving();
    assert_only_current_disk_serves(
        MEMBERS[0],
        |_| {},
        |it| crash_nodes(it, &[MEMBERS[1], STORES[1]]),
    );
}

/// Lists a fourth member, and then cuts it off together with `other_nodes`.
fn isolate_successor(cluster: &mut Cluster, other_nodes: &[NodeId]) {
    cluster.add_successor();
    cluster.run_for(2000);
    for node in other_nodes.iter().chain([&SUCCESSOR]) {
        cluster.cut_links(*node, get_all_nodes());
    }
}

#[test]
fn zone_with_two_members_does_not_confirm_a_member() {
    let cluster = restart_after_write(
        MEMBERS[1],
        true,
        |cluster| isolate_successor(cluster, &[MEMBERS[0], STORES[0]]),
        |cluster| {
            crash_nodes(cluster, &[MEMBERS[2], STORES[1], STORES[2], COORDINATOR]);
            cluster.heal_links();
        },
    );
    assert_eq!(cluster.get_status(MEMBERS[1]), Status::Starting);
}

pub fn start_members_and_stores(cluster: &mut Cluster, stores: &[NodeId]) {
    cluster.publish_sets(stores, stores, None);
    cluster.disks.extend(stores.iter().map(|store| (*store, Default::default())));
    MEMBERS.iter().chain(stores).for_each(|node| cluster.start_node(*node));
    cluster.run_for(3000);
}

/// In zones of 16 stores, three certify a position, and a start tolerates two.
#[test]
fn member_of_a_large_cluster_starts_unless_the_failed_stores_can_have_certified_it() {
    let list_stores = |zone_index: u32| (0..16).map(move |it| NodeId(102 + zone_index + 3 * it));
    for (failed_count, can_certify) in [(2, false), (3, true)] {
        let mut cluster = Cluster::new(0);
        let stores = Vec::from_iter((0..3).flat_map(list_stores));
        start_members_and_stores(&mut cluster, &stores);
        let failed_stores = Vec::from_iter(list_stores(0).chain(list_stores(1).take(failed_count)));
        for store in stores.iter().filter(|store| !failed_stores.contains(store)) {
            cluster.cut_links(*store, MEMBERS.into_iter().chain(failed_stores.clone()));
        }
        assert_eq!(cluster.certify_position(MEMBERS[0]), can_certify);

        crash_nodes(&mut cluster, &[&failed_stores[..], &[MEMBERS[1]]].concat());
        cluster.heal_links();
        cluster.start_node(MEMBERS[0]);
        cluster.run_for(2000);
        assert_eq!(cluster.get_status(MEMBERS[0]) == Status::Starting, can_certify);
    }
}
