//! Deposed leaders that still hear a follower.

use torpor_proto::RegionId;
use torpor_proto::region::RegionAction;
use torpor_routing::Freshness::{At, Fresh};
use torpor_sim::{ConsumerOptions, Fault, Links, NodeSet, filters, get_key};

use super::storage::make_rebuild_necessary;
use crate::fixture::*;

/// The leader keeps its session with the voter, and hears of the election only through that.
fn assert_vote_ends_confirmations(script: &mut Script) {
    let (leader, [voter, successor]) = script.get_roles();
    script.cut_links(leader, successor);
    script.hold_messages(voter, NodeSet::ALL, filters::CAMPAIGN_STARTS);
    script.hold_messages(voter, leader, filters::REGION_MESSAGES);
    let cut = script.cut_links(leader, NodeSet::MEMBERS);
    assert_eq!(script.wait_for_new_leader(MAX_LAG), successor);
    let commit_ts = script.put_value("new");
    script.repair(cut);
    script.advance(SECOND);

    assert_eq!(script.read_value(leader, At(commit_ts)), None);
    assert_ne!(script.get_status(REGION, leader).leader, Some(leader));
}

#[test]
fn follower_that_voted_stops_confirming_rounds_although_its_session_continues() {
    run_script(assert_vote_ends_confirmations);
}

#[test]
fn rebuilt_follower_confirms_no_claim_of_its_discarded_replica() {
    run_script_with_config(create_collection_config(), |script| {
        let cut = make_rebuild_necessary(script);
        // The follower accepts the claim first.
        let chunks = script.hold_all_messages(filters::SNAPSHOT_CHUNKS);
        script.repair(cut);
        script.advance(700 * MILLISECOND);
        script.repair(chunks);
        script.wait_for_count("replicas_created", MAX_LAG);
        script.advance(2 * SECOND);
        script.key = get_key(REGION, 1);
        assert_vote_ends_confirmations(script);
    });
}

/// Between its two terms, another leader appends a write below the first term's last barrier.
#[test]
fn reelected_leader_confirms_no_barrier_of_its_earlier_term() {
    run_script(|script| {
        let (leader, [interim, voter]) = script.get_roles();
        script.send_action(REGION, RegionAction::PreferLeader(interim));
        script.expect_message(filters::TRANSFERS);
        let inbound = script.hold_messages([interim, voter], leader, filters::ALL);
        script.hold_messages(leader, NodeSet::ALL, filters::APPEND_ACCEPTANCES);
        assert_eq!(script.wait_for_new_leader(SECOND), interim);
        script.advance(20 * MILLISECOND);
        script.hold_all_messages(filters::APPEND_ACCEPTANCES);
        script.hold_messages([interim, leader], voter, filters::APPENDS);
        let put = script.start_put("new");
        script.wait_for_count("commits", SECOND);
        put.cancel();
        let read_ts = script.fetch_timestamp();
        script.advance(450 * MILLISECOND);
        // Only a retransmission carries the write to a follower that has acknowledged nothing.
        script.wait_until(SECOND, |script| script.get_count("retransmissions") > 0);

        assert_eq!(script.get_status(REGION, leader).leader, Some(leader));
        script.repair(inbound);
        script.advance(20 * MILLISECOND);
        script.cut_power(interim);
        script.wait_until(MAX_LAG, |script| script.find_leader(REGION) == Some(leader));
        script.advance(400 * MILLISECOND);
        assert_eq!(script.read_value(leader, At(read_ts)), None);
        script.repair_all();
        script.advance(MAX_LAG);
        assert_eq!(script.read_value(leader, At(read_ts)).unwrap(), "new");
    });
}

#[test]
fn new_session_confirms_no_claim_that_it_has_not_carried_yet() {
    let mut config = create_config(3, 60);
    config.worker_counts = vec![1; 3];
    config.store_tuning.max_claims_per_round = 1;
    run_script_with_config(config, |script| {
        let (leader, followers) = script.get_roles();
        let is_led = |region: &RegionId| script.find_leader(*region) == Some(leader);
        let region = (1..=60).map(RegionId).rfind(is_led).unwrap();
        script.key = get_key(region, 0);
        script.put_value("old");
        script.advance(2 * SECOND);
        let cuts = followers.map(|follower| script.cut_links(leader, follower));
        script.advance(2 * SECOND);
        let commit_ts = script.put_value("new");

        let voter_index = usize::from(script.find_leader(region) == Some(followers[0]));
        script.repair(cuts[voter_index]);
        script.wait_for_count("session_resets", SECOND);
        script.advance(300 * MILLISECOND);
        assert_eq!(script.get_status(region, leader).leader, Some(leader));
        assert_eq!(script.read_value(leader, At(commit_ts)), None);
    });
}

#[test]
fn round_that_arrived_after_a_vote_is_not_acknowledged_without_the_revocation() {
    run_script(|script| {
        let (leader, [successor, voter]) = script.get_roles();
        let transfer = script.hold_all_messages(filters::TRANSFERS);
        script.send_action(REGION, RegionAction::PreferLeader(successor));
        script.expect_message(filters::TRANSFERS);
        script.hold_messages(successor, leader, filters::ALL);
        // The voter's round waits for this worker, while the one that owns `REGION` votes.
        let pause = script.inject(Fault::PauseWorker { store: voter, worker_index: 0 });
        script.advance(120 * MILLISECOND);
        script.hold_messages(voter, leader, filters::REGION_MESSAGES);
        script.repair(transfer);
        assert_eq!(script.wait_for_new_leader(SECOND), successor);
        let commit_ts = script.put_value("new");
        script.advance(120 * MILLISECOND);

        assert_eq!(script.get_status(REGION, leader).leader, Some(leader));
        script.repair(pause);
        while script.expect_message(filters::CHECKS).from != voter {}
        script.advance(2 * MILLISECOND);
        script.hold_messages(voter, leader, filters::CHECKS);
        script.advance(200 * MILLISECOND);
        assert_eq!(script.read_value(leader, At(commit_ts)), None);
    });
}

#[test]
fn read_index_from_before_a_restart_confirms_no_later_read() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let replies = script.hold_messages(leader, follower, filters::READ_CONFIRMATIONS);
        let first_read = script.start_read(follower, Fresh);
        script.expect_message(filters::READ_CONFIRMATIONS);
        first_read.cancel();
        script.restart_node(follower);
        script.advance(300 * MILLISECOND);
        script.hold_messages(leader, follower, filters::APPENDS);
        script.put_value("new");

        let read = script.start_read(follower, Fresh);
        script.expect_message(filters::READ_CONFIRMATIONS);
        script.repair(replies);
        assert_eq!(script.wait_for_read(read), None);
    });
}

/// A new leader's log lacks an old leader's last entries, and the old leader is elected again. The
/// entries are large, so that the other replica applies them in several steps.
#[test]
fn leader_that_commits_nothing_resolves_nothing() {
    run_script(|script| {
        let (leader, [interim, voter]) = script.get_roles();
        let cut = script.cut_links(leader, [interim, voter]);
        for key_index in 1..=6 {
            let draft = create_draft(&[get_key(REGION, key_index)], vec![0; 600_000]);
            let client = script.find_client(leader);
            let commit = script.spawn(client, async |session| session.commit(draft).await);
            script.advance(20 * MILLISECOND);
            commit.cancel();
        }
        script.hold_messages(voter, NodeSet::ALL, filters::CAMPAIGN_STARTS);
        script.hold_messages(interim, NodeSet::ALL, filters::APPENDS);
        assert_eq!(script.wait_for_new_leader(MAX_LAG), interim);
        let read_ts = script.fetch_timestamp();
        script.advance(400 * MILLISECOND);

        let stalled_ts = script.get_max_resolved_ts(REGION);
        let appends = script.hold_messages(leader, interim, filters::APPENDS);
        script.repair(cut);
        let (links, max_delay) = (Links::one_way(leader, interim), 400 * MILLISECOND);
        script.hold_messages(interim, NodeSet::ALL, filters::CAMPAIGN_STARTS);
        let get_index = |it: &Script, store| it.get_status(REGION, store).applied_index;
        script.wait_until(3 * MAX_LAG, |it| get_index(it, leader) > get_index(it, interim));
        // Without its acknowledgement, the replica receives only the first of the entries.
        let acceptances = script.hold_messages(interim, leader, filters::APPEND_ACCEPTANCES);
        let applied_index = get_index(script, interim);
        script.repair(appends);
        script.wait_until(SECOND, |it| get_index(it, interim) > applied_index);
        script.advance(250 * MILLISECOND);
        assert!(get_index(script, interim) < get_index(script, leader));
        script.key = get_key(REGION, 6);
        assert_eq!(script.read_value(interim, At(read_ts)), None);

        script.repair(acceptances);
        script.inject(Fault::DegradeLinks {
            links,
            loss_percent: 0,
            max_delay,
            is_reordering: false,
        });
        script.advance(8 * SECOND);
        assert_eq!(script.find_leader(REGION), Some(leader));
        let row = script.get(&get_key(REGION, 6), leader).unwrap();
        assert!(row.is_some() && script.get_max_resolved_ts(REGION) > stalled_ts);
    });
}

/// The successor's claim is examined before the claim responses, so the leader is still attached.
#[test]
fn leader_that_steps_down_without_waking_leaves_its_feed_group() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        let client =
            script.get_clients().into_iter().rfind(|it| is_same_zone(*it, leader)).unwrap();
        script.cut_links(client, followers);
        script.start_consumer(client, ConsumerOptions::default());
        script.advance(SECOND);
        script.hold_messages(followers, leader, filters::REGION_MESSAGES);
        // Otherwise the leader would forward the polls of the consumer.
        script.hold_messages(followers, leader, filters::REPLIES);
        let checks = followers.map(|it| script.hold_messages(it, leader, filters::CHECKS));
        let commit_ts = script.depose_leader();
        script.advance(400 * MILLISECOND);

        let successor_index = usize::from(script.find_leader(REGION) == Some(followers[1]));
        script.repair(checks[successor_index]);
        script.wait_until(SECOND, |it| it.get_status(REGION, leader).leader != Some(leader));
        assert!(script.get_status(REGION, leader).is_hibernated);
        script.advance(SECOND);
        assert!(script.get_resolved_ts(leader) < commit_ts);
        assert_eq!([At(commit_ts), Fresh].map(|it| script.read_value(leader, it)), [None, None]);
        // A replica that had stayed in its group would fail an assertion before the checkers run.
        script.restart_node(leader);
    });
}
