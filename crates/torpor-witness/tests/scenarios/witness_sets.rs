//! A member's start across changes of the witness sets.

use torpor_proto::NodeId;
use torpor_witness::Status;

use crate::cluster::{Cluster, MEMBERS};
use crate::quorums::{crash_nodes, start_members_and_stores};

/// Each half has one store in each zone.
const STORES: [NodeId; 6] =
    [NodeId(100), NodeId(101), NodeId(102), NodeId(103), NodeId(104), NodeId(105)];

/// Changes the witnesses from `current` to `incoming` as the placement leader does.
fn change_witnesses(cluster: &mut Cluster, current: &[NodeId], incoming: &[NodeId]) {
    cluster.publish_sets(&STORES, current, Some(incoming));
    cluster.run_for(100);
    assert!(cluster.certify_position(MEMBERS[0]));
    cluster.publish_sets(&STORES, incoming, None);
    cluster.run_for(1500);
}

#[test]
fn member_that_was_down_during_a_change_needs_none_of_the_former_witnesses() {
    let mut cluster = Cluster::new(0);
    start_members_and_stores(&mut cluster, &STORES);
    cluster.crash_node(MEMBERS[2]);
    change_witnesses(&mut cluster, &STORES, &STORES[3..]);
    crash_nodes(&mut cluster, &[&STORES[..3], &[MEMBERS[0]]].concat());
    cluster.start_node(MEMBERS[2]);
    cluster.run_for(1000);
    cluster.assert_all_serving();
}

#[test]
fn witnesses_on_an_old_disk_name_their_successors() {
    let (mut cluster, (former, later)) = (Cluster::new(0), STORES.split_at(3));
    start_members_and_stores(&mut cluster, &STORES);
    change_witnesses(&mut cluster, &STORES, former);
    cluster.cut_links(MEMBERS[1], [former, &[MEMBERS[2]]].concat());
    let old_disk = cluster.copy_disk(MEMBERS[1]);
    change_witnesses(&mut cluster, former, later);
    cluster.write_data(MEMBERS[1]);
    assert!(cluster.certify_position(MEMBERS[1]));

    crash_nodes(&mut cluster, &[later, &MEMBERS].concat());
    cluster.heal_links();
    cluster.start_with_disk(MEMBERS[1], old_disk);
    cluster.run_for(10_000);
    assert_eq!(cluster.get_status(MEMBERS[1]), Status::Starting);
    later.iter().for_each(|store| cluster.start_node(*store));
    cluster.run_for(200);
    cluster.assert_stale_without_serving(MEMBERS[1]);
}

#[test]
fn removed_witnesses_alone_do_not_confirm_an_old_disk() {
    let (mut cluster, (removed, later)) = (Cluster::new(0), STORES.split_at(3));
    start_members_and_stores(&mut cluster, &STORES);
    change_witnesses(&mut cluster, &STORES, removed);
    let others = [later, &MEMBERS[1..]].concat();
    removed.iter().for_each(|store| cluster.cut_links(*store, [later, &MEMBERS].concat()));
    let old_disk = cluster.copy_disk(MEMBERS[0]);
    cluster.publish_sets(later, later, None);
    cluster.run_for(3000);

    cluster.crash_node(MEMBERS[0]);
    cluster.heal_links();
    [removed, &MEMBERS[..1]]
        .concat()
        .into_iter()
        .for_each(|it| cluster.cut_links(it, others.clone()));
    cluster.start_with_disk(MEMBERS[0], old_disk);
    cluster.run_for(10_000);
    cluster.heal_links();
    cluster.run_for(3000);
    cluster.assert_stale_without_serving(MEMBERS[0]);
    MEMBERS[1..].iter().for_each(|member| assert_eq!(cluster.get_status(*member), Status::Serving));
}

#[test]
fn successor_does_not_stand_in_for_a_member_that_is_still_listed() {
    let mut cluster = Cluster::new(0);
    start_members_and_stores(&mut cluster, &STORES);
    cluster.add_successor();
    cluster.run_for(2000);
    crash_nodes(&mut cluster, &MEMBERS);
    for (member, expected) in [(MEMBERS[1], Status::Starting), (MEMBERS[0], Status::Serving)] {
        cluster.start_node(member);
        cluster.run_for(5000);
        assert_eq!(cluster.get_status(MEMBERS[1]), expected);
    }
}
