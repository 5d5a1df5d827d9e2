//! Timestamps that are used although they are stale, or have not been issued.

use torpor_proto::txn::{Condition, Expected, ReadSet};
use torpor_proto::{KeyRange, NodeId, RegionId};
use torpor_routing::Freshness::{At, FreshSnapshot};
use torpor_sim::{Fault, NodeSet, TxnDraft, filters, get_key};

use crate::fixture::*;

#[test]
fn deposed_placement_leader_issues_no_timestamp() {
    for hears_follower in [false, true] {
        run_script(|script| {
            let member = script.get_placement_leader().unwrap();
            let store = script.get_stores().iter().find(|it| is_same_zone(*it, member)).unwrap();
            let is_elsewhere = |region: &RegionId| script.find_leader(*region) != Some(store);
            script.key = get_key([REGION, NEXT_REGION].into_iter().find(is_elsewhere).unwrap(), 0);
            script.put_value("old");
            script.advance(30 * MILLISECOND);
            let pause_time = script.get_time();
            let pauses = [member, store].map(|node| script.inject(Fault::PauseProcess(node)));
            let cut = script.cut_links(member, NodeSet::MEMBERS);
            script.wait_until(SECOND, |script| script.get_placement_leader() != Some(member));
            // The write must be quick: a leader issues nothing once its bound is a second old.
            let successor = script.get_placement_leader().unwrap();
            script.put_value("new");

            assert!(
                script.get_time() - pause_time < SECOND,
                "{:?}",
                script.get_time() - pause_time
            );
            script.cut_links([member, store], successor);
            script.cut_links(store, NodeSet::MEMBERS - member);
            if hears_follower {
                script.repair(cut);
            }
            pauses.into_iter().for_each(|pause| script.repair(pause));
            assert_ne!(script.read_value(store, FreshSnapshot).unwrap_or_default(), "old");
        });
    }
}

#[test]
fn duplicate_answer_gives_no_timestamp_to_a_later_batch() {
    run_script(|script| {
        let follower = script.followers[0];
        let mut replies =
            std::iter::from_fn(|| script.capture_message(filters::TIMESTAMP_REPLIES, SECOND));
        let (sent, reply) = replies.find(|(sent, _)| sent.to == follower).unwrap();
        script.put_value("new");
        let held = script.hold_messages(NodeSet::MEMBERS, follower, filters::TIMESTAMP_REPLIES);

        let read = script.start_read(follower, FreshSnapshot);
        script.advance(10 * MILLISECOND);
        script.deliver_message(sent.from, follower, reply);
        script.advance(10 * MILLISECOND);
        script.repair(held);
        assert_eq!(script.wait_for_read(read).unwrap(), "new");
    });
}

/// Holds the timestamps of `store` from an instant at which it has requested none.
fn hold_next_timestamps(script: &mut Script, store: NodeId) -> torpor_sim::FaultId {
    while script.expect_message(filters::CHECKS).from != store {}
    script.hold_messages(NodeSet::MEMBERS, store, filters::TIMESTAMP_REPLIES)
}

#[test]
fn timestamp_of_a_failed_request_is_not_given_to_the_next_one() {
    run_script(|script| {
        let timestamps = hold_next_timestamps(script, script.leader);
        let failed_put = script.start_put("failed");
        script.expect_message(filters::TIMESTAMP_REPLIES);
        script.advance(5 * MILLISECOND);
        failed_put.cancel();
        script.start_split();
        script.wait_for_count("splits", SECOND);
        let earlier_ts = script.put(&get_key(NEXT_REGION, 0), "earlier").unwrap();

        let put = script.start_put("later");
        script.advance(10 * MILLISECOND);
        script.repair(timestamps);
        assert!(script.wait_for_commit(put) > earlier_ts);
    });
}

/// An incremental snapshot relies on this: it starts above the follower's newest commit.
#[test]
fn write_commits_above_a_lock_that_was_resolved_while_its_timestamp_was_in_transit() {
    run_script(|script| {
        let (leader, follower) = script.get_next_region_roles();
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, follower).lock_count == 1);
        let timestamps = hold_next_timestamps(script, leader);
        let put = script.start_commit(&[get_key(NEXT_REGION, 0)], "late");
        script.advance(10 * MILLISECOND);
        script.repair(decisions);
        script.wait_for_commit(commit);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, follower).lock_count == 0);

        script.cut_links(follower, script.get_stores());
        script.repair(timestamps);
        script.wait_for_commit(put);
        script.advance(3 * SECOND);
        assert_eq!(script.get_count("timestamps_discarded"), 1);
    });
}

#[test]
fn read_at_a_future_timestamp_is_refused() {
    run_script(|script| {
        let future_ts = script.fetch_timestamp().saturating_add(SECOND);
        let value = script.read_value(script.leader, At(future_ts));
        assert!(script.put_value("new") < future_ts);
        assert_eq!(value, None);
    });
}

#[test]
fn write_commits_above_a_later_lock_that_has_met_its_condition() {
    run_script(|script| {
        let ((leader, _), key) = (script.get_next_region_roles(), get_key(NEXT_REGION, 1));
        script.put(&key, "old").unwrap();
        let condition =
            Condition { key: get_key(NEXT_REGION, 5), expected: Expected::Value("both".into()) };
        let draft = TxnDraft { conditions: vec![condition], ..create_draft(&[key], "conditional") };
        let timestamps = hold_next_timestamps(script, leader);
        let client = script.get_clients()[0];
        let put = script.spawn(client, async |session| session.commit(draft).await);
        script.advance(10 * MILLISECOND);
        // The lock overtakes the write, whose timestamp is in transit.
        let commit = script.start_cross_region_commit();
        let lock_commit_ts = script.wait_for_commit(commit);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, leader).lock_count == 0);

        script.repair(timestamps);
        assert!(script.wait_for_commit(put) > lock_commit_ts);
        assert_eq!(script.get_count("timestamps_discarded"), 1);
    });
}

#[test]
fn write_that_arrives_during_a_read_lock_commits_above_the_reader() {
    run_script(|script| {
        let (leader, follower) = script.get_next_region_roles();
        script.key = get_key(NEXT_REGION, 0);
        let read_ts = script.put_value("old");
        let read_set = ReadSet { read_ts, spans: vec![KeyRange::from_key(&script.key)] };
        let draft = TxnDraft { read_set, ..create_draft(&[get_key(REGION, 1)], "reader") };
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let client = script.consumer;
        let reader = script.spawn(client, async |session| session.commit(draft).await);
        assert_ne!(script.expect_message(filters::COMMIT_DECISION_REQUESTS).from, leader);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, follower).lock_count == 1);
        let timestamps = hold_next_timestamps(script, leader);
        let put = script.start_put("new");
        script.advance(10 * MILLISECOND);
        script.repair(decisions);
        let reader_ts = script.wait_for_commit(reader);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, leader).lock_count == 0);

        script.repair(timestamps);
        assert!(script.wait_for_commit(put) > reader_ts);
    });
}
