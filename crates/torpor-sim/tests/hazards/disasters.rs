//! Two stores are lost at each moment of a split, a merge or a move, and their regions are recovered.
//! The checkers do not model a recovery, so each script checks the outcome by itself.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use torpor_admin::{AdminClient, LostRegion, RecoveryReport};
use torpor_proto::inspection::Inspection;
use torpor_proto::message::NodeMessage;
use torpor_proto::operator::{NodeState, OperatorRequest};
use torpor_proto::region::{RegionAction, RegionDescriptor};
use torpor_proto::request::{Request, Response};
use torpor_proto::txn::{Outcome, ReadSet};
use torpor_proto::{Key, KeyRange, NodeId, RegionId, Timestamp};
use torpor_routing::Network;
use torpor_sim::{ClusterConfig, Fault, FaultId, MessageFilter, TxnDraft, get_key};

use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

/// Longer than a lost store must have been down.
const LOSS_DURATION: Duration = Duration::from_secs(17);
const STEP_COUNT: u32 = 32;
const SEED_COUNT: u64 = 48;

/// One key in each half of both regions.
fn list_keys() -> Vec<Key> {
    let get_keys = |region| [0, SPLIT_KEY_INDEX].map(|index| get_key(region, index));
    [REGION, NEXT_REGION].map(get_keys).concat()
}

/// Both regions are on the same three of six stores, and every key has the value "old".
fn create_script() -> Script {
    create_script_with_config(create_config(6, 2))
}

pub fn create_script_with_config(mut config: ClusterConfig) -> Script {
    config.settings.is_balancing_enabled = false;
    let mut script = Script::new(config);
    let stores = script.get_replica_stores(REGION);
    for store in (script.get_replica_stores(NEXT_REGION) - stores).iter() {
        let to = script.start_move(NEXT_REGION, store);
        script.wait_for_move(NEXT_REGION, to);
        script.advance(SECOND);
    }
    for key in list_keys() {
        script.put(&key, "old").unwrap();
    }
    // This ends its feed, which does not expect a gap.
    script.restart_node(script.consumer);
    script.advance(MAX_LAG);
    script
}

/// Returns the plan and the report, which must refuse nothing.
pub fn recover_regions(script: &mut Script, lost: &[NodeId]) -> (Vec<LostRegion>, RecoveryReport) {
    script.advance(LOSS_DURATION);
    let (lost, client) = (lost.to_vec(), script.get_clients()[0]);
    script.execute(client, async move |session| {
        let (router, timeout) = (session.get_router(), 5 * SECOND);
        let plan = AdminClient::new(router).plan_recovery(&lost, timeout).await.unwrap();
        assert!(plan.iter().all(|region| region.survivor.is_ok()), "{plan:?}");
        let report = AdminClient::new(router).recover_regions(&lost, timeout).await.unwrap();
        assert_eq!(report.refused_regions, []);
        assert_eq!(report.gaps.len(), plan.len().min(1));
        assert_eq!(AdminClient::new(router).recover_regions(&lost, timeout).await.unwrap(), report);
        (plan, report)
    })
}

/// After the released ranges are deleted and the stores have restarted, each key takes a write, and
/// has the value "old" at every voter. Only a region that kept its majority can have a lost one.
pub fn assert_keys_are_served(script: &mut Script) {
    script.advance(12 * SECOND);
    let is_serving = |store: &NodeId| script.get_serving_nodes().contains(*store);
    for store in Vec::from_iter(script.get_stores().iter().filter(is_serving)) {
        script.restart_node(store);
    }
    script.advance(MAX_LAG);
    for key in list_keys() {
        let (mut region, live_nodes) = (script.find_region(&key), script.get_serving_nodes());
        if !region.epoch.may_follow_recovery() {
            region.voters.retain(|voter| live_nodes.contains(voter.store));
        }
        for voter in region.voters {
            assert_eq!(script.get(&key, voter.store), Ok(Some("old".into())), "{key:?}");
        }
        script.put(&key, "recovered").unwrap();
    }
}

pub fn assert_in_gap(report: &RecoveryReport, key: &Key, commit_ts: Timestamp) {
    let span = report.gaps[0].spans.iter().find(|span| span.range.contains(key)).unwrap();
    assert!(span.from_ts < commit_ts && commit_ts < report.gaps[0].to_ts, "{report:?}");
}

/// Loses the stores that `start_change` returns, each time one `step` later. Returns all plans.
fn run_loss_cases(
    step: Duration,
    start_change: impl Fn(&mut Script) -> [NodeId; 2],
) -> Vec<LostRegion> {
    let run_step = |step_index| {
        println!("the stores are lost after {:?}", step * step_index);
        let script = &mut create_script();
        let lost = start_change(script);
        script.advance(step * step_index);
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        let (plan, _) = recover_regions(script, &lost);
        assert_keys_are_served(script);
        plan
    };
    (0..STEP_COUNT).flat_map(run_step).collect()
}

/// Returns the stores of `REGION` other than its leader, or other than its first follower.
fn choose_lost_stores(script: &Script, is_leader_lost: bool) -> [NodeId; 2] {
    [if is_leader_lost { script.leader } else { script.followers[0] }, script.followers[1]]
}

fn get_survivor_descriptor(region: &LostRegion) -> &RegionDescriptor {
    &region.survivor.as_ref().unwrap().descriptor
}

#[test]
fn both_halves_are_recovered_at_each_moment_of_a_split() {
    for is_leader_lost in [false, true] {
        let plans = run_loss_cases(MILLISECOND / 2, |script| {
            script.start_split();
            choose_lost_stores(script, is_leader_lost)
        });
        assert!(plans.iter().any(|region| region.id == CHILD));
    }
}

#[test]
fn both_regions_are_recovered_at_each_moment_of_a_merge() {
    for is_leader_lost in [false, true] {
        let plans = run_loss_cases(MILLISECOND, |script| {
            script.start_merge();
            choose_lost_stores(script, is_leader_lost)
        });
        assert!(plans.iter().any(|it| it.survivor.as_ref().unwrap().prepared_merge.is_some()));
        assert!(plans.iter().any(|region| region.range == Default::default()));
    }
}

#[test]
fn region_is_recovered_at_each_moment_of_a_move() {
    let (probe, step) = (&mut create_script(), MILLISECOND / 2);
    let start_time = probe.get_time();
    probe.start_move(REGION, probe.followers[1]);
    probe.wait_until(MAX_LAG, |it| it.get_descriptor(REGION).is_joint());
    let learning_duration = probe.get_time() - start_time;
    for lost_indexes in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3]] {
        let plans = run_loss_cases(step, |script| {
            let (leader, [follower, from]) = script.get_roles();
            let to = script.start_move(REGION, from);
            script.advance(learning_duration.saturating_sub(step * STEP_COUNT / 4));
            lost_indexes.map(|index| [leader, follower, from, to][index])
        });
        assert!(plans.iter().any(|it| get_survivor_descriptor(it).is_joint()), "{lost_indexes:?}");
    }
}

#[test]
fn uncommitted_split_of_a_deposed_survivor_is_dropped() {
    let script = &mut create_script();
    let (survivor, lost) = script.get_roles();
    script.cut_links(survivor, lost);
    script.start_split();
    let new_leader = script.wait_for_new_leader(MAX_LAG);
    script.advance(SECOND);
    for store in [lost[usize::from(lost[0] == new_leader)], new_leader] {
        script.send_action(REGION, RegionAction::PreferLeader(store));
        script.advance(SECOND);
    }
    let get_epoch = |store| script.inspect_replica(REGION, store).unwrap().0.epoch.0;
    assert!(get_epoch(new_leader) > get_epoch(survivor) + 1);
    lost.into_iter().for_each(|store| _ = script.cut_power(store));

    recover_regions(script, &lost);
    assert_keys_are_served(script);
}

#[test]
fn child_that_only_the_lost_stores_knew_gets_a_new_id() {
    let script = &mut create_script();
    let (survivor, lost) = (script.followers[0], choose_lost_stores(script, true));
    let absence = script.cut_power(survivor);
    script.advance(SECOND);
    // `CHILD` is on this worker and `REGION` is not, so only the parent reports.
    lost.into_iter()
        .for_each(|store| _ = script.inject(Fault::PauseWorker { store, worker_index: 0 }));
    script.start_split();
    script.wait_for_count("splits", SECOND);
    script.advance(200 * MILLISECOND);
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    script.repair(absence);

    let (plan, _) = recover_regions(script, &lost);
    assert_eq!([plan[0].id, plan[1].id], [REGION; 2]);
    assert_keys_are_served(script);
}

#[test]
fn survivor_that_missed_splits_continues_every_part_that_has_no_majority() {
    for moved_region in [None, Some(CHILD)] {
        let script = &mut create_script();
        let (survivor, lost) = (script.followers[0], choose_lost_stores(script, true));
        let absence = script.cut_power(survivor);
        script.advance(SECOND);
        for (key_index, child) in [(SPLIT_KEY_INDEX, RegionId(CHILD.0 + 1)), (2, CHILD)] {
            let key = get_key(REGION, key_index);
            script.send_action(REGION, RegionAction::Split { key, child });
            script.advance(SECOND);
        }
        if let Some(region) = moved_region {
            for store in [survivor, lost[1]] {
                let to = script.start_move(region, store);
                script.wait_for_move(region, to);
                script.advance(SECOND);
            }
        }
        let missed_key = get_key(REGION, SPLIT_KEY_INDEX);
        let missed_ts = script.put(&missed_key, "missed").unwrap();
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.repair(absence);

        let (plan, report) = recover_regions(script, &lost);
        assert_eq!(plan.iter().any(|region| region.id == CHILD), moved_region.is_none());
        assert_in_gap(&report, &missed_key, missed_ts);
        assert_keys_are_served(script);
    }
}

/// The survivor misses a split, after which `moved_region` leaves one of the lost stores. That half needs
/// the survivor's store for its majority, and the other half has no other copy.
fn lose_one_half_of_a_missed_split(moved_region: RegionId) {
    // The survivor returns before or after the directory has found the lost stores down.
    for (return_delay, is_restarted) in [(MAX_LAG, false), (Duration::ZERO, false), (MAX_LAG, true)]
    {
        let script = &mut create_script();
        let (survivor, lost) = (script.followers[0], choose_lost_stores(script, true));
        let absence = script.cut_power(survivor);
        script.advance(SECOND);
        script.start_split();
        script.advance(SECOND);
        move_replica(script, moved_region, lost[1]);
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.advance(return_delay);
        script.repair(absence);
        script.advance(MAX_LAG);
        let key_index = if moved_region == CHILD { SPLIT_KEY_INDEX } else { 0 };
        script.put(&get_key(REGION, key_index), "old").unwrap();
        if is_restarted {
            script.advance(LOSS_DURATION);
            script.restart_node(survivor);
        }

        recover_regions(script, &lost);
        assert_keys_are_served(script);
    }
}

/// Returns the store that has replaced `from`.
fn move_replica(script: &mut Script, region: RegionId, from: NodeId) -> NodeId {
    let to = script.start_move(region, from);
    script.wait_for_move(region, to);
    script.advance(SECOND);
    to
}

#[test]
fn snapshot_of_the_child_does_not_displace_the_last_copy_of_the_parent() {
    lose_one_half_of_a_missed_split(CHILD);
}

#[test]
fn snapshot_of_the_parent_does_not_release_the_last_copy_of_the_child() {
    lose_one_half_of_a_missed_split(REGION);
}

/// A store of the survivor's old descriptor still answers, but no longer has the lost half.
#[test]
fn half_of_a_missed_split_is_kept_if_it_has_moved_to_a_lost_store() {
    for moved_region in [REGION, CHILD] {
        let script = &mut create_script();
        let (leader, [survivor, follower]) = script.get_roles();
        let absence = script.cut_power(survivor);
        script.advance(SECOND);
        script.start_split();
        script.advance(SECOND);
        let lost = [leader, move_replica(script, moved_region, follower)];
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.repair(absence);

        let (plan, _) = recover_regions(script, &lost);
        assert_eq!(Vec::from_iter(plan.iter().map(|region| region.id)), [moved_region]);
        assert_keys_are_served(script);
    }
}

#[test]
fn survivor_that_missed_a_merge_and_a_later_split_continues_the_regions() {
    let split_keys = [get_key(REGION, 2), get_key(NEXT_REGION, 2)].map(Some);
    let boundary = create_script().get_descriptor(NEXT_REGION).range.start;
    for split_key in [None, Some(boundary)].into_iter().chain(split_keys) {
        let script = &mut create_script();
        let (survivor, lost) = (script.followers[0], choose_lost_stores(script, true));
        let held = script.merge_without_telling(survivor);
        let absence = script.cut_power(survivor);
        script.repair(held);
        script.advance(SECOND);
        if let Some(key) = split_key {
            script.send_action(REGION, RegionAction::Split { key, child: CHILD });
        }
        let missed_key = get_key(NEXT_REGION, SPLIT_KEY_INDEX);
        let missed_ts = script.put(&missed_key, "missed").unwrap();
        script.advance(SECOND);
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.repair(absence);

        let (plan, report) = recover_regions(script, &lost);
        assert!(plan[0].survivor.as_ref().unwrap().prepared_merge.is_some(), "{plan:?}");
        assert_in_gap(&report, &missed_key, missed_ts);
        assert_keys_are_served(script);
    }
}

#[test]
fn replica_that_was_moved_away_stays_and_continues_if_it_is_the_last() {
    for return_delay in [MAX_LAG, Duration::ZERO] {
        let script = &mut create_script();
        let (leader, [survivor, follower]) = script.get_roles();
        let absence = script.cut_power(survivor);
        script.advance(SECOND);
        let lost = [leader, follower, move_replica(script, REGION, survivor)];
        let missed_ts = script.put_value("missed");
        script.advance(SECOND);
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.advance(return_delay);
        script.repair(absence);

        let (_, report) = recover_regions(script, &lost);
        assert_in_gap(&report, &script.key, missed_ts);
        assert_keys_are_served(script);
    }
}

#[test]
fn replicas_that_were_moved_away_before_a_merge_continue_their_own_keys() {
    let boundary = create_script().get_descriptor(NEXT_REGION).range.start;
    for (split_key, expected_ids) in [
        (None, &[REGION; 2][..]),
        (Some(get_key(REGION, 2)), &[REGION, CHILD, CHILD]),
        (Some(boundary), &[REGION, CHILD]),
        (Some(get_key(NEXT_REGION, 2)), &[REGION, REGION, CHILD]),
    ] {
        let script = &mut create_script();
        let (leader, [survivor, follower]) = script.get_roles();
        let absence = script.cut_power(survivor);
        script.advance(SECOND);
        let [to, _] = [REGION, NEXT_REGION].map(|region| move_replica(script, region, survivor));
        script.merge_regions();
        if let Some(key) = split_key {
            script.advance(SECOND);
            script.send_action(REGION, RegionAction::Split { key, child: CHILD });
        }
        let missed_key = get_key(NEXT_REGION, SPLIT_KEY_INDEX);
        let missed_ts = script.put(&missed_key, "missed").unwrap();
        script.advance(SECOND);
        let lost = [leader, follower, to];
        lost.into_iter().for_each(|store| _ = script.cut_power(store));
        script.advance(MAX_LAG);
        script.repair(absence);

        let (plan, report) = recover_regions(script, &lost);
        assert_eq!(Vec::from_iter(plan.iter().map(|region| region.id)), expected_ids);
        assert_in_gap(&report, &missed_key, missed_ts);
        assert_keys_are_served(script);
    }
}

/// Splits, merges or moves the region of a random key. No replica moves to `absent_store`.
fn change_random_region(
    script: &mut Script,
    random: &mut SmallRng,
    absent_store: NodeId,
    child: RegionId,
) {
    let key_index = random.random_range(0..=SPLIT_KEY_INDEX);
    let key = get_key(*[REGION, NEXT_REGION].choose(random).unwrap(), key_index);
    let region = script.find_region(&key);
    let from = region.voters.choose(random).unwrap().store;
    match random.random_range(0..3) {
        0 => script.send_action(region.id, RegionAction::Split { key, child }),
        1 if script.find_spare_store(from) != absent_store => {
            _ = move_replica(script, region.id, from)
        }
        2 if !region.range.end.is_empty() => {
            let source = script.find_region(&region.range.end).id;
            // A merge needs every voter.
            for id in [region.id, source] {
                if script.get_replica_stores(id).contains(absent_store) {
                    move_replica(script, id, absent_store);
                }
            }
            for store in
                (script.get_replica_stores(source) - script.get_replica_stores(region.id)).iter()
            {
                move_replica(script, source, store);
            }
            let source = Box::new(script.get_descriptor(source));
            script.send_action(region.id, RegionAction::Merge { source });
        }
        _ => {}
    }
    script.advance(SECOND);
}

/// Returns the store that was down during the changes, and its fault.
fn miss_random_changes(script: &mut Script, random: &mut SmallRng) -> (NodeId, FaultId) {
    let store = script.followers[0];
    let absence = script.cut_power(store);
    script.advance(MAX_LAG);
    for offset in 0..8 {
        change_random_region(script, random, store, RegionId(CHILD.0 + offset));
        script.put(list_keys().choose(random).unwrap(), "old").unwrap();
    }
    (store, absence)
}

#[test]
fn store_that_missed_random_changes_continues_every_key() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (script, random) = (&mut create_script(), &mut SmallRng::seed_from_u64(seed));
        let mut lost = Vec::from(
            choose_lost_stores(script, true)
                .map(|store| *[store, script.find_spare_store(store)].choose(random).unwrap()),
        );
        let (survivor, absence) = miss_random_changes(script, random);
        lost.extend(random.random_bool(0.5).then(|| script.find_spare_store(survivor)));
        lost.iter().for_each(|store| _ = script.cut_power(*store));
        script.advance(*[Duration::ZERO, MAX_LAG].choose(random).unwrap());
        script.repair(absence);

        recover_regions(script, &lost);
        assert_keys_are_served(script);
    }
}

pub fn count_retained_keys(script: &mut Script, store: NodeId) -> usize {
    let client = script.get_clients()[0];
    script.execute(client, async move |session| {
        let (network, mut key_count) = (session.get_router().get_network(), 0);
        for key in list_keys() {
            let request = Request::Inspect(Inspection::ListSurvivors(key));
            let reply = network.call(store, request, network.now() + SECOND).await;
            let Ok(Ok(Response::Survivors(copies))) = reply else { panic!("{reply:?}") };
            key_count += copies.iter().filter(|copy| copy.is_retained).count();
        }
        key_count
    })
}

#[test]
fn retained_copies_are_released_if_no_store_is_lost() {
    let mut retained_key_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let script = &mut create_script();
        let (store, absence) = miss_random_changes(script, &mut SmallRng::seed_from_u64(seed));
        script.repair(absence);
        script.advance(4 * SECOND);
        retained_key_count += count_retained_keys(script, store);
        script.advance(10 * SECOND);
        assert_eq!(count_retained_keys(script, store), 0);
    }
    assert!(retained_key_count > 0);
}

#[test]
fn recovery_is_repeatable_after_a_power_loss_of_the_survivor_before_its_sync() {
    let script = &mut create_script();
    let (survivor, lost) = (script.followers[0], choose_lost_stores(script, true));
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    script.advance(LOSS_DURATION);
    let client = script.get_clients()[0];
    let first_run = script.spawn(client, async move |session| {
        session.get_admin_client().recover_regions(&lost, 5 * SECOND).await
    });
    let stall = script.inject(Fault::HangDisk(survivor));
    script.wait_until(MAX_LAG, |it| {
        it.inspect_replica(REGION, survivor).unwrap().0.epoch.may_follow_recovery()
    });
    script.advance(SECOND);
    let crash = script.cut_power(survivor);
    script.repair(stall);
    script.repair(crash);

    assert_eq!(script.wait_for_task(first_run).unwrap().unwrap().refused_regions, []);
    assert_keys_are_served(script);
}

#[test]
fn lost_store_is_removed_although_no_region_needs_a_recovery() {
    let script = &mut create_script();
    let lost = script.followers[0];
    script.cut_power(lost);
    assert_eq!(recover_regions(script, &[lost]), Default::default());
    assert!(!script.get_replica_stores(REGION).contains(lost));
}

#[test]
fn delayed_step_of_an_abandoned_recovery_removes_no_store() {
    let removals = MessageFilter {
        name: "REMOVE_STORES",
        matches: |message| {
            matches!(message, NodeMessage::Request { .. })
                && format!("{message:?}").contains("RemoveStores")
        },
    };
    let script = &mut create_script();
    let (lost, client) = (choose_lost_stores(script, true), script.get_clients()[0]);
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    script.advance(LOSS_DURATION);
    let hold = script.hold_all_messages(removals);
    let result = script.execute(client, async move |session| {
        session.get_admin_client().recover_regions(&lost, SECOND).await
    });
    assert!(result.is_err());
    script.advance(SECOND);
    script.repair(hold);
    script.advance(SECOND);

    let nodes =
        script.execute(client, async |session| session.get_admin_client().list_nodes(SECOND).await);
    assert!(nodes.unwrap().nodes.iter().all(|node| node.state == NodeState::Active));
}

#[test]
fn regions_are_recovered_although_the_placement_leader_is_cut_from_the_survivor() {
    let script = &mut create_script();
    let stores = script.get_replica_stores(REGION).to_vec();
    let member = script.get_placement_leader().unwrap();
    let cut = script.cut_links(member, stores[0]);
    stores[1..].iter().for_each(|store| _ = script.cut_power(*store));
    assert_eq!(recover_regions(script, &stores[1..]).0.len(), 2);
    assert_eq!(script.get_placement_leader(), Some(member));
    script.repair(cut);
    assert_keys_are_served(script);
}

#[test]
fn store_that_is_down_and_still_being_removed_counts_as_lost() {
    let script = &mut create_script();
    let [_, removed, lost] = script.get_replica_stores(REGION).to_vec().try_into().unwrap();
    script.cut_power(removed);
    script.advance(2 * MAX_LAG);
    let hold = script.hold_all_messages(torpor_sim::filters::SNAPSHOT_OFFERS);
    let error = script.operate(OperatorRequest::Remove(removed)).unwrap_err().to_string();
    assert!(error.contains("the removal has begun"), "{error}");
    script.cut_power(lost);
    script.repair(hold);
    assert_eq!(recover_regions(script, &[lost]).0.len(), 2);
    assert_keys_are_served(script);
}

#[test]
fn recovery_waits_for_a_survivor_that_is_restarting() {
    let script = &mut create_script();
    let [survivor, lost @ ..]: [NodeId; 3] =
        script.get_replica_stores(REGION).to_vec().try_into().unwrap();
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    script.advance(LOSS_DURATION);
    let (outage, client) = (script.cut_power(survivor), script.get_clients()[0]);
    let plan = script.spawn(client, async move |it| {
        it.get_admin_client().plan_recovery(&lost, 5 * SECOND).await
    });
    script.advance(500 * MILLISECOND);
    script.repair(outage);
    let plan = script.wait_for_task(plan).unwrap().unwrap();
    assert!(!plan.is_empty() && plan.iter().all(|region| region.survivor.is_ok()), "{plan:?}");
}

#[test]
fn transaction_that_has_read_a_lost_write_conflicts() {
    let script = &mut create_script();
    let (leader, [follower, survivor]) = script.get_roles();
    let (key, client) = (list_keys()[0].clone(), script.get_clients()[0]);
    let outage = script.cut_power(survivor);
    script.put(&key, "lost").unwrap();
    let lost_ts = script.fetch_timestamp();
    [leader, follower].into_iter().for_each(|store| _ = script.cut_power(store));
    script.repair(outage);
    recover_regions(script, &[leader, follower]);
    script.advance(MAX_LAG);
    // The successors know of the gap from their snapshots.
    script.cut_power(survivor);
    script.advance(MAX_LAG);

    for (read_ts, is_conflict) in [(lost_ts, true), (script.fetch_timestamp(), false)] {
        let read_set = ReadSet { read_ts, spans: vec![KeyRange::from_key(&key)] };
        let draft = TxnDraft { read_set, ..create_draft(&list_keys()[1..2], "derived") };
        let outcome = script.execute(client, async |it| it.commit(draft).await).unwrap();
        assert_eq!(outcome == Outcome::Conflict, is_conflict, "{outcome:?}");
    }
}

#[test]
fn merge_after_a_recovery_keeps_the_end_of_the_gap() {
    let script = &mut create_script();
    let (leader, [follower, _]) = script.get_roles();
    let (keys, client, lost_ts) = (list_keys(), script.get_clients()[0], script.fetch_timestamp());
    [leader, follower].into_iter().for_each(|store| _ = script.cut_power(store));
    recover_regions(script, &[leader, follower]);
    script.advance(MAX_LAG);
    let fresh_ts = script.fetch_timestamp();
    script.advance(2 * SECOND);
    script.put(&keys[3], "later").unwrap();
    script.merge_regions();

    for (read_ts, is_conflict) in [(lost_ts, true), (fresh_ts, false)] {
        let read_set = ReadSet { read_ts, spans: vec![KeyRange::from_key(&keys[2])] };
        let draft = TxnDraft { read_set, ..create_draft(&keys[1..2], "derived") };
        let outcome = script.execute(client, async |it| it.commit(draft).await).unwrap();
        assert_eq!(outcome == Outcome::Conflict, is_conflict, "{outcome:?}");
    }
}

#[test]
fn region_is_refused_if_its_survivor_is_lost_before_a_successor_has_its_data() {
    let script = &mut create_script();
    let (leader, [follower, survivor]) = script.get_roles();
    let (other_stores, client) = (script.get_stores() - survivor, script.get_clients()[0]);
    [leader, follower].into_iter().for_each(|store| _ = script.cut_power(store));
    script.cut_links(survivor, other_stores);
    recover_regions(script, &[leader, follower]);
    script.cut_power(survivor);
    script.advance(LOSS_DURATION);
    let plan = script
        .execute(client, async move |it| {
            it.get_admin_client().plan_recovery(&[survivor], 5 * SECOND).await
        })
        .unwrap();
    let region = plan.iter().find(|region| region.id == REGION);
    assert!(region.is_some_and(|region| region.survivor.is_err()), "{plan:?}");
}

#[test]
fn recovery_fails_with_the_reason_while_a_removal_is_blocked() {
    let script = &mut create_script();
    let (lost, [first, second]) = script.get_roles();
    script.cut_power(lost);
    script.advance(LOSS_DURATION);
    script.cut_links(first, second);
    script.advance(MAX_LAG);
    let client = script.get_clients()[0];
    let recovery = script.spawn(client, async move |it| {
        it.get_admin_client().recover_regions(&[lost], 3 * SECOND).await
    });
    let error = script.wait_for_task(recovery).unwrap().unwrap_err();
    assert!(error.to_string().contains("is not complete"), "{error}");
}
