//! A leader's certification arrives after its follower has started from a disk without the write.

use std::cell::Cell;
use std::rc::Rc;

use torpor_proto::{NodeId, Timestamp};
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, NodeSet, filters};

use crate::fixture::*;
use crate::old_disks::WITNESS_MESSAGES;

/// Returns whether the put was acknowledged, and whether a later fresh get returns it.
fn certify_after_restart(seed: u64, is_disk_old: bool) -> (bool, bool) {
    // The checkers are omitted, since they let no old disk serve.
    let script = &mut Script::new(ClusterConfig { seed, ..ClusterConfig::default() });
    let (leader, [follower, lagging]) = script.get_roles();
    let (members, key) = (script.get_members(), script.key.clone());
    script.put_value("old");
    script.advance(200 * MILLISECOND);

    // The partition separates `leader` and `follower` from all other nodes once the put has its timestamp.
    let old_disk = script.copy_disk(follower);
    script.cut_links(leader, lagging);
    let follower_cut = script.cut_links(follower, members | lagging);
    let is_acknowledged = Rc::new(Cell::new(false));
    let (put_result, client) = (is_acknowledged.clone(), script.find_client(leader));
    script.cut_links(client, NodeSet::from(follower) | lagging);
    script.spawn(client, async move |it| put_result.set(it.put(key, "new").await.is_ok()));
    script.expect_message(filters::APPENDS);
    let leader_cut = script.cut_links(leader, members);
    script.advance(30 * MILLISECOND);

    script.cut_links(leader, follower);
    let [leader_pause, client_pause] =
        [leader, client].map(|node| script.inject(Fault::PauseProcess(node)));
    let disk = if is_disk_old { old_disk } else { script.copy_disk(follower) };
    script.replace_disk(follower, disk);
    script.repair(follower_cut);
    script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(follower));
    script.advance(100 * MILLISECOND);
    [leader_cut, leader_pause].into_iter().for_each(|fault| script.repair(fault));
    script.advance(30 * MILLISECOND);
    script.repair(client_pause);
    script.advance(30 * MILLISECOND);
    let is_acknowledged = is_acknowledged.get();
    script.cut_power(leader);
    script.advance(5 * SECOND);
    let value = script.read_value(lagging, Freshness::default()).expect("two replicas serve");
    (is_acknowledged, value == "new")
}

#[test]
fn late_certification_acknowledges_no_write_that_an_old_disk_has_lost() {
    for seed in 0..16 {
        assert_eq!(certify_after_restart(seed, true), (false, false), "seed {seed}");
    }
}

#[test]
fn late_certification_acknowledges_a_write_that_the_restarted_follower_has() {
    for seed in 0..16 {
        assert_eq!(certify_after_restart(seed, false), (true, true), "seed {seed}");
    }
}

/// If `follower` served before its registration was synced, it would supersede `leader`, and then stop at
/// the rejection of `leader`.
#[test]
fn power_loss_after_the_registration_of_an_old_disk_leaves_a_majority() {
    (0..8).for_each(cut_power_after_registration);
}

fn cut_power_after_registration(seed: u64) {
    let script = &mut Script::new(ClusterConfig { seed, ..ClusterConfig::default() });
    let (leader, [follower, third]) = script.get_roles();
    let others = script.get_members() | third;
    let follower_cut = script.cut_links(follower, others);
    script.cut_links(leader, others);
    let old_disk = script.copy_disk(follower);
    script.advance(2 * SECOND);

    let peer_cut = script.cut_links(leader, follower);
    script.replace_disk(follower, old_disk);
    script.advance(10 * MILLISECOND);
    let hang = script.inject(Fault::HangDisk(follower));
    script.repair(follower_cut);
    script.advance(2 * SECOND);
    let power_loss = script.cut_power(follower);
    [hang, peer_cut, power_loss].into_iter().for_each(|fault| script.repair(fault));
    script.advance(SECOND);
    script.repair_all();
    script.advance(5 * SECOND);
    let serving_stores = script.get_serving_nodes() & script.get_stores();
    assert_eq!(serving_stores.count_nodes(), 2, "seed {seed}: stores {serving_stores:?} serve");
    script.put_value("new");
}

/// The first entry of a term discards the previous leader's tail. If an old disk forgets that entry,
/// the tail commits after all. `observe` runs at a follower before the restore, and gets a timestamp
/// above that of the tail's write.
fn forget_first_entry<T>(
    seed: u64,
    is_listed: bool,
    observe: impl FnOnce(&mut Script, NodeId, Timestamp) -> T,
) -> T {
    let script = &mut Script::new(ClusterConfig { seed, ..ClusterConfig::default() });
    // The order decides which follower wins.
    script.followers.rotate_left(seed as usize % 2);
    let (leader, [restored, partner]) = script.get_roles();
    let (members, key) = (script.get_members(), script.key.clone());
    if !is_listed {
        script.put_value("old");
        script.advance(200 * MILLISECOND);
    }
    // `partner` gets timestamps, and no certification.
    let restored_cut = script.cut_links(restored, members | leader);
    script.cut_links(partner, leader);
    script.hold_messages(partner, members, WITNESS_MESSAGES);
    let old_disk = script.copy_disk(restored);
    let writer = script.find_client(leader);
    script.spawn(writer, async move |it| it.put(key, "new").await);
    script.advance(50 * MILLISECOND);
    // A retry would take a new timestamp.
    let writer_loss = script.cut_power(writer);
    script.repair(writer_loss);
    let later_ts = script.fetch_timestamp();
    script.expect_message(filters::GRANTED_VOTES);
    script.advance(300 * MILLISECOND);
    let observation = observe(script, partner, later_ts);

    script.cut_power(partner);
    script.replace_disk(restored, old_disk);
    script.repair(restored_cut);
    script.advance(5 * SECOND);
    let last_value = script.read_value(leader, Freshness::default());
    assert_eq!(last_value.expect("two replicas serve"), "new", "seed {seed}");
    observation
}

#[test]
fn write_that_a_fresh_get_has_missed_does_not_commit_before_that_get() {
    for (seed, is_listed) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let values = forget_first_entry(seed, is_listed, |script, partner, _| {
            let first_value = script.read_value(partner, Freshness::default());
            script.advance(SECOND);
            [first_value, script.read_value(partner, Freshness::default())]
        });
        assert_eq!(values, [None, None], "seed {seed}: a get has missed the earlier write");
    }
}

#[test]
fn write_of_a_former_leader_does_not_commit_below_a_resolved_timestamp() {
    for (seed, is_listed) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let is_resolved = forget_first_entry(seed, is_listed, |script, partner, later_ts| {
            script.get_resolved_ts(partner) >= later_ts
        });
        assert!(!is_resolved, "seed {seed}: resolved_ts has covered the write");
    }
}
