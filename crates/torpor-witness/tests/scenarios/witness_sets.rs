//! A member's start across changes of the witness sets.

use torpor_proto::NodeId;
use torpor_witness::Status;

use crate::cluster::{Cluster, MEMBERS, SUCCESSOR};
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
    cluster.assert_provisional(MEMBERS[0]);
    cluster.heal_links();
    cluster.run_for(3000);
    cluster.assert_stale_without_serving(MEMBERS[0]);
    MEMBERS[1..].iter().for_each(|member| assert_eq!(cluster.get_status(*member), Status::Serving));
}

/// Unless one of the two has committed the replacement, the stores have certified a later stamp of the old disk.
#[test]
fn replaced_member_and_removed_witnesses_do_not_confirm_an_old_disk() {
    let [replaced, restored, current] = MEMBERS;
    for informed in [replaced, restored] {
        let (mut cluster, (removed, later)) = (Cluster::new(0), STORES.split_at(3));
        start_members_and_stores(&mut cluster, &STORES);
        change_witnesses(&mut cluster, &STORES, removed);
        cluster.add_successor();
        cluster.run_for(2000);
        cluster.commit_replacement(informed);
        let (retired, others) =
            ([removed, &[replaced]].concat(), [later, &[current, SUCCESSOR]].concat());
        retired.iter().for_each(|it| cluster.cut_links(*it, [&others[..], &[restored]].concat()));
        let old_disk = cluster.copy_disk(restored);
        cluster.publish_sets(later, later, None);
        cluster.run_for(3000);

        cluster.crash_node(restored);
        cluster.heal_links();
        retired.iter().chain([&restored]).for_each(|it| cluster.cut_links(*it, others.clone()));
        cluster.start_with_disk(restored, old_disk);
        cluster.run_for(10_000);
        assert!(!cluster.get_rollback_detector(restored).can_run_core());
        cluster.heal_links();
        cluster.run_for(3000);
        cluster.assert_stale_without_serving(restored);
        for member in [current, SUCCESSOR] {
            assert_eq!(cluster.get_status(member), Status::Serving);
        }
    }
}

#[test]
fn successor_stands_in_for_its_predecessor_from_the_joint_phase_on() {
    let mut cluster = Cluster::new(0);
    start_members_and_stores(&mut cluster, &STORES);
    cluster.add_successor();
    cluster.run_for(2000);
    cluster.commit_replacement(MEMBERS[1]);
    crash_nodes(&mut cluster, &MEMBERS);
    cluster.start_node(MEMBERS[1]);
    cluster.run_for(1000);
    cluster.assert_all_serving();
}

#[test]
fn provisional_member_needs_no_store_once_another_member_answers() {
    let mut cluster = Cluster::new(0);
    start_members_and_stores(&mut cluster, &STORES);
    crash_nodes(&mut cluster, &MEMBERS);
    cluster.start_node(MEMBERS[0]);
    cluster.run_for(1000);
    cluster.assert_provisional(MEMBERS[0]);
    crash_nodes(&mut cluster, &STORES);
    cluster.start_node(MEMBERS[1]);
    cluster.run_for(100);
    assert_eq!(cluster.get_status(MEMBERS[0]), Status::Serving);
}

#[test]
fn provisional_member_reports_its_wait_for_the_witnesses_that_another_member_names() {
    let (mut cluster, (removed, later)) = (Cluster::new(0), STORES.split_at(3));
    start_members_and_stores(&mut cluster, &STORES);
    change_witnesses(&mut cluster, &STORES, removed);
    cluster.crash_node(MEMBERS[0]);
    removed.iter().for_each(|store| cluster.cut_links(*store, [later, &MEMBERS[1..]].concat()));
    cluster.publish_sets(later, later, None);
    cluster.run_for(3000);
    crash_nodes(&mut cluster, &[later, &MEMBERS].concat());
    cluster.start_node(MEMBERS[0]);
    cluster.run_for(1000);
    cluster.assert_provisional(MEMBERS[0]);

    cluster.start_node(MEMBERS[1]);
    cluster.run_for(7000);
    assert!(!cluster.get_rollback_detector(MEMBERS[0]).can_run_core());
    later.iter().for_each(|store| cluster.start_node(*store));
    cluster.run_for(2000);
    assert_eq!(cluster.get_status(MEMBERS[0]), Status::Serving);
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

#[test]
fn only_a_member_that_stays_a_voter_certifies_a_position() {
    for is_joint in [false, true] {
        for witness in [MEMBERS[0], SUCCESSOR] {
            let mut cluster = Cluster::new(0);
            start_members_and_stores(&mut cluster, &STORES);
            cluster.add_successor();
            cluster.run_for(2000);
            if is_joint {
                [MEMBERS[0], MEMBERS[1]].into_iter().for_each(|it| cluster.commit_replacement(it));
            }
            let other = if witness == SUCCESSOR { MEMBERS[0] } else { SUCCESSOR };
            crash_nodes(&mut cluster, &[other, MEMBERS[2]]);
            let is_certified = cluster.certify_position_at(MEMBERS[1], MEMBERS[1]);
            assert_eq!(is_certified, is_joint == (witness == SUCCESSOR));
        }
    }
}

#[test]
fn member_ignores_a_peer_until_that_has_learned_of_the_epoch_of_its_start() {
    let (mut cluster, [_, lagging, restarted]) = (Cluster::new(0), MEMBERS);
    start_members_and_stores(&mut cluster, &STORES);
    cluster.cut_links(lagging, [&STORES[..], &MEMBERS].concat());
    change_witnesses(&mut cluster, &STORES, &STORES[3..]);
    cluster.start_node(restarted);
    cluster.run_for(2000);
    let is_admitted = |cluster: &Cluster, member| {
        let stamp = cluster.get_rollback_detector(member).get_stamp();
        cluster.get_rollback_detector(restarted).admits_member_message(member, stamp)
    };
    assert!(is_admitted(&cluster, MEMBERS[0]) && !is_admitted(&cluster, lagging));
    cluster.heal_links();
    cluster.run_for(1100);
    assert!(is_admitted(&cluster, lagging));
    assert_eq!(cluster.get_rollback_detector(lagging).get_safe_epoch().number, 3);
}
