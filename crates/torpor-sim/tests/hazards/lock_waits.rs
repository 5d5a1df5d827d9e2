//! Requests that wait for the lock of a cross-region transaction.

use torpor_proto::RegionId;
use torpor_proto::message::NodeMessage;
use torpor_proto::region::RegionAction;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::{Condition, Expected};
use torpor_routing::Freshness;
use torpor_sim::{ClusterConfig, Fault, FaultId, MessageFilter, Pending, filters, get_key};

use crate::fixture::*;

const DIRECT_OR_FORWARDED_COMMITS: MessageFilter = MessageFilter {
    name: "DIRECT_OR_FORWARDED_COMMITS",
    matches: |message| matches!(message, NodeMessage::Request { request, .. } if is_commit(request)),
};

fn is_commit(request: &Request) -> bool {
    match request {
        Request::Region(request) => matches!(request.operation, RegionOperation::Commit(_)),
        Request::Forward { request, .. } => is_commit(request),
        _ => false,
    }
}

/// Starts a cross-region transaction, which keeps its locks until the returned fault is repaired.
fn hold_locks(script: &mut Script) -> FaultId {
    let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
    script.start_cross_region_commit();
    script.expect_message(filters::COMMIT_DECISION_REQUESTS);
    decisions
}

/// Starts a one-region write to a key of [`hold_locks`], from another client.
fn start_locked_write(script: &mut Script) -> Pending<WriteResult> {
    let (client, draft) = (script.get_clients()[1], create_draft(&[get_key(REGION, 5)], "single"));
    script.spawn(client, async |session| session.commit(draft).await)
}

#[test]
fn lock_delays_no_read_at_an_earlier_timestamp() {
    run_script(|script| {
        // This transaction keeps the leader awake, so the next lock requests no timestamp.
        let decisions = script.hold_all_messages(filters::DECISION_REPLIES);
        script.start_cross_region_commit();
        script.advance(100 * MILLISECOND);
        let read_ts = script.fetch_timestamp();
        script.advance(500 * MILLISECOND);
        let commit = script.start_commit(&[script.key.clone(), get_key(NEXT_REGION, 0)], "new");
        script.wait_until(SECOND, |script| script.get_count("locks") == 4);
        script.advance(50 * MILLISECOND);
        let read = script.start_read(script.leader, Freshness::At(read_ts));
        script.wait_until(100 * MILLISECOND, |_| read.has_ended());
        assert_eq!(script.wait_for_read(read), Some("old".into()));

        script.repair(decisions);
        script.wait_for_commit(commit);
    });
}

#[test]
fn first_lock_of_a_woken_leader_waits_for_a_timestamp() {
    run_script(|script| {
        let locks = script.hold_all_messages(filters::LOCK_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.expect_message(filters::LOCK_REQUESTS);
        let timestamps = script.hold_all_messages(filters::TIMESTAMP_REPLIES);
        script.repair(locks);
        script.advance(100 * MILLISECOND);
        assert_eq!(script.get_count("locks"), 0);

        script.repair(timestamps);
        script.wait_for_commit(commit);
    });
}

#[test]
fn write_that_waits_for_a_lock_is_sent_once_and_only_to_the_leader() {
    run_script(|script| {
        let decisions = hold_locks(script);
        let write = start_locked_write(script);
        assert_eq!(script.expect_message(DIRECT_OR_FORWARDED_COMMITS).to, script.leader);
        let repetition = script.capture_message(DIRECT_OR_FORWARDED_COMMITS, 600 * MILLISECOND);
        assert!(repetition.is_none());
        assert!(!write.has_ended());

        script.repair(decisions);
        script.wait_for_commit(write);
    });
}

#[test]
fn one_region_write_passes_older_attempts_that_wait_for_the_same_lock() {
    run_script(|script| {
        let decisions = hold_locks(script);
        let attempts = [(); 3].map(|()| script.start_cross_region_commit());
        // Each transaction is refused in both regions, and then waits in one.
        script.wait_until(SECOND, |script| script.get_count("lock_waits") == 9);
        let write = start_locked_write(script);
        script.wait_for_count("lock_waits", SECOND);

        script.repair(decisions);
        let write_ts = script.wait_for_commit(write);
        for attempt in attempts {
            assert!(write_ts < script.wait_for_commit(attempt));
        }
    });
}

#[test]
fn read_modify_write_commits_at_its_second_try_behind_blind_writes() {
    run_script(|script| {
        let (clients, keys) = (script.get_clients(), [get_key(REGION, 5), get_key(NEXT_REGION, 5)]);
        let writers = [1, 1, 2, 2].map(|key_count| {
            let draft = create_draft(&keys[..key_count], "blind");
            script.start_loop(clients[0], async move |session, _| {
                session.commit(draft.clone()).await.is_ok()
            })
        });
        for key_count in [1, 2] {
            let keys = keys[..key_count].to_vec();
            // Each writer commits several times within the think duration, unless it waits.
            let update = script.spawn(clients[key_count], async move |session| {
                let mutations = create_draft(&keys, "updated").mutations;
                session.run_until_commit(&keys, 200 * MILLISECOND, mutations).await
            });
            script.wait_for_commit(update);
        }
        assert_eq!(script.get_coverage().get_count("client", "txns_conflicted"), 2);
        for writer in writers {
            assert!(
                writer.max_latency.get() < 400 * MILLISECOND,
                "a reservation was left to expire"
            );
        }
    });
}

#[test]
fn reservations_of_an_unreachable_client_stall_their_key_for_one_timeout() {
    run_script(|script| {
        let clients = script.get_clients();
        let start_update = |script: &mut Script, client| {
            script.spawn(client, async move |session| {
                let keys = [get_key(REGION, 5)];
                let mutations = create_draft(&keys, "updated").mutations;
                session.run_until_commit(&keys, 50 * MILLISECOND, mutations).await
            })
        };
        let _stalled_updates = [(); 12].map(|()| start_update(script, clients[0]));
        script.wait_until(SECOND, |script| script.get_count("reservations") >= 2);
        let update = start_update(script, clients[1]);
        script.wait_until(SECOND, |script| script.get_count("reservations") >= 5);
        let (leader, [first_follower, second_follower]) = script.get_roles();
        let cut = script.cut_links(clients[0], [leader, first_follower, second_follower]);
        script.wait_until(SECOND, |_| update.has_ended());
        script.wait_for_commit(update);
        script.repair(cut);
    });
}

#[test]
fn old_locks_cost_their_region_at_most_one_entry_per_round() {
    const LOCK_COUNT: usize = 50;
    run_script(|script| {
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let commits = Vec::from_iter((1..=LOCK_COUNT).map(|index| {
            script.start_commit(&[get_key(REGION, index), get_key(NEXT_REGION, index)], "both")
        }));
        script.advance(400 * MILLISECOND);
        assert_eq!(script.get_count("locks"), 2 * LOCK_COUNT as u64);
        // The coordinator leads `REGION`, and its queries can share a held message with a commit.
        let (leader, _) = script.get_next_region_roles();
        let before = script.get_status(NEXT_REGION, leader);
        let earlier_round_count = script.get_count("check_rounds");
        script.advance(SECOND);
        let after = script.get_status(NEXT_REGION, leader);
        let entry_count = after.applied_index.0 - before.applied_index.0;
        // This is the mean of the stores, and an entry can be in flight at either end of the second.
        let round_count = (script.get_count("check_rounds") - earlier_round_count) / 3;
        assert!(
            (1..=round_count + 2).contains(&entry_count),
            "{entry_count} entries in {round_count} rounds"
        );
        assert!(after.resolved_ts > before.resolved_ts);

        script.repair(decisions);
        commits.into_iter().for_each(|commit| _ = script.wait_for_commit(commit));
    });
}

#[test]
fn leadership_returns_only_after_a_long_queue_at_a_key_has_drained() {
    run_script(|script| {
        let (leader, [preferred, _]) = script.get_roles();
        // The restart starts a probation of 5 s.
        script.restart_node(preferred);
        script.advance(SECOND);
        script.send_action(REGION, RegionAction::PreferLeader(preferred));
        script.advance(3700 * MILLISECOND);
        let decisions = hold_locks(script);
        let writes = Vec::from_iter((1..=64).map(|index| {
            script.start_commit(&[get_key(REGION, 5), get_key(RegionId(3), index)], "queued")
        }));
        script.advance(700 * MILLISECOND);
        assert_eq!(script.find_leader(REGION), Some(leader));

        script.repair(decisions);
        writes.into_iter().for_each(|write| _ = script.wait_for_commit(write));
        assert_eq!(script.wait_for_new_leader(SECOND), preferred);
    });
}

#[test]
fn waiters_of_one_key_do_not_refuse_the_first_waiters_of_another() {
    let mut config = create_config(3, 3);
    config.store_tuning.admission_window = torpor_store::Cost::of_gets(16);
    run_script_with_config(config, |script| {
        let (hot_keys, other_keys) = ([get_key(REGION, 5)], [get_key(REGION, 6)]);
        let decisions = hold_locks(script);
        script.start_commit(&[get_key(REGION, 6), get_key(NEXT_REGION, 6)], "both");
        script.wait_until(SECOND, |script| script.get_count("locks") == 4);
        for _ in 0..100 {
            script.start_commit(&hot_keys, "hot");
        }
        script.advance(50 * MILLISECOND);
        let refusal_count = script.get_count("contention_refusals");
        assert!(refusal_count > 0, "the waiters of hot_keys have not filled the window");

        let writes = [(); 4].map(|()| script.start_commit(&other_keys, "other"));
        script.advance(50 * MILLISECOND);
        assert_eq!(script.get_count("contention_refusals"), refusal_count);
        script.start_commit(&other_keys, "excess");
        script.wait_for_count("contention_refusals", 50 * MILLISECOND);
        script.repair(decisions);
        writes.into_iter().for_each(|write| _ = script.wait_for_commit(write));
    });
}

#[test]
fn waiters_of_one_key_do_not_refuse_a_waiter_of_its_holders_other_key() {
    let mut config = create_config(3, 3);
    config.store_tuning.admission_window = torpor_store::Cost::of_gets(16);
    run_script_with_config(config, |script| {
        let keys = [get_key(REGION, 5), get_key(REGION, 6), get_key(NEXT_REGION, 5)];
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        script.start_commit(&keys, "all");
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        for _ in 0..100 {
            script.start_commit(&keys[..1], "hot");
        }
        script.advance(50 * MILLISECOND);
        assert!(script.get_count("contention_refusals") > 0, "the window is not full");

        let write = script.start_commit(&keys[1..2], "other");
        script.advance(50 * MILLISECOND);
        script.repair(decisions);
        script.wait_for_commit(write);
    });
}

#[test]
fn lock_whose_abort_overtakes_it_in_the_admission_queue_is_not_appended() {
    let mut config = ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, 4) };
    config.store_tuning.admission_window.0 = 1;
    run_script_with_config(config, |script| {
        let [first, second, shared, queued] = [1, 2, 3, 4].map(|id| get_key(RegionId(id), 1));
        assert_eq!(script.find_leader(RegionId(4)), Some(script.leader));
        // The lock of `first` fills the window of the leader of `queued`.
        let appends = script.hold_all_messages(MESSAGES_OF_REGION);
        let older = script.start_commit(&[first, shared.clone()], "older");
        script.advance(50 * MILLISECOND);
        let younger = script.start_commit(&[second, shared, queued], "younger");
        script.advance(50 * MILLISECOND);
        script.repair(appends);
        script.wait_for_commit(older);
        script.wait_for_commit(younger);
        // One for each part, and at most that of `second` in the aborted attempt.
        let lock_count = script.get_count("locks");
        assert!(lock_count <= 6, "{lock_count} locks");
    });
}

#[test]
fn lock_whose_abort_overtakes_it_during_its_prefetch_is_not_appended() {
    let config = ClusterConfig { cache_miss_percent: 100, ..create_config(3, 4) };
    run_script_with_config(config, |script| {
        let [first, second] = [1, 2].map(|key_index| get_key(NEXT_REGION, key_index));
        let [shared, uncached] = [3, 4].map(|id| get_key(RegionId(id), 1));
        assert_eq!(script.find_leader(RegionId(4)), Some(script.leader));
        let decisions = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let older = script.start_commit(&[first, shared.clone()], "older");
        script.advance(50 * MILLISECOND);

        let fault = Fault::HangDisk(script.leader);
        let hang = script.inject(fault);
        let mut draft = create_draft(&[second, shared, uncached.clone()], "younger");
        draft.conditions.push(Condition { key: uncached, expected: Expected::Absent });
        let client = script.get_clients()[0];
        let younger = script.spawn(client, async |session| session.commit(draft).await);
        script.advance(50 * MILLISECOND);
        assert_eq!(script.get_count("lock_restarts"), 1);
        script.repair(hang);
        script.advance(20 * MILLISECOND);
        // Those of `older`, and that of `second`.
        assert_eq!(script.get_count("locks"), 3);

        script.repair(decisions);
        script.wait_for_commit(older);
        script.wait_for_commit(younger);
    });
}
