//! A region needs a store that saw a stamp which an old disk has lost.

use torpor_proto::{NodeId, RegionId, Term};
use torpor_routing::Freshness;
use torpor_sim::{Fault, NodeSet, Storage, filters, get_key};

use crate::fixture::*;

const LOST_LOCK_COUNT: usize = 8;
const MAX_REPAIR_REQUEST_COUNT: usize = 20;

fn restore_disk(script: &mut Script, store: NodeId, disk: Storage) {
    let crash = script.cut_power(store);
    script.restore_recent_copy(store, disk);
    script.repair(crash);
}

/// Repeats the requests of `stores` until each is granted.
#[track_caller]
fn repair_stores(script: &mut Script, mut stores: NodeSet) {
    assert!(script.get_lost_nodes().contains_all(stores), "stores {stores:?} are not superseded");
    for _ in 0..MAX_REPAIR_REQUEST_COUNT {
        stores = stores.iter().filter(|store| !script.try_repair_store(*store)).collect();
    }
    assert!(stores.is_empty(), "stores {stores:?} stay superseded");
    script.advance(MAX_LAG);
}

#[track_caller]
fn assert_each_replica_has_value(script: &mut Script, expected: &'static str) {
    for store in script.get_replica_stores(REGION).iter() {
        let value = script.read_value(store, Freshness::default());
        assert_eq!(value, Some(expected.into()), "at store {store}");
    }
}

/// Makes the leader of `REGION` apply locks that only `restored` has acknowledged, and that disk forget them.
/// `restored` and the third voter then continue without the leader, which stops when it returns.
fn diverge_leader(script: &mut Script, restored: NodeId, before_restore: impl FnOnce(&mut Script)) {
    let (leader, servers) = (script.leader, script.get_stores() | script.get_members());
    let pair = NodeSet::from(leader) | restored;
    let restored_cut = script.cut_links(restored, servers - pair);
    let old_disk = script.copy_disk(restored);
    let (client, applied_index) =
        (script.find_client(leader), script.get_status(REGION, leader).applied_index);
    for key_index in 1..=LOST_LOCK_COUNT {
        let keys = [get_key(REGION, key_index), get_key(NEXT_REGION, key_index)];
        let draft = create_draft(&keys, "lost");
        script.spawn(client, async |it| it.with_timeout(SECOND / 4).commit(draft).await);
    }
    let third_voters = script.get_stores() - pair;
    let hold = script.hold_messages(leader, third_voters, MESSAGES_OF_REGION);
    script.hold_messages(leader, servers - pair, crate::old_disks::WITNESS_MESSAGES);
    script.wait_until(SECOND, |it| {
        it.get_status(REGION, leader).applied_index.0 >= applied_index.0 + LOST_LOCK_COUNT as u64
    });
    script.cut_links(leader, servers - pair);
    script.repair(hold);
    script.advance(300 * MILLISECOND);

    script.cut_links(leader, restored);
    before_restore(script);
    restore_disk(script, restored, old_disk);
    script.repair(restored_cut);
    script.advance(MAX_LAG);
    script.put_value("new");
    script.repair_all();
    script.advance(SECOND);
}

#[test]
fn region_regains_its_majority_if_one_store_of_a_zone_is_refused_and_another_supersedes_its_peer() {
    run_script_with_config(create_config(4, 4), |script| {
        let (leader, followers) = script.get_roles();
        let refused = (script.get_stores() - script.get_replica_stores(REGION)).to_vec()[0];
        let restored = followers.into_iter().find(|it| is_same_zone(*it, refused)).unwrap();
        let regions = (1..=4).map(RegionId);
        let region = regions.clone().find(|it| script.get_replica_stores(*it).contains(refused));
        let (key, refused_disk) = (get_key(region.unwrap(), 0), script.copy_disk(refused));

        // Of the current disks, only that of `leader` has this write.
        let third = followers.into_iter().find(|it| *it != restored).unwrap();
        script.put(&key, "old").unwrap();
        script.advance(SECOND);
        let cut = script.cut_links(third, NodeSet::from(leader) | refused);
        script.advance(MAX_LAG);
        script.put(&key, "acknowledged").unwrap();
        script.cut_links(refused, NodeSet::ALL - refused);
        script.hold_messages(leader, third, filters::APPENDS);
        script.repair(cut);
        diverge_leader(script, restored, |script| script.replace_disk(refused, refused_disk));

        repair_stores(script, leader.into());
        assert_each_replica_has_value(script, "new");
        script.key = key;
        assert_eq!(script.read_value(third, Freshness::default()).unwrap(), "acknowledged");
    });
}

#[test]
fn store_discards_no_replica_while_the_other_voters_are_no_majority() {
    run_script(|script| {
        let (leader, [restored, third]) = script.get_roles();
        diverge_leader(script, restored, |_| {});
        let outage = script.cut_power(third);
        assert!(!(0..5).any(|_| script.try_repair_store(leader)), "the repair is granted");
        script.repair(outage);
        repair_stores(script, leader.into());
        assert_each_replica_has_value(script, "new");
    });
}

/// That leader has won no election, and keeps its term: only `superseded` gets a later stamp than the copy has.
#[test]
fn discarded_replica_returns_under_the_first_leader_of_its_region() {
    run_script_with_config(create_config(3, 1), |script| {
        let (leader, [restored, superseded]) = script.get_roles();
        let members = script.get_members();
        let cut = script.cut_links(restored, members | leader);
        script.hold_messages(superseded, members, crate::old_disks::WITNESS_MESSAGES);
        let old_disk = script.copy_disk(restored);
        script.advance(1500 * MILLISECOND);
        script.inject(Fault::PauseProcess(superseded));
        restore_disk(script, restored, old_disk);
        script.repair(cut);
        script.advance(MAX_LAG);
        script.repair_all();
        script.advance(SECOND);
        assert_eq!(script.get_status(REGION, leader).term, Term(1));
        repair_stores(script, superseded.into());
        assert_each_replica_has_value(script, "old");
    });
}

/// Both peers see a stamp that reaches no member, and are unreachable while the old disk registers.
fn check_repair_of_both_peers(script: &mut Script) {
    let (stores, members) = (script.get_stores(), script.get_members());
    let (leader, [restored, third]) = script.get_roles();
    let peers = NodeSet::from(leader) | third;
    let member_cut = script.cut_links(restored, members);
    let old_disk = script.copy_disk(restored);
    script.start_put("new");
    script.expect_message(filters::APPENDS);
    script.cut_links(stores - restored, members);
    script.advance(2 * SECOND);

    script.cut_links(restored, stores - restored);
    restore_disk(script, restored, old_disk);
    script.repair(member_cut);
    script.advance(MAX_LAG);
    script.repair_all();
    script.advance(MAX_LAG);
    repair_stores(script, peers);
    assert_each_replica_has_value(script, "new");
}

#[test]
fn region_keeps_a_majority_if_both_peers_saw_a_lost_stamp() {
    run_script_with_config(create_config(3, 1), check_repair_of_both_peers);
}

#[test]
#[should_panic(expected = "stay superseded")]
fn moving_region_keeps_a_majority_if_both_peers_saw_a_lost_stamp() {
    let script = &mut Script::new(create_config(6, 1));
    let (_, [_, third]) = script.get_roles();
    let learner = script.find_spare_store(third);
    let other_stores = script.get_stores() - learner;
    script.cut_links(learner, other_stores);
    script.start_move(REGION, third);
    script.advance(500 * MILLISECOND);
    check_repair_of_both_peers(script);
}
