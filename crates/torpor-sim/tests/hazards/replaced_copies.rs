//! A store whose rows no pull of the later versions can update keeps them while it pulls all versions.

use std::time::Duration;

use torpor_proto::{Key, NodeId, RegionId, Timestamp};
use torpor_sim::{ClusterConfig, FaultId, NodeSet, filters, get_key};

use crate::disasters::{
    assert_in_gap, assert_keys_are_served, count_retained_keys, create_script_with_config,
    recover_regions,
};
use crate::fixture::*;
use crate::region_changes::SPLIT_KEY_INDEX;

/// Longer than released rows wait for their deletion.
const PULL_DURATION: Duration = Duration::from_secs(12);
pub const COLLECTION_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MissedChange {
    Nothing,
    Split,
    /// The source has been idle since before the collected deletion in the target.
    Merge,
}

pub const MISSED_CHANGES: [MissedChange; 3] =
    [MissedChange::Nothing, MissedChange::Split, MissedChange::Merge];

/// A snapshot has one chunk for each version, and the log keeps every put until a checkpoint is requested.
pub fn create_script(seed: u64) -> Script {
    let mut config = ClusterConfig {
        seed,
        worker_counts: vec![2; 6],
        region_count: 2,
        checkpoint_interval: 3600 * SECOND,
        ..create_collection_config()
    };
    config.store_tuning.snapshot_chunk_bytes = 1;
    create_script_with_config(config)
}

/// On each side of the split key: a deleted key, an overwritten one, and one that is put after its deletion.
fn list_changed_rows() -> Vec<(Key, Option<&'static str>)> {
    let rows = [(1, None), (2, Some("missed")), (3, Some("missed"))];
    let create_rows = |base| rows.map(|(offset, value)| (get_key(REGION, base + offset), value));
    [0, SPLIT_KEY_INDEX].map(create_rows).concat()
}

/// Returns the fault of the first follower, and the timestamp of the last write that it has missed.
pub fn miss_collected_deletions(script: &mut Script, change: MissedChange) -> (FaultId, Timestamp) {
    let (store, rows) = (script.followers[0], list_changed_rows());
    rows.iter().for_each(|(key, _)| _ = script.put(key, "stale").unwrap());
    script.advance(SECOND);
    let held = (change == MissedChange::Merge).then(|| script.merge_without_telling(store));
    let absence = script.cut_power(store);
    held.into_iter().for_each(|fault| script.repair(fault));
    script.advance(SECOND);
    if change == MissedChange::Split {
        script.start_split();
        script.advance(SECOND);
    }
    [0, 2, 3, 5].into_iter().for_each(|index| script.delete_key(rows[index].0.clone()));
    script.advance(COLLECTION_DURATION);
    let puts = rows.iter().filter_map(|(key, value)| Some((key, (*value)?)));
    let timestamps = Vec::from_iter(puts.map(|(key, value)| script.put(key, value).unwrap()));
    (absence, *timestamps.last().unwrap())
}

pub fn wait_for_total(script: &mut Script, counter: &'static str, expected_count: u64) {
    script.wait_until(3 * MAX_LAG, |it| it.get_count(counter) >= expected_count);
}

pub fn lose_other_voters(script: &mut Script) -> [NodeId; 2] {
    let lost = [script.leader, script.followers[1]];
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    lost
}

#[track_caller]
pub fn assert_rows_are_current(script: &mut Script, store: NodeId) {
    let unchanged_keys = [REGION, NEXT_REGION].map(|region| get_key(region, 0));
    let unchanged_rows = unchanged_keys.map(|key| (key, Some("old")));
    for (key, expected) in list_changed_rows().into_iter().chain(unchanged_rows) {
        assert_eq!(script.get(&key, store), Ok(expected.map(Into::into)), "{key:?}");
    }
}

#[test]
fn region_is_recovered_from_a_store_that_was_pulling_after_a_collected_deletion() {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (change, (is_log_only, is_restarted)) in
        MISSED_CHANGES.into_iter().flat_map(|change| cases.map(|case| (change, case)))
    {
        println!("{change:?}, is_log_only: {is_log_only}, is_restarted: {is_restarted}");
        let script = &mut create_script(0);
        let [survivor, follower] = script.followers;
        let (absence, missed_ts) = miss_collected_deletions(script, change);
        script.repair(absence);
        wait_for_total(script, "ranges_retained", 1);
        let chunks = script.hold_messages(NodeSet::ALL, survivor, filters::SNAPSHOT_CHUNKS);
        if is_log_only {
            script.cut_power(follower);
            script.advance(MAX_LAG);
            script.put(&get_key(REGION, 1), "logged").unwrap();
        }
        script.advance(PULL_DURATION);
        if is_restarted {
            script.restart_node(survivor);
            script.advance(PULL_DURATION);
        }
        let lost = lose_other_voters(script);
        script.repair(chunks);

        let (_, report) = recover_regions(script, &lost);
        assert_in_gap(&report, &get_key(REGION, SPLIT_KEY_INDEX + 3), missed_ts);
        assert_keys_are_served(script);
    }
}

#[test]
fn replaced_copy_is_recovered_after_each_chunk() {
    for (change, chunk_count) in
        MISSED_CHANGES.into_iter().flat_map(|change| (1..=8).map(move |count| (change, count)))
    {
        println!("{change:?}, chunk_count: {chunk_count}");
        let script = &mut create_script(chunk_count);
        let survivor = script.followers[0];
        let (absence, _) = miss_collected_deletions(script, change);
        let expected_count = script.get_count("snapshot_chunks") + chunk_count;
        script.repair(absence);
        wait_for_total(script, "snapshot_chunks", expected_count);
        let lost = lose_other_voters(script);
        if chunk_count % 2 == 0 {
            script.restart_node(survivor);
        }

        recover_regions(script, &lost);
        assert_keys_are_served(script);
        // A put is never removed for a later one that has not arrived.
        for key in [2, SPLIT_KEY_INDEX + 2].map(|index| get_key(REGION, index)) {
            assert!(script.get(&key, survivor).unwrap().is_some(), "{key:?}");
        }
    }
}

/// The first restart replays the puts of the deleted keys, unless a checkpoint has truncated them.
#[test]
fn copy_is_replaced_despite_a_crash_after_any_step() {
    let chunk_steps = (1..=8).map(|count| ("snapshot_chunks", count));
    let other_steps = ["ranges_retained", "replacing_pulls", "replicas_created"].map(|it| (it, 1));
    let steps = Vec::from_iter(chunk_steps.chain(other_steps));
    for change in MISSED_CHANGES {
        for (seed, (&(step, count), delay_ms)) in
            (0..).zip(steps.iter().flat_map(|step| [0, 3].map(|delay_ms| (step, delay_ms))))
        {
            println!("{change:?}, {count} {step}, delay_ms: {delay_ms}");
            let script = &mut create_script(seed);
            let store = script.followers[0];
            let (absence, _) = miss_collected_deletions(script, change);
            let released_count = script.get_count("ranges_released");
            let expected_count = script.get_count(step) + count;
            script.repair(absence);
            wait_for_total(script, step, expected_count);
            script.advance(delay_ms * MILLISECOND);
            script.restart_node(store);

            script.advance(2 * MAX_LAG);
            assert_rows_are_current(script, store);
            script.restart_node(store);
            script.advance(3 * MAX_LAG);
            assert_rows_are_current(script, store);
            assert_eq!(count_retained_keys(script, store), 0);
            assert_eq!(script.get_count("ranges_released"), released_count);
        }
    }
}

/// Release 0.3.0 gives up a copy only for an offer of a later epoch, and a store can return to that release.
#[test]
fn copy_of_a_discarded_replica_precedes_the_epoch_of_its_region() {
    let script = &mut create_script(0);
    let store = script.followers[0];
    let (absence, _) = miss_collected_deletions(script, MissedChange::Nothing);
    script.repair(absence);
    script.wait_for_count("snapshot_chunks", 3 * MAX_LAG);
    let copies = script.copy_disk(store).take_inventory().retained_copies;
    assert!(copies[0].descriptor.epoch < script.get_descriptor(REGION).epoch);
}

/// The source's replica is removed while the target's holds its keys for the prepared merge.
#[test]
fn copy_of_a_merged_source_stays_beside_its_prepared_target() {
    let script = &mut create_script(0);
    let survivor = script.followers[0];
    let (absence, _) = miss_collected_deletions(script, MissedChange::Merge);
    let offers = script.hold_messages(NodeSet::ALL, survivor, filters::SNAPSHOT_OFFERS);
    script.repair(absence);
    script.advance(PULL_DURATION);
    assert!(script.inspect_replica(NEXT_REGION, survivor).is_none());
    let chunks = script.hold_messages(NodeSet::ALL, survivor, filters::SNAPSHOT_CHUNKS);
    script.repair(offers);
    script.advance(PULL_DURATION);
    assert!(script.get_count("replicas_discarded") > 0);
    let lost = lose_other_voters(script);
    script.repair(chunks);

    recover_regions(script, &lost);
    assert_keys_are_served(script);
}

/// Leaves a store with a commit that a recovery then drops, and returns that store, which is a voter again.
fn drop_commit_of_former_voter(script: &mut Script, key: &Key) -> (NodeId, FaultId) {
    let (leader, [survivor, former]) = script.get_roles();
    let survivor_absence = script.cut_power(survivor);
    script.advance(SECOND);
    script.put(key, "dropped").unwrap();
    let to = script.start_move(REGION, former);
    let find_voter = |script: &Script, region: RegionId| {
        let descriptor = script.inspect_replica(region, to)?.0;
        (!descriptor.is_joint()).then(|| descriptor.voters.iter().any(|it| it.store == to))
    };
    script.wait_until(3 * MAX_LAG, |it| find_voter(it, REGION) == Some(true));
    let former_absence = script.cut_power(former);
    script.wait_for_move(REGION, to);
    script.advance(SECOND);
    [leader, to].into_iter().for_each(|store| _ = script.cut_power(store));
    script.advance(MAX_LAG);
    let chunks = script.hold_messages(NodeSet::ALL, former, filters::SNAPSHOT_CHUNKS);
    [survivor_absence, former_absence].into_iter().for_each(|fault| script.repair(fault));
    let (plan, _) = recover_regions(script, &[leader, to]);
    assert_eq!(plan[0].survivor.as_ref().unwrap().peer.store, survivor);
    script.advance(PULL_DURATION);
    (former, chunks)
}

#[test]
fn copy_from_before_a_recovery_stays_during_its_pull_and_loses_the_dropped_commit() {
    let script = &mut create_script_with_config(create_config(6, 2));
    let key = get_key(REGION, 1);
    let (former, chunks) = drop_commit_of_former_voter(script, &key);
    assert!(count_retained_keys(script, former) > 0, "the old rows are gone");
    script.repair(chunks);

    script.advance(MAX_LAG);
    assert!(script.get_count("replacing_pulls") > 0);
    assert_eq!(script.get(&key, former), Ok(None));
    assert_keys_are_served(script);
    assert_eq!(script.get(&key, former), Ok(None));
}
