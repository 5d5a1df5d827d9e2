//! A voter that its majority needs takes the log before the data of its snapshot.

use std::time::Duration;

use torpor_admin::{RecoveryReport, VerifyOptions};
use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::raft::{RaftBody, RaftMessage};
use torpor_proto::{NodeId, RegionId, Timestamp};
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, FaultId, MessageFilter, NodeSet, filters, get_key};

use crate::fixture::*;
use crate::old_disks::WITNESS_MESSAGES;
use crate::region_changes::CHILD;
use crate::slow_nodes::check_stop;

const LOG_SUFFIXES: MessageFilter = MessageFilter {
    name: "LOG_SUFFIXES",
    matches: |message| matches!(message, NodeMessage::Region(it) if matches!(it.body, RegionBody::LogSuffix { .. })),
};

const LOG_ONLY_ACCEPTANCES: MessageFilter = MessageFilter {
    name: "LOG_ONLY_ACCEPTANCES",
    matches: |message| matches!(message, NodeMessage::Region(it) if matches!(it.body, RegionBody::LogOnlyAcceptance { .. })),
};

/// Repairing `chunks` completes the first follower, and repairing `absence` brings back the second.
pub struct Faults {
    pub chunks: FaultId,
    pub absence: FaultId,
}

/// The first follower misses "new", and then forms the majority without receiving a chunk.
fn start_log_only(script: &mut Script) -> Faults {
    let cut = script.make_snapshot_necessary(script.followers[0]);
    start_log_only_after_cut(script, cut)
}

fn start_log_only_after_cut(script: &mut Script, cut: FaultId) -> Faults {
    let [follower, absent] = script.followers;
    let chunks = script.hold_messages(NodeSet::ALL, follower, filters::SNAPSHOT_CHUNKS);
    let absence = script.cut_links(absent, script.get_stores());
    script.repair(cut);
    script.wait_for_count("log_only_starts", MAX_LAG);
    Faults { chunks, absence }
}

/// Also commits "logged", which only the leader and the log-only replica hold.
pub fn make_follower_log_only(script: &mut Script) -> Faults {
    let faults = start_log_only(script);
    script.put(&get_key(REGION, 1), "logged").unwrap();
    faults
}

fn assert_has_all_writes(script: &mut Script, store: NodeId) {
    assert_eq!(script.get(&get_key(REGION, 0), store).unwrap().unwrap(), "new");
    assert_eq!(script.get(&get_key(REGION, 1), store).unwrap().unwrap(), "logged");
}

fn deliver_body(
    script: &mut Script,
    region: RegionId,
    sender: NodeId,
    receiver: NodeId,
    body: RegionBody,
) {
    let descriptor = script.get_descriptor(region);
    let [from, to] = [sender, receiver].map(|it| descriptor.find_peer(it).unwrap().replica);
    let message = RegionMessage::new(region, from, to, body);
    script.deliver_message(sender, receiver, NodeMessage::Region(message));
}

pub fn restart_after_checkpoint(script: &mut Script, store: NodeId) {
    script.start_checkpoint(store);
    script.advance(200 * MILLISECOND);
    script.restart_node(store);
}

#[test]
fn leader_fails_while_a_follower_pulls() {
    run_script(|script| {
        start_endless_pull(script);
        let writer = script.start_writer(get_key(REGION, 1));

        script.cut_power(script.leader);
        assert!(script.measure_max_lag(2 * MAX_LAG) < FAILOVER_TIMEOUT);
        assert!(writer.success_count.get() > 100);
        assert_eq!(script.get_count("snapshot_chunks"), 0);
    });
}

/// That store's gateway forwards the polls to the leader.
#[test]
fn feed_stays_fresh_if_only_a_log_only_replica_reaches_the_consumer() {
    run_script_with_config(create_config(3, 1), |script| {
        make_follower_log_only(script);
        script.cut_links([script.leader, script.followers[1]], script.consumer);
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
    });
}

/// Runs `steps` when the first follower begins a pull of about 46 s, in chunks that grow to 304 bytes.
fn run_script_with_slow_pull(steps: impl Fn(&mut Script)) {
    let mut config = create_config(3, 1);
    (config.store_tuning.snapshot_chunk_bytes, config.latencies.disk) = (19, 15 * MILLISECOND);
    let value: &str = "v".repeat(300).leak();
    run_script_with_config(config, |script| {
        let follower = script.followers[0];
        let cut = script.cut_links(follower, script.get_stores());
        for _ in 0..1600 {
            script.put(&get_key(REGION, 1), value).unwrap();
        }
        script.advance(MAX_LAG);
        script.repair(cut);
        script.expect_message(filters::SNAPSHOT_CHUNKS);
        steps(script);
        assert!(script.is_behind(follower));
        script.wait_until(60 * SECOND, |script| !script.is_behind(follower));
    });
}

#[test]
fn region_serves_while_its_majority_includes_a_slow_pull() {
    run_script_with_slow_pull(|script| {
        script.advance(MAX_LAG);
        script.start_writer(get_key(REGION, 2));
        script.cut_power(script.followers[1]);

        assert!(script.measure_max_lag(10 * SECOND) < FAILOVER_TIMEOUT);
        script.put_value("not blocked");
    });
}

#[test]
fn region_serves_if_its_leader_fails_during_a_slow_pull() {
    run_script_with_slow_pull(|script| {
        script.cut_power(script.leader);

        assert!(script.measure_max_lag(10 * SECOND) < MAX_LAG);
        script.put_value("not blocked");
    });
}

#[test]
fn leader_repeats_no_offer_during_a_slow_pull_that_no_majority_needs() {
    run_script_with_slow_pull(|script| {
        script.advance(SECOND);
        let retransmission_count = script.get_count("retransmissions");
        script.advance(10 * SECOND);

        assert_eq!(script.get_count("retransmissions"), retransmission_count);
        assert_ne!(check_stop(script, script.leader), [""; 0]);
    });
}

#[test]
fn log_only_replica_serves_no_read_even_after_restarts() {
    run_script(|script| {
        let (follower, faults) = (script.followers[0], make_follower_log_only(script));
        for restart in [Script::restart_node, restart_after_checkpoint] {
            restart(script, follower);
            script.advance(MAX_LAG);
            assert_eq!(script.read_value(follower, Freshness::Fresh), None);
        }
        let inventory = script.copy_disk(follower).take_inventory();
        let replica = inventory.replicas.iter().find(|replica| replica.descriptor.id == REGION);
        assert!(replica.unwrap().is_log_only);

        script.repair(faults.chunks);
        assert_has_all_writes(script, follower);
    });
}

/// The log ends at its base, so the replica has applied the leader's read index.
#[test]
fn log_only_replica_of_an_idle_region_neither_serves_nor_takes_over() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        start_log_only(script);
        script.advance(2 * SECOND);
        assert_eq!(script.read_value(follower, Freshness::Fresh), None);
        assert!(!script.is_behind(follower));

        let message = RaftMessage {
            term: script.get_status(REGION, leader).term,
            body: RaftBody::TimeoutNow,
        };
        deliver_body(script, REGION, leader, follower, RegionBody::Raft(message));
        script.advance(SECOND);
        assert_eq!(script.find_leader(REGION), Some(leader));
    });
}

#[test]
fn log_only_replica_of_an_idle_region_does_not_campaign() {
    run_script(|script| {
        let ([follower, returning], faults) = (script.followers, start_log_only(script));
        script.hold_messages(returning, follower, filters::PRE_VOTE_REQUESTS);
        script.cut_power(script.leader);
        script.repair(faults.absence);
        script.advance(MAX_LAG);
        assert_eq!(script.find_leader(REGION), None);
    });
}

#[test]
fn log_only_replica_exports_nothing() {
    run_script(|script| {
        let [follower, absent] = script.followers;
        let faults = make_follower_log_only(script);
        script.repair(faults.absence);
        script.restart_node(follower);
        let (_, message) = script.capture_message(SNAPSHOT_PULLS, MAX_LAG).unwrap();
        let NodeMessage::Region(RegionMessage { body: RegionBody::SnapshotPull(mut pull), .. }) =
            message
        else {
            panic!("{message:?} is no pull")
        };
        script.advance(MAX_LAG);
        // No other rule refuses this pull.
        pull.since = Timestamp::ZERO;
        pull.applied_index = Default::default();
        deliver_body(script, REGION, absent, follower, RegionBody::SnapshotPull(pull));

        let (sent, reply) = script.capture_message(filters::SNAPSHOT_CHUNKS, SECOND).unwrap();
        let NodeMessage::Region(RegionMessage { body, .. }) = reply else { unreachable!() };
        assert_eq!(sent.from, follower);
        assert!(matches!(body, RegionBody::SnapshotChunk { chunk: None, .. }), "{body:?}");
    });
}

#[test]
fn returning_voter_leads_with_the_entries_of_the_log_only_replica() {
    run_script(|script| {
        let (returning, faults) = (script.followers[1], make_follower_log_only(script));
        script.cut_power(script.leader);
        script.repair(faults.absence);

        assert_eq!(script.wait_for_new_leader(MAX_LAG), returning);
        assert_has_all_writes(script, returning);
    });
}

#[test]
fn log_only_replica_leads_only_after_a_pull_from_a_follower() {
    for delay in [Duration::ZERO, SECOND] {
        run_script(|script| {
            let (follower, faults) = (script.followers[0], make_follower_log_only(script));
            script.hold_all_messages(LOG_SUFFIXES);
            script.advance(delay);
            script.cut_power(script.leader);
            script.repair(faults.absence);
            script.advance(MAX_LAG);
            assert_eq!(script.find_leader(REGION), None);

            script.repair(faults.chunks);
            assert_eq!(script.wait_for_new_leader(MAX_LAG), follower);
            assert_has_all_writes(script, follower);
        });
    }
}

#[test]
fn entries_of_a_log_only_replica_survive_its_completion_and_a_power_loss() {
    let config = ClusterConfig { checkpoint_interval: 3600 * SECOND, ..ClusterConfig::default() };
    run_script_with_config(config, |script| {
        let (follower, faults) = (script.followers[0], make_follower_log_only(script));
        script.repair(faults.chunks);
        script.wait_until(MAX_LAG, |script| !script.is_behind(follower));
        script.advance(50 * MILLISECOND);
        script.cut_power(script.leader);
        script.restart_node(follower);

        script.repair(faults.absence);
        script.wait_for_new_leader(MAX_LAG);
        assert_has_all_writes(script, follower);
    });
}

#[test]
fn log_only_replica_commits_no_split() {
    run_script(|script| {
        let (leader, [_, other]) = script.get_roles();
        let faults = make_follower_log_only(script);
        script.start_split();
        script.put(&get_key(REGION, 2), "not blocked").unwrap();
        script.repair(faults.absence);
        script.advance(MAX_LAG);
        outlast_postponement(script);
        script.hold_messages(leader, other, filters::APPENDS);
        script.start_split();
        script.advance(SECOND / 2);
        assert_eq!(script.get_count("splits"), 0);

        script.repair(faults.chunks);
        script.wait_for_count("splits", MAX_LAG);
    });
}

/// Leaves the first follower in a pull that receives no chunk. The other two voters are the majority.
pub fn start_endless_pull(script: &mut Script) {
    let follower = script.followers[0];
    let cut = script.make_snapshot_necessary(follower);
    script.hold_messages(NodeSet::ALL, follower, filters::SNAPSHOT_CHUNKS);
    script.repair(cut);
    script.expect_message(filters::SNAPSHOT_CHUNKS);
}

/// Waits until the leader begins its changes although the first follower still pulls.
pub fn outlast_postponement(script: &mut Script) {
    script.start_split();
    script.advance(30 * SECOND + 100 * MILLISECOND);
    assert_eq!((script.get_count("changes_postponed"), script.get_count("splits")), (1, 0));
}

#[test]
fn split_that_only_a_log_only_replica_could_commit_is_withdrawn() {
    run_script(|script| {
        start_endless_pull(script);
        outlast_postponement(script);
        script.start_writer(get_key(REGION, 1));
        script.cut_links(script.followers[1], script.get_stores());
        script.start_split();

        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
        script.put_value("not blocked");
        assert_eq!((script.get_count("changes_withdrawn"), script.get_count("splits")), (1, 0));
    });
}

#[test]
fn split_is_withdrawn_although_the_first_answer_of_the_log_only_replica_is_lost() {
    run_script(|script| {
        let (leader, [follower, other]) = script.get_roles();
        start_endless_pull(script);
        outlast_postponement(script);
        let acceptances = script.hold_messages(follower, leader, LOG_ONLY_ACCEPTANCES);
        script.cut_links(other, script.get_stores());
        script.start_split();
        script.expect_message(LOG_ONLY_ACCEPTANCES);
        script.advance(50 * MILLISECOND);
        script.break_connections(leader, follower);
        script.repair(acceptances);

        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
    });
}

#[test]
fn withdrawn_split_commits_if_the_voter_that_holds_it_leads_next() {
    run_script(|script| {
        let (leader, [_, other]) = script.get_roles();
        start_endless_pull(script);
        outlast_postponement(script);
        script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
        script.start_split();
        script.advance(20 * MILLISECOND);
        let absence = script.cut_links(other, script.get_stores());
        script.wait_for_count("changes_withdrawn", MAX_LAG);
        script.hold_messages(leader, NodeSet::ALL, filters::CAMPAIGN_STARTS);
        script.repair(absence);

        script.wait_for_count("splits", MAX_LAG);
    });
}

/// The third voter holds the split and its confirmation, which it takes as proof of the commit.
#[test]
fn split_is_not_withdrawn_after_its_confirmation_is_appended() {
    run_script(|script| {
        let (leader, [_, other]) = script.get_roles();
        start_endless_pull(script);
        outlast_postponement(script);
        script.start_split();
        while script.expect_message(filters::APPEND_ACCEPTANCES).from != other {}
        script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
        script.advance(20 * MILLISECOND);
        script.cut_links(other, script.get_stores());
        script.wait_for_count("log_only_starts", MAX_LAG);
        script.advance(SECOND / 2);

        assert_eq!((script.get_count("changes_withdrawn"), script.get_count("splits")), (0, 0));
    });
}

#[test]
fn move_that_only_a_log_only_replica_could_commit_is_withdrawn() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [_, other]) = script.get_roles();
        start_endless_pull(script);
        outlast_postponement(script);
        let incoming = script.start_move(REGION, other);
        let offers = script.hold_messages(leader, incoming, filters::SNAPSHOT_OFFERS);
        script.wait_until(SECOND, |script| script.get_move_phase(leader).is_some());
        script.cut_links(other, script.get_stores());
        script.repair(offers);

        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
        script.put_value("not blocked");
        assert_eq!(script.get_count("changes_withdrawn"), 1);
    });
}

/// Only the leader and the follower have the split, so the follower's parent holds the child's second copy.
#[test]
fn child_is_not_created_log_only_before_the_local_split() {
    run_script(|script| {
        let (leader, [follower, other]) = script.get_roles();
        script.cut_power(other);
        script.advance(MAX_LAG);
        script.start_split();
        // The second acceptance is for the split's confirmation.
        (0..2).for_each(|_| _ = script.expect_message(filters::APPEND_ACCEPTANCES));
        script.hold_messages(leader, follower, MESSAGES_OF_REGION);
        script.hold_messages(leader, follower, filters::CHECKS);

        script.wait_for_count("snapshots_blocked", SECOND);
        assert!(script.inspect_replica(CHILD, follower).is_none());
        script.advance(MAX_LAG);
        assert_eq!(script.get_count("log_only_starts"), 0);
    });
}

/// The follower takes the state in which its replica is frozen, or has prepared the merge.
#[test]
fn log_only_replica_reports_no_data_for_a_merge() {
    for (region, filter) in [(NEXT_REGION, MESSAGES_OF_NEXT_REGION), (REGION, MESSAGES_OF_REGION)] {
        run_script(|script| {
            let (_, follower) = script.get_next_region_roles();
            let leader = script.find_leader(region).unwrap();
            script.hold_messages(NodeSet::ALL, follower, filter);
            script.put(&get_key(region, 1), "missed").unwrap();
            script.start_merge();
            script.advance(50 * MILLISECOND);
            deliver_body(script, region, follower, leader, RegionBody::ReplicaMissing);
            let (_, mut offer) = script.capture_message(filters::SNAPSHOT_OFFERS, SECOND).unwrap();
            if let NodeMessage::Region(RegionMessage {
                body: RegionBody::SnapshotOffer(offer),
                ..
            }) = &mut offer
            {
                offer.is_urgent = true;
            }
            script.deliver_message(leader, follower, offer);
            script.advance(SECOND);

            assert!(script.get_count("log_only_starts") > 0);
            assert_eq!((script.get_count("merges"), script.get_count("merge_rollbacks")), (0, 1));
        });
    }
}

/// Only the leader and the returning voter hold "new", so the loss of the leader's disk must not lose it.
#[test]
fn offer_demands_the_data_until_the_completion_of_the_log_only_replica_is_certified() {
    run_script(|script| {
        let (leader, [follower, absent]) = script.get_roles();
        let faults = make_follower_log_only(script);
        let (stores, members) = (script.get_stores(), script.get_members());
        let certification_hold = script.hold_messages(stores, members, WITNESS_MESSAGES);
        script.repair(faults.chunks);
        script.wait_until(MAX_LAG, |script| !script.is_behind(follower));

        let is_data_needed = |script: &mut Script| {
            script.advance(MAX_LAG);
            deliver_body(script, REGION, absent, leader, RegionBody::ReplicaMissing);
            let (_, offer) = script.capture_message(filters::SNAPSHOT_OFFERS, SECOND).unwrap();
            matches!(offer, NodeMessage::Region(RegionMessage { body: RegionBody::SnapshotOffer(it), .. }) if it.is_data_needed)
        };
        script.repair(faults.absence);
        assert!(is_data_needed(script));
        script.repair(certification_hold);
        assert!(!is_data_needed(script));
    });
}

#[test]
fn voter_keeps_its_data_while_another_is_log_only() {
    run_script_with_config(create_collection_config(), |script| {
        let (leader, [follower, returning]) = script.get_roles();
        let faults = make_follower_log_only(script);
        script.delete_key(get_key(REGION, 2));
        script.advance(15 * SECOND);
        let crash = script.cut_power(follower);
        restart_after_checkpoint(script, leader);
        // The leader's log could update the returning voter, so an offer must overtake it.
        script.hold_messages(leader, returning, filters::APPENDS);
        script.repair(faults.absence);
        script.wait_until(MAX_LAG, |script| script.find_leader(REGION) == Some(leader));
        deliver_body(script, REGION, returning, leader, RegionBody::ReplicaMissing);
        script.expect_message(filters::SNAPSHOT_CHUNKS);
        script.advance(20 * MILLISECOND);
        let chunks = script.hold_messages(leader, NodeSet::ALL, filters::SNAPSHOT_CHUNKS);
        script.advance(SECOND);
        assert_eq!(script.get_count("replicas_discarded"), 0);

        script.cut_power(leader);
        script.repair(faults.chunks);
        script.repair(crash);
        script.wait_for_new_leader(2 * MAX_LAG);
        script.repair(chunks);
        for store in [follower, returning] {
            assert_has_all_writes(script, store);
            assert_eq!(script.get(&get_key(REGION, 2), store), Ok(None));
        }
    });
}

/// The returning voter has missed a collected deletion, so only the log can update it in place.
#[test]
fn returning_voter_needs_no_snapshot_after_the_log_only_replica_has_failed() {
    let config = ClusterConfig { checkpoint_interval: 3600 * SECOND, ..create_collection_config() };
    for restart in [|_: &mut Script, _| {}, Script::restart_node, restart_after_checkpoint] {
        run_script_with_config(config.clone(), |script| {
            let (leader, [follower, returning]) = script.get_roles();
            let faults = make_follower_log_only(script);
            script.start_checkpoint(leader);
            script.advance(SECOND);
            script.delete_key(get_key(REGION, 2));
            script.advance(15 * SECOND);
            script.cut_power(follower);
            script.advance(MAX_LAG);
            restart(script, leader);
            script.hold_messages(leader, returning, filters::SNAPSHOT_CHUNKS);
            script.repair(faults.absence);

            script.wait_until(MAX_LAG, |it| it.get_age(it.get_resolved_ts(returning)) < SECOND);
            script.put(&get_key(REGION, 3), "without the log-only replica").unwrap();
            assert_has_all_writes(script, returning);
            assert_eq!(script.get(&get_key(REGION, 2), returning), Ok(None));
        });
    }
}

/// A leader sends its entries before it syncs them. Its successor must still have those that it has lost.
#[test]
fn former_leader_that_lost_entries_needs_no_snapshot_after_the_log_only_replica_has_failed() {
    run_script(|script| {
        let (leader, [follower, successor]) = script.get_roles();
        let faults = make_follower_log_only(script);
        script.repair(faults.absence);
        script.advance(2 * SECOND);
        let hang = script.inject(Fault::HangDisk(leader));
        for key_index in 2..6 {
            script.start_commit(&[get_key(REGION, key_index)], "unsynced");
            script.advance(100 * MILLISECOND);
        }
        script.advance(300 * MILLISECOND);
        let crash = script.cut_power(leader);
        script.repair(hang);
        assert_eq!(script.wait_for_new_leader(MAX_LAG), successor);
        script.advance(SECOND);
        script.cut_power(follower);
        script.hold_messages(successor, leader, filters::SNAPSHOT_CHUNKS);
        script.repair(crash);

        script.advance(MAX_LAG);
        assert!(!script.is_behind(leader), "the former leader waits for a snapshot");
        script.put(&get_key(REGION, 3), "without the log-only replica").unwrap();
        assert_has_all_writes(script, leader);
    });
}

#[test]
fn log_only_replica_that_missed_a_collected_deletion_drops_only_its_data() {
    run_script_with_config(create_collection_config(), |script| {
        let (follower, deleted_key) = (script.followers[0], get_key(REGION, 9));
        script.put(&deleted_key, "deleted").unwrap();
        script.advance(SECOND);
        let cut = script.cut_links(follower, script.get_stores());
        script.delete_key(deleted_key.clone());
        script.advance(15 * SECOND);
        script.repair(cut);
        let faults = make_follower_log_only(script);
        script.repair(faults.chunks);
        script.wait_for_count("replicas_discarded", MAX_LAG);
        script.cut_power(script.leader);
        script.advance(SECOND);
        script.restart_node(follower);

        script.repair(faults.absence);
        script.wait_for_new_leader(MAX_LAG);
        assert_has_all_writes(script, follower);
        assert_eq!(script.get(&deleted_key, follower), Ok(None));
    });
}

#[test]
fn operator_commands_do_not_count_a_log_only_replica() {
    run_script_with_config(create_config(6, 1), |script| {
        let ([follower, returning], faults) = (script.followers, make_follower_log_only(script));
        script.repair(faults.absence);
        script.advance(2 * MAX_LAG);
        let report = script.verify_replicas(VerifyOptions::default());
        assert_eq!(Vec::from_iter(report.unchecked_replicas.iter().map(|it| it.store)), [follower]);
        assert_ne!(check_stop(script, returning), [""; 0]);
        let error = script.operate(OperatorRequest::Remove(returning)).unwrap_err();
        assert!(error.to_string().contains("waits for its snapshot"), "{error}");

        script.repair(faults.chunks);
        script.advance(2 * MAX_LAG);
        assert_eq!(check_stop(script, returning), [""; 0]);
    });
}

/// Loses the leader and the second follower, and recovers their regions. The callers omit the final
/// checks, which do not model a recovery.
pub fn recover_from_first_follower(script: &mut Script) -> RecoveryReport {
    let (lost, client) = ([script.leader, script.followers[1]], script.get_clients()[0]);
    for store in lost {
        script.cut_power(store);
    }
    // This ends its feed, which does not expect a gap.
    script.restart_node(script.consumer);
    script.advance(17 * SECOND);
    script.execute(client, async move |session| {
        session.get_admin_client().recover_regions(&lost, 10 * SECOND).await.unwrap()
    })
}

#[test]
fn gap_of_a_log_only_survivor_starts_at_its_data_and_its_log_stays_replayable() {
    for is_restarted in [false, true] {
        let config = ClusterConfig { checkpoint_interval: 3600 * SECOND, ..create_config(6, 1) };
        let script = &mut Script::new(config);
        let survivor = script.followers[0];
        let cut = script.cut_links(survivor, script.get_stores());
        let missed_ts = script.put_value("missed");
        script.advance(3 * SECOND);
        let faults = start_log_only_after_cut(script, cut);
        for _ in 0..5 {
            script.put_value("logged");
        }
        if is_restarted {
            restart_after_checkpoint(script, survivor);
        }

        let report = recover_from_first_follower(script);
        assert_eq!(report.refused_regions, []);
        assert!(report.gaps[0].spans[0].from_ts < missed_ts, "{report:?}");
        script.repair(faults.chunks);
        // A crash in a checkpoint replays the dropped entries onto the recovered record.
        script.start_checkpoint(survivor);
        for _ in 0..400 {
            script.advance(MILLISECOND / 4);
            script.flush_engine(survivor);
            assert!(!script.copy_disk(survivor).take_inventory().replicas[0].is_log_only);
        }
        script.restart_node(survivor);
        script.advance(MAX_LAG);
        for voter in script.inspect_replica(REGION, survivor).unwrap().0.voters {
            assert_eq!(script.read_value(voter.store, Freshness::Fresh).unwrap(), "old");
        }
        script.put_value("recovered");
    }
}

#[test]
fn log_only_survivor_on_a_full_disk_is_recovered_from_its_copy() {
    let config =
        ClusterConfig { worker_counts: vec![2; 6], region_count: 1, ..create_collection_config() };
    let script = &mut Script::new(config);
    let survivor = script.followers[0];
    let cut = script.make_snapshot_necessary(survivor);
    script.delete_key(get_key(REGION, 2));
    script.advance(15 * SECOND);
    let faults = start_log_only_after_cut(script, cut);
    script.inject(Fault::FillDisk(survivor));
    script.advance(SECOND);
    script.repair(faults.chunks);
    script.wait_for_count("replacing_pulls", MAX_LAG);

    let report = recover_from_first_follower(script);
    assert_eq!((report.gaps.len(), report.refused_regions.len()), (1, 0), "{report:?}");
    script.advance(MAX_LAG);
    assert_eq!(script.read_value(survivor, Freshness::Fresh).unwrap(), "old");
}

#[test]
fn feed_stays_fresh_if_only_a_log_only_replica_reaches_the_timestamp_service() {
    run_script_with_config(create_config(3, 1), |script| {
        make_follower_log_only(script);
        script.cut_links(script.leader, script.get_members());
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
        script.put(&get_key(REGION, 1), "relayed").unwrap();
    });
}

#[test]
fn former_leader_replaces_its_uncommitted_entry_with_those_of_the_log_only_replica() {
    run_script_with_config(create_config(3, 1), |script| {
        let (former_leader, [_, successor]) = script.get_roles();
        start_endless_pull(script);
        let cut = script.cut_links(former_leader, script.get_stores());
        script.start_put("uncommitted");
        assert_eq!(script.wait_for_new_leader(MAX_LAG), successor);
        script.put(&get_key(REGION, 1), "logged").unwrap();
        script.cut_power(successor);
        script.repair(cut);

        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
        assert_eq!(script.get(&get_key(REGION, 1), former_leader).unwrap().unwrap(), "logged");
    });
}

/// The follower has applied the start of a merge that was rolled back, and is offered the next one.
#[test]
fn replica_with_an_earlier_merge_becomes_log_only() {
    let mut config = ClusterConfig::default();
    config.store_tuning.max_log_tail_bytes = 1;
    run_script_with_config(config, |script| {
        let (_, follower) = script.get_next_region_roles();
        let leader = script.leader;
        script.hold_messages(follower, NodeSet::ALL, filters::MERGE_REPORTS);
        script.hold_messages(NodeSet::ALL, follower, filters::SNAPSHOT_CHUNKS);
        script.start_merge();
        while script.expect_message(filters::MERGE_REPORTS).from != follower {}
        script.hold_messages(leader, follower, MESSAGES_OF_REGION);
        script.wait_for_count("merge_rollbacks", SECOND);
        script.put_value("missed");
        script.advance(SECOND);
        script.start_merge();
        script.advance(300 * MILLISECOND);
        script.cut_power(leader);

        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
        assert_eq!(script.get_count("merge_rollbacks"), 2);
    });
}
