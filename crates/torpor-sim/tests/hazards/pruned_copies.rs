//! A full store keeps its old rows for a recovery, and frees only those that their region has deleted or shrunk.

use torpor_proto::{Key, NodeId};
use torpor_sim::{Fault, FaultId, NodeSet, filters, get_key};

use crate::disasters::{assert_in_gap, assert_keys_are_served, recover_regions};
use crate::fixture::*;
use crate::region_changes::SPLIT_KEY_INDEX;
use crate::replaced_copies::{
    COLLECTION_DURATION, MISSED_CHANGES, MissedChange, assert_rows_are_current, create_script,
    lose_other_voters, miss_collected_deletions, wait_for_total,
};

/// One key on each side of the split key. Those from `SPLIT_KEY_INDEX` on extend a key of the script.
fn list_keys(index: usize) -> [Key; 2] {
    let suffix = vec![b'+'; index / SPLIT_KEY_INDEX];
    let keys = [0, SPLIT_KEY_INDEX].map(|base| get_key(REGION, base + index % SPLIT_KEY_INDEX));
    keys.map(|key| [&key[..], &suffix].concat().into())
}

/// Ends `absence` on a full disk, and returns the fault of that disk.
fn return_with_full_disk(script: &mut Script, absence: FaultId) -> FaultId {
    let store = script.followers[0];
    let full_disk = script.inject(Fault::FillDisk(store));
    script.repair(absence);
    full_disk
}

#[track_caller]
fn assert_stored_values(
    script: &Script,
    store: NodeId,
    index: usize,
    expected: Option<&'static str>,
) {
    for key in list_keys(index) {
        assert_eq!(script.read_engine(store, &key), expected.map(Into::into), "{key:?}");
    }
}

#[test]
fn region_is_recovered_from_a_full_store_that_has_missed_a_collected_deletion() {
    let chunk_counts = [1, 2, 3, 5, 8].map(Some).into_iter().chain([None]);
    for (change, chunk_count) in
        chunk_counts.flat_map(|it| MISSED_CHANGES.map(|change| (change, it)))
    {
        println!("{change:?}, chunk_count: {chunk_count:?}");
        let script = &mut create_script(chunk_count.unwrap_or(0));
        let survivor = script.followers[0];
        let (absence, missed_ts) = miss_collected_deletions(script, change);
        let initial_count = script.get_count("snapshot_chunks");
        let full_disk = return_with_full_disk(script, absence);
        match chunk_count {
            Some(count) => wait_for_total(script, "snapshot_chunks", initial_count + count),
            None => script.advance(COLLECTION_DURATION),
        }
        let lost = lose_other_voters(script);
        if chunk_count.is_some_and(|count| count % 2 == 1) {
            script.restart_node(survivor);
        }

        let (_, report) = recover_regions(script, &lost);
        script.repair(full_disk);
        assert_in_gap(&report, &get_key(REGION, SPLIT_KEY_INDEX + 3), missed_ts);
        assert_keys_are_served(script);
        for key in list_keys(2) {
            assert!(script.get(&key, survivor).unwrap().is_some(), "{key:?}");
        }
    }
}

#[test]
fn region_is_recovered_from_a_full_store_that_its_majority_has_needed() {
    for change in MISSED_CHANGES {
        let script = &mut create_script(0);
        let [survivor, follower] = script.followers;
        let (absence, _) = miss_collected_deletions(script, change);
        script.cut_power(follower);
        script.refuse_imports(survivor, true);
        let full_disk = return_with_full_disk(script, absence);
        script.wait_for_count("ranges_retained", 3 * MAX_LAG);
        let chunks = script.hold_messages(NodeSet::ALL, survivor, filters::SNAPSHOT_CHUNKS);
        script.advance(COLLECTION_DURATION);
        let lost = lose_other_voters(script);
        script.repair(chunks);
        script.refuse_imports(survivor, false);

        recover_regions(script, &lost);
        script.repair(full_disk);
        assert_keys_are_served(script);
    }
}

#[test]
fn full_store_frees_the_missed_and_the_later_deletions_and_adds_no_row() {
    for change in MISSED_CHANGES {
        println!("{change:?}");
        let script = &mut create_script(0);
        let store = script.followers[0];
        for key in [list_keys(4), list_keys(5)].concat() {
            script.put(&key, "a large value").unwrap();
        }
        let (absence, _) = miss_collected_deletions(script, change);
        for key in [list_keys(5), list_keys(6)].concat() {
            script.put(&key, "small").unwrap();
        }
        let full_disk = return_with_full_disk(script, absence);
        script.advance(4 * MAX_LAG);
        let values =
            [Some("old"), None, Some("stale"), None, Some("a large value"), Some("small"), None];
        for (index, expected) in values.into_iter().enumerate() {
            assert_stored_values(script, store, index, expected);
        }
        assert!(script.is_hibernated(REGION));

        let [first_key, second_key] = list_keys(4);
        script.delete_key(first_key);
        script.advance(2 * SECOND);
        let chunk_count = script.get_count("snapshot_chunks");
        script.delete_key(second_key);
        script.advance(2 * MAX_LAG);
        assert_stored_values(script, store, 4, None);
        assert!(script.is_hibernated(REGION));
        // A region that was pruned within the retention sends only the deletion and its retry record.
        assert!(
            change == MissedChange::Split || script.get_count("snapshot_chunks") <= chunk_count + 3
        );

        script.repair(full_disk);
        script.advance(2 * MAX_LAG);
        assert_rows_are_current(script, store);
        assert_stored_values(script, store, 6, Some("small"));
    }
}

#[test]
fn deletion_that_a_full_disk_refuses_is_removed_once_it_is_collected() {
    let script = &mut create_script(0);
    let store = script.followers[0];
    let (absence, _) = miss_collected_deletions(script, MissedChange::Split);
    return_with_full_disk(script, absence);
    script.advance(4 * MAX_LAG);
    script.refuse_imports(store, true);
    list_keys(2).into_iter().for_each(|key| script.delete_key(key));
    script.advance(MAX_LAG);
    assert_stored_values(script, store, 2, Some("stale"));

    script.advance(COLLECTION_DURATION);
    assert_stored_values(script, store, 2, None);
    assert_stored_values(script, store, 0, Some("old"));
}

/// The replacement cannot pass its first chunk, which precedes the deleted rows.
#[test]
fn voter_that_its_majority_needs_makes_space_for_a_refused_chunk() {
    let script = &mut create_script(0);
    let [store, follower] = script.followers;
    let (absence, _) = miss_collected_deletions(script, MissedChange::Nothing);
    script.cut_power(follower);
    return_with_full_disk(script, absence);
    script.wait_for_count("ranges_retained", 3 * MAX_LAG);
    script.refuse_imports(store, true);
    script.advance(MAX_LAG);
    assert_stored_values(script, store, 1, Some("stale"));

    script.advance(COLLECTION_DURATION);
    assert_stored_values(script, store, 1, None);
    script.refuse_imports(store, false);
    script.advance(2 * MAX_LAG);
    assert_rows_are_current(script, store);
}

#[test]
fn replacement_only_prunes_once_the_disk_is_full() {
    let script = &mut create_script(0);
    let store = script.followers[0];
    let (absence, _) = miss_collected_deletions(script, MissedChange::Nothing);
    let expected_count = script.get_count("snapshot_chunks") + 2;
    script.repair(absence);
    wait_for_total(script, "snapshot_chunks", expected_count);
    let chunks = script.hold_messages(NodeSet::ALL, store, filters::SNAPSHOT_CHUNKS);
    let full_disk = script.inject(Fault::FillDisk(store));
    script.advance(SECOND);
    script.repair(chunks);
    script.advance(COLLECTION_DURATION);
    assert!(script.inspect_replica(REGION, store).is_none());
    assert_stored_values(script, store, 0, Some("old"));
    assert_stored_values(script, store, 1, None);

    script.repair(full_disk);
    script.advance(MAX_LAG);
    assert_rows_are_current(script, store);
}

#[test]
fn restart_after_a_recovery_brings_back_no_pruned_row() {
    for seed in 0..8 {
        let script = &mut create_script(seed);
        let survivor = script.followers[0];
        let (absence, _) = miss_collected_deletions(script, MissedChange::Nothing);
        return_with_full_disk(script, absence);
        script.advance(4 * MAX_LAG);
        let lost = lose_other_voters(script);
        recover_regions(script, &lost);
        script.restart_node(survivor);
        script.advance(MAX_LAG);
        assert_stored_values(script, survivor, 1, None);
    }
}
