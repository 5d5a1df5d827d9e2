//! Power losses, incremental snapshots and collected history.

use torpor_proto::message::{NodeMessage, RegionBody};
use torpor_sim::{ConsumerOptions, Fault, FeedProgress, MessageFilter, NodeSet, filters, get_key};

use super::transactions::commit_without_resolving;
use crate::fixture::*;

const SNAPSHOT_PULLS: MessageFilter = MessageFilter {
    name: "SNAPSHOT_PULLS",
    matches: |message| matches!(message, NodeMessage::Region(it) if matches!(it.body, RegionBody::SnapshotPull(_))),
};

#[test]
fn write_that_only_one_replica_has_synced_is_not_acknowledged() {
    for is_leader_hung in [true, false] {
        run_script(|script| {
            let (leader, [follower, lagging]) = script.get_roles();
            let (hung, synced) =
                if is_leader_hung { (leader, follower) } else { (follower, leader) };
            script.cut_links(leader, lagging);
            script.inject(Fault::HangDisk(hung));
            // A record of the witness now blocks the log, so the entry does not even reach the disk.
            script.advance(SECOND + 100 * MILLISECOND);
            let put = script.start_put("unsynced");
            script.expect_message(filters::APPENDS);
            script.advance(50 * MILLISECOND);
            let is_acknowledged = put.has_ended();
            put.cancel();

            script.cut_power(hung);
            script.repair_all();
            script.cut_power(synced);
            script.put(&get_key(REGION, 1), "after").unwrap();
            assert!(!is_acknowledged);
        });
    }
}

#[test]
fn vote_survives_a_power_loss() {
    run_script(|script| {
        script.hold_all_messages(filters::APPENDS);
        script.cut_power(script.leader);
        let voter = script.expect_message(filters::GRANTED_VOTES).from;
        let term = script.get_status(REGION, voter).term;
        script.restart_node(voter);
        assert_eq!(script.get_status(REGION, voter).term, term);
    });
}

#[test]
fn incremental_snapshot_includes_the_commit_of_a_lock_below_the_newest_write() {
    run_script(|script| {
        let (_, follower) = script.get_next_region_roles();
        let faults = commit_without_resolving(script);
        script.put(&get_key(NEXT_REGION, 0), "newer").unwrap();
        script.advance(200 * MILLISECOND);
        script.cut_links(follower, script.get_stores());
        faults.into_iter().for_each(|fault| script.repair(fault));
        script.advance(3 * SECOND);
        assert_eq!(script.get_status(NEXT_REGION, follower).lock_count, 1);

        script.repair_all();
        script.wait_for_count("snapshot_chunks", MAX_LAG);
    });
}

#[test]
fn sender_that_restarts_behind_its_offer_gives_no_incomplete_snapshot() {
    let mut config = create_snapshot_config();
    config.checkpoint_interval = 3600 * SECOND;
    // Hibernation would log the commit index.
    config.store_tuning.hibernation_delay = 4500 * MILLISECOND;
    run_script_with_config(config, |script| {
        let (leader, [follower, other]) = script.get_roles();
        let cut = script.make_snapshot_necessary(follower);
        let pulls = script.hold_all_messages(SNAPSHOT_PULLS);
        script.repair(cut);
        script.expect_message(SNAPSHOT_PULLS);
        // The commit index of the last entry is not in the log.
        script.hold_messages(NodeSet::ALL, NodeSet::ALL, filters::PRE_VOTE_REQUESTS);
        script.restart_node(leader);
        let get_index = |store| script.get_status(REGION, store).applied_index;
        assert!(get_index(leader) < get_index(other));

        script.repair(pulls);
        script.advance(200 * MILLISECOND);
        assert_eq!(script.get_count("snapshot_chunks"), 0);
    });
}

#[test]
fn replica_that_missed_a_collected_deletion_is_rebuilt() {
    run_script_with_config(create_collection_config(), |script| {
        let cut = script.cut_links(script.followers[0], script.get_stores());
        script.delete_key(script.key.clone());
        script.put(&get_key(REGION, 1), "kept").unwrap();
        script.advance(15 * SECOND);
        script.repair(cut);
        script.advance(5 * SECOND);

        let (key, follower) = (script.key.clone(), script.followers[0]);
        assert_eq!(script.get(&key, follower), Ok(None));
        assert_eq!(script.get_count("replicas_discarded"), 1);
    });
}

#[test]
fn feed_that_starts_below_the_collection_point_fails() {
    run_script_with_config(create_collection_config(), |script| {
        let progress = FeedProgress::starting_after(script.fetch_timestamp());
        script.put_value("collected");
        script.put_value("kept");
        script.advance(15 * SECOND);

        let (client, options) =
            (script.consumer, ConsumerOptions { progress, ..Default::default() });
        let consumer = script.start_consumer(client, options);
        script.wait_until(SECOND, |_| consumer.has_ended());
        assert!(script.wait_for_task(consumer).unwrap().is_err());
    });
}
