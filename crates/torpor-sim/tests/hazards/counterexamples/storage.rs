//! Power losses, incremental snapshots and collected history.

use std::time::Duration;

use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::region::RegionAction;
use torpor_routing::Freshness::At;
use torpor_sim::{
    ClusterConfig, ConsumerOptions, Fault, FaultId, FeedProgress, MessageFilter, NodeSet, filters,
    get_key,
};

use super::transactions::commit_without_resolving;
use crate::fixture::*;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};

const ACCEPTANCES_OF_REGION: MessageFilter = MessageFilter {
    name: "ACCEPTANCES_OF_REGION",
    matches: |message| {
        (MESSAGES_OF_REGION.matches)(message) && (filters::APPEND_ACCEPTANCES.matches)(message)
    },
};
const ALL_OF_REGION_BUT_PULLS: MessageFilter = MessageFilter {
    name: "ALL_OF_REGION_BUT_PULLS",
    matches: |message| (MESSAGES_OF_REGION.matches)(message) && !(SNAPSHOT_PULLS.matches)(message),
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

/// The acceptances of every voter need no certification, which would wait for the sync too.
#[test]
fn write_that_no_follower_has_synced_is_not_acknowledged() {
    run_script(|script| {
        for follower in script.followers {
            script.inject(Fault::HangDisk(follower));
        }
        let put = script.start_put("unsynced");
        script.expect_message(filters::APPENDS);
        script.advance(50 * MILLISECOND);
        assert!(!put.has_ended());
    });
}

#[test]
fn vote_survives_a_power_loss() {
    run_script(assert_vote_is_durable);
}

/// A hibernated replica votes in a list, without a Raft group.
#[test]
fn vote_of_an_awake_replica_survives_a_power_loss() {
    run_script(|script| {
        script.put_value("new");
        assert_vote_is_durable(script);
    });
}

fn assert_vote_is_durable(script: &mut Script) {
    script.hold_all_messages(filters::APPENDS);
    script.cut_power(script.leader);
    let voter = script.expect_message(filters::GRANTED_VOTES).from;
    let term = script.get_status(REGION, voter).term;
    script.restart_node(voter);
    assert_eq!(script.get_status(REGION, voter).term, term);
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
    // An awake leader would keep the entries that the follower misses.
    config.store_tuning.max_log_tail_bytes = 1;
    run_script_with_config(config, |script| {
        let (leader, [follower, other]) = script.get_roles();
        let cut = script.make_snapshot_necessary(follower);
        let pulls = script.hold_all_messages(SNAPSHOT_PULLS);
        script.repair(cut);
        let (_, pull) = script.capture_message(SNAPSHOT_PULLS, MAX_LAG).unwrap();
        // The commit index of the last entry is not in the log.
        script.hold_messages(NodeSet::ALL, NodeSet::ALL, filters::CAMPAIGN_STARTS);
        script.restart_node(leader);
        let get_index = |store| script.get_status(REGION, store).applied_index;
        assert!(get_index(leader) < get_index(other));

        script.repair(pulls);
        // The restart may have lost the held request, or ended the follower's pull.
        script.deliver_message(follower, leader, pull);
        let (_, reply) = script.capture_message(filters::SNAPSHOT_CHUNKS, SECOND).unwrap();
        let NodeMessage::Region(RegionMessage { body, .. }) = reply else { unreachable!() };
        assert!(matches!(body, RegionBody::SnapshotChunk { chunk: None, .. }), "{body:?}");
        script.advance(200 * MILLISECOND);
        assert_eq!(script.get_count("snapshot_chunks"), 0);
    });
}

#[test]
fn disk_copy_reports_a_partial_snapshot_until_it_is_installed() {
    run_script_with_config(create_snapshot_config(), |script| {
        let follower = script.followers[0];
        let has_unlogged_versions = |script: &mut Script| {
            script.advance(100 * MILLISECOND);
            let inventory = script.copy_disk(follower).take_inventory();
            inventory.replicas.iter().any(|replica| replica.has_unlogged_versions)
        };
        let cut = script.make_snapshot_necessary(follower);
        assert!(!has_unlogged_versions(script));
        script.repair(cut);
        // Eight chunks of retry records precede the eight versions.
        (0..10).for_each(|_| script.wait_for_count("snapshot_chunks", MAX_LAG));
        let pulls = script.hold_all_messages(SNAPSHOT_PULLS);
        for _ in 0..2 {
            assert!(has_unlogged_versions(script));
            script.start_checkpoint(follower);
            assert!(has_unlogged_versions(script));
            script.restart_node(follower);
        }

        script.repair(pulls);
        script.wait_until(2 * MAX_LAG, |script| !script.is_behind(follower));
        assert!(!has_unlogged_versions(script));
    });
}

/// Deletes `key` while the first follower is cut off, and waits until the deletion is collected.
pub fn make_rebuild_necessary(script: &mut Script) -> FaultId {
    let cut = script.cut_links(script.followers[0], script.get_stores());
    script.delete_key(script.key.clone());
    script.put(&get_key(REGION, 1), "kept").unwrap();
    script.advance(15 * SECOND);
    cut
}

#[test]
fn replica_that_missed_a_collected_deletion_is_rebuilt() {
    run_script_with_config(create_collection_config(), |script| {
        let cut = make_rebuild_necessary(script);
        script.repair(cut);
        script.advance(5 * SECOND);

        let (key, follower) = (script.key.clone(), script.followers[0]);
        assert_eq!(script.get(&key, follower), Ok(None));
        assert_eq!(script.get_count("replicas_discarded"), 1);
    });
}

#[test]
fn pull_that_the_log_has_overtaken_brings_back_no_deleted_key() {
    run_script_with_config(create_collection_config(), |script| {
        let (source, [follower, new_leader]) = script.get_roles();
        let appends = script.hold_messages(source, follower, filters::APPENDS);
        let pulls = script.hold_messages(follower, source, SNAPSHOT_PULLS);
        script.put_value("deleted");
        // A delayed message from before the replica's creation makes the leader offer a snapshot.
        let descriptor = script.get_descriptor(REGION);
        let [from, to] = [follower, source].map(|it| descriptor.find_peer(it).unwrap().replica);
        let message = RegionMessage::new(REGION, from, to, RegionBody::ReplicaMissing);
        script.deliver_message(follower, source, NodeMessage::Region(message));
        script.expect_message(SNAPSHOT_PULLS);
        script.repair(appends);
        script.send_action(REGION, RegionAction::PreferLeader(new_leader));
        script.wait_for_new_leader(MAX_LAG);

        script.hold_messages(NodeSet::ALL, source, ALL_OF_REGION_BUT_PULLS);
        let key = script.key.clone();
        script.delete_key(key.clone());
        script.advance(15 * SECOND);
        script.repair(pulls);
        script.advance(SECOND);
        assert_eq!(script.get(&key, follower), Ok(None));
    });
}

#[test]
fn feed_that_starts_below_the_gc_safe_point_fails() {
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

#[test]
fn rebuilt_replica_keeps_the_term_of_its_vote() {
    run_script_with_config(create_collection_config(), |script| {
        let cut = make_rebuild_necessary(script);
        let (leader, [follower, new_leader]) = script.get_roles();
        script.hold_messages(leader, follower, filters::SNAPSHOT_OFFERS);
        script.repair(cut);
        // The new leader commits nothing without this replica, so it offers the state of an older term.
        // After a transfer that offer is not urgent, so the replica does not stay as a log-only one.
        script.hold_messages(leader, new_leader, ACCEPTANCES_OF_REGION);
        script.send_action(REGION, RegionAction::PreferLeader(new_leader));
        script.wait_for_count("replicas_discarded", 2 * MAX_LAG);
        assert!(script.inspect_replica(REGION, follower).is_none());
        let term = script.get_status(REGION, new_leader).term;
        script.wait_for_count("replicas_created", MAX_LAG);
        assert_eq!(script.get_status(REGION, follower).term, term);
    });
}

#[test]
fn replica_refuses_the_history_that_its_snapshot_lacks() {
    run_script_with_config(create_collection_config(), |script| {
        let follower = script.followers[0];
        // Only the snapshot can then raise the follower's GC safe point.
        script.cut_links(follower, NodeSet::MEMBERS);
        let cut = script.cut_links(follower, script.get_stores());
        let collected_ts = script.put_value("collected");
        let kept_ts = script.put_value("kept");
        script.advance(15 * SECOND);
        script.repair(cut);
        script.wait_until(MAX_LAG, |script| script.get_resolved_ts(follower) > kept_ts);

        assert_eq!(script.read_value(follower, At(collected_ts)), None);
    });
}

#[test]
fn retry_at_a_leader_that_received_a_snapshot_executes_nothing() {
    run_script(|script| {
        let follower = script.followers[0];
        let cut = script.cut_links(follower, script.get_stores());
        let (client, draft) =
            (script.consumer, create_draft(std::slice::from_ref(&script.key), "once"));
        let tries = script.spawn(client, async |session| {
            session.commit_repeatedly(draft, &[Duration::ZERO, 12 * SECOND]).await
        });
        script.advance(3 * SECOND);
        script.repair(cut);
        script.wait_for_count("snapshot_chunks", MAX_LAG);
        script.send_action(REGION, RegionAction::PreferLeader(follower));
        assert_eq!(script.wait_for_new_leader(2 * MAX_LAG), follower);

        assert!(!tries.has_ended());
        let results = script.wait_for_task(tries).unwrap();
        assert!(results[0].is_ok() && results[0] == results[1], "{results:?}");
    });
}

#[test]
fn checkpoint_does_not_forget_a_split_whose_child_is_not_durable() {
    run_script(|script| {
        let (leader, stores) = (script.leader, script.get_stores());
        let key = get_key(REGION, SPLIT_KEY_INDEX);
        script.put(&key, "child").unwrap();
        // This worker owns `CHILD`, and the other one `REGION`.
        for store in stores.iter() {
            script.inject(Fault::PauseWorker { store, worker_index: 0 });
        }
        script.start_split();
        script.wait_until(SECOND, |script| script.get_count("splits") == 3);
        stores.iter().for_each(|store| script.start_checkpoint(store));
        script.advance(50 * MILLISECOND);

        for store in stores.iter() {
            assert!(script.inspect_replica(CHILD, store).is_none());
            script.flush_engine(store);
            script.cut_power(store);
        }
        script.repair_all();
        script.advance(MAX_LAG);
        assert_eq!(script.get(&key, leader).unwrap().unwrap(), "child");
    });
}

/// Otherwise it could campaign in a configuration that is two changes old.
#[test]
fn restarted_replica_knows_every_change_but_the_last_in_its_log() {
    let mut config = create_config(6, 3);
    config.checkpoint_interval = 3600 * SECOND;
    run_script_with_config(config, |script| {
        let [follower, moved] = script.followers;
        let to = script.start_move(REGION, moved);
        script.wait_for_move(REGION, to);
        script.advance(50 * MILLISECOND);
        script.cut_links(follower, script.get_stores());
        script.restart_node(follower);

        let (descriptor, _) = script.inspect_replica(REGION, follower).unwrap();
        assert!(descriptor.epoch.0 + 1 >= script.get_descriptor(REGION).epoch.0, "{descriptor:?}");
    });
}

/// The child's data is in the parent's entries, and no append has carried the split's commit index.
#[test]
fn restart_that_finds_a_child_applies_the_split_of_its_parent() {
    let config = ClusterConfig { checkpoint_interval: 3600 * SECOND, ..ClusterConfig::default() };
    run_script_with_config(config, |script| {
        let follower = script.followers[0];
        script.start_split();
        script.wait_until(SECOND, |script| script.inspect_replica(CHILD, follower).is_some());
        script.advance(20 * MILLISECOND);
        script.cut_links(follower, script.get_stores());
        script.restart_node(follower);

        let get_range = |region| script.inspect_replica(region, follower).unwrap().0.range;
        assert_eq!(get_range(REGION).end, get_range(CHILD).start);
    });
}
