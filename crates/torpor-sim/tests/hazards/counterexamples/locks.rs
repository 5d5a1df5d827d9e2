//! What a lock must block, also when it belongs to another attempt of the same transaction.

use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::placement::ToPlacement;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::{Condition, Expected, Outcome, ReadSet};
use torpor_proto::{Key, KeyRange, NodeId};
use torpor_sim::{FaultId, MessageFilter, NodeSet, Pending, TxnDraft, filters, get_key};

use super::transactions::commit_without_resolving;
use crate::fixture::*;
use crate::region_changes::SPLIT_KEY_INDEX;

const COORDINATION_REQUESTS: MessageFilter = MessageFilter {
    name: "COORDINATION_REQUESTS",
    matches: |message| matches!(message, NodeMessage::Request { request, .. } if matches!(**request, Request::Coordinate(_))),
};
const OUTCOME_RECORDS: MessageFilter = MessageFilter {
    name: "OUTCOME_RECORDS",
    matches: |message| {
        let NodeMessage::Request { request, .. } = message else { return false };
        matches!(&**request, Request::Region(it) if matches!(it.operation, RegionOperation::RecordOutcome { .. }))
    },
};
const TIMESTAMP_REQUESTS: MessageFilter = MessageFilter {
    name: "TIMESTAMP_REQUESTS",
    matches: |message| matches!(message, NodeMessage::ToPlacement(ToPlacement::Timestamps { .. })),
};

fn create_condition(key: Key, value: &'static str) -> Condition {
    Condition { key, expected: Expected::Value(value.into()) }
}

/// Sends `draft` now and after 2 s. The first try reaches `store` at once, and its copy reaches another
/// coordinator when the returned fault is repaired.
fn start_with_two_coordinators(
    script: &mut Script,
    draft: TxnDraft,
    store: NodeId,
) -> (Pending<Vec<WriteResult>>, FaultId) {
    let requests = script.hold_all_messages(COORDINATION_REQUESTS);
    let client = script.find_client(script.leader);
    let tries = script.spawn(client, async |session| {
        session.commit_repeatedly(draft, &[Duration::ZERO, 2 * SECOND]).await
    });
    let (sent, request) = script.capture_message(COORDINATION_REQUESTS, SECOND).unwrap();
    assert_ne!(sent.to, store);
    script.deliver_message(sent.from, store, request);
    script.advance(30 * MILLISECOND);
    (tries, requests)
}

#[track_caller]
fn assert_tries_commit_once(script: &mut Script, tries: Pending<Vec<WriteResult>>) {
    let results = script.wait_for_task(tries).unwrap();
    let is_committed = matches!(results[0], Ok(Outcome::Committed(_)));
    assert!(is_committed && results[0] == results[1], "{results:?}");
}

#[test]
fn retry_is_not_answered_from_an_entry_that_never_commits() {
    run_script(|script| {
        let (leader, followers) = script.get_roles();
        script.cut_links(leader, followers);
        let (client, draft) =
            (script.consumer, create_draft(std::slice::from_ref(&script.key), "new"));
        let tries = script.spawn(client, async |session| {
            session.commit_repeatedly(draft, &[Duration::ZERO, 30 * MILLISECOND]).await
        });
        script.wait_for_count("retries_deduplicated", 100 * MILLISECOND);
        script.wait_for_new_leader(FAILOVER_TIMEOUT);
        assert_tries_commit_once(script, tries);
    });
}

#[test]
fn two_attempts_of_a_transaction_without_writes_have_one_outcome() {
    run_script(|script| {
        let (store, keys) = (script.followers[0], [script.key.clone(), get_key(NEXT_REGION, 0)]);
        script.put(&keys[1], "old").unwrap();
        let conditions = keys.map(|key| create_condition(key, "old")).into();
        let draft = TxnDraft { conditions, ..TxnDraft::default() };
        let [first_decision, second_decision] = [store, script.leader].map(|from| {
            script.hold_messages(from, NodeSet::ALL, filters::COMMIT_DECISION_REQUESTS)
        });
        let (tries, copy) = start_with_two_coordinators(script, draft, store);
        for fault in [copy, first_decision, second_decision] {
            script.repair(fault);
            script.advance(30 * MILLISECOND);
        }
        assert_tries_commit_once(script, tries);
    });
}

#[test]
fn refusal_is_not_recorded_while_another_attempt_holds_the_lock() {
    run_script(|script| {
        let (store, condition_key) = (script.followers[0], get_key(NEXT_REGION, 0));
        let conditions = vec![create_condition(condition_key.clone(), "expected")];
        let draft =
            TxnDraft { conditions, ..create_draft(std::slice::from_ref(&script.key), "new") };
        let record = script.hold_all_messages(OUTCOME_RECORDS);
        let decision = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let (tries, copy) = start_with_two_coordinators(script, draft, store);
        script.put(&condition_key, "expected").unwrap();
        for fault in [copy, record, decision] {
            script.repair(fault);
            script.advance(30 * MILLISECOND);
        }
        assert_tries_commit_once(script, tries);
    });
}

#[test]
fn child_of_a_split_blocks_writes_to_a_span_that_a_lock_has_read() {
    assert_child_blocks_write(|script, draft| {
        let spans = vec![KeyRange::from_key(&script.key)];
        draft.read_set = ReadSet { read_ts: script.fetch_timestamp(), spans };
    });
}

#[test]
fn child_of_a_split_blocks_writes_to_the_key_of_a_locks_condition() {
    assert_child_blocks_write(|script, draft| {
        draft.conditions = vec![Condition { key: script.key.clone(), expected: Expected::Absent }];
    });
}

/// `add_dependency` makes a transaction depend on `script.key`, which is then split off under its lock.
fn assert_child_blocks_write(add_dependency: impl Fn(&mut Script, &mut TxnDraft)) {
    run_script(|script| {
        script.key = get_key(NEXT_REGION, SPLIT_KEY_INDEX);
        let mut draft = create_draft(&[get_key(REGION, 1)], "reader");
        add_dependency(script, &mut draft);
        let decision = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let client = script.consumer;
        let reader = script.spawn(client, async |session| session.commit(draft).await);
        script.expect_message(filters::COMMIT_DECISION_REQUESTS);
        script.start_split_of(NEXT_REGION);
        script.wait_for_count("splits", SECOND);
        let put = script.start_put("writer");
        script.advance(300 * MILLISECOND);

        script.repair(decision);
        assert!(script.wait_for_commit(reader) < script.wait_for_commit(put));
    });
}

#[test]
fn follower_read_finds_a_lock_that_is_older_than_the_hibernation_delay() {
    let mut config = torpor_sim::ClusterConfig::default();
    config.store_tuning.hibernation_delay = 50 * MILLISECOND;
    run_script_with_config(config, |script| {
        let follower = script.leader;
        commit_without_resolving(script);
        script.advance(400 * MILLISECOND);
        assert_eq!(script.read_value(follower, torpor_routing::Freshness::Fresh).unwrap(), "both");
        assert_eq!(script.get_status(NEXT_REGION, follower).lock_count, 1);
    });
}

/// Validation takes the last unapplied version of a key for its newest.
#[test]
fn write_does_not_overtake_a_lock_that_committed_before_it() {
    run_script(|script| {
        let [resolves, _] = commit_without_resolving(script);
        let put = script.start_put("later");
        script.advance(30 * MILLISECOND);
        let acceptances = script.hold_all_messages(filters::APPEND_ACCEPTANCES);
        script.repair(resolves);
        script.advance(20 * MILLISECOND);
        let conditions = vec![create_condition(script.key.clone(), "both")];
        let draft = TxnDraft {
            conditions,
            ..create_draft(std::slice::from_ref(&script.key), "conditional")
        };
        let client = script.consumer;
        let commit = script.spawn(client, async |session| session.commit(draft).await);
        script.advance(20 * MILLISECOND);

        script.repair(acceptances);
        script.wait_for_commit(put);
        let outcome = script.wait_for_task(commit).unwrap();
        assert!(matches!(outcome, Ok(Outcome::ConditionFailed { .. })), "{outcome:?}");
    });
}

#[test]
fn commit_conflicts_with_a_lock_that_was_appended_while_it_waited_for_its_timestamp() {
    run_script(|script| {
        let ((leader, _), key) = (script.get_next_region_roles(), get_key(NEXT_REGION, 1));
        let spans = vec![KeyRange::from_key(&get_key(NEXT_REGION, 5))];
        let read_set = ReadSet { read_ts: script.put(&key, "old").unwrap(), spans };
        let draft = TxnDraft { read_set, ..create_draft(&[key], "reader") };
        let timestamps = script.hold_messages(leader, NodeSet::ALL, TIMESTAMP_REQUESTS);
        let resolves = script.hold_all_messages(filters::RESOLVE_REQUESTS);
        let client = script.get_clients()[0];
        let reader = script.spawn(client, async |session| session.commit(draft).await);
        script.advance(5 * MILLISECOND);
        let writer = script.start_cross_region_commit();
        script.wait_for_commit(writer);

        for fault in [timestamps, resolves] {
            script.repair(fault);
            script.advance(30 * MILLISECOND);
        }
        assert_eq!(script.wait_for_task(reader), Some(Ok(Outcome::Conflict)));
    });
}

#[test]
fn attempt_cannot_commit_after_one_of_its_locks_has_timed_out() {
    run_script(|script| {
        let decision = script.hold_all_messages(filters::COMMIT_DECISION_REQUESTS);
        let commit = script.start_cross_region_commit();
        script.wait_for_count("lock_timeouts", MAX_LAG);
        script.advance(200 * MILLISECOND);

        script.repair(decision);
        script.wait_for_commit(commit);
        assert!(script.get_count("locks") >= 4, "the first attempt committed");
    });
}
