//! Duplicate locks, and transactions that outlive the records about them.

use std::time::Duration;

use torpor_feed::CreateFeedOptions;
use torpor_proto::txn::{Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, RegionId, TxnId};
use torpor_routing::CommitRequest;
use torpor_routing::Freshness::At;
use torpor_sim::{
    ClusterConfig, ConsumerOptions, FaultId, FeedProgress, NodeSet, TxnDraft, filters, get_key,
};

use crate::fixture::*;

/// Commits a transaction whose lock stays in `NEXT_REGION`, on the script's `key`. Returns the faults
/// that hold the coordinator's request to resolve it, and the answers to the stores' own queries.
pub fn commit_without_resolving(script: &mut Script) -> [FaultId; 2] {
    script.key = get_key(NEXT_REGION, 5);
    script.put_value("old");
    let resolves = script.hold_all_messages(filters::RESOLVE_REQUESTS);
    let commit = script.start_cross_region_commit();
    script.wait_for_commit(commit);
    let others = script.get_stores() - script.leader;
    [resolves, script.hold_messages(NodeSet::MEMBERS, others, filters::DECISION_REPLIES)]
}

pub fn create_decision_expiry_config() -> ClusterConfig {
    let mut config = ClusterConfig::default();
    config.member_tuning.decision_retention = 100 * MILLISECOND;
    config
}

#[test]
fn duplicate_lock_of_a_resolved_attempt_commits_nothing() {
    run_script(|script| {
        let progress = FeedProgress::starting_after(script.fetch_timestamp());
        while script.expect_message(filters::CHECKS).from != script.get_next_region_roles().0 {}
        let commit = script.start_cross_region_commit();
        let (sent, lock) = script.capture_message(filters::LOCK_REQUESTS, SECOND).unwrap();
        script.wait_for_commit(commit);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, sent.to).lock_count == 0);
        script.deliver_message(sent.from, sent.to, lock);
        script.advance(500 * MILLISECOND);

        let client = script.consumer;
        script.start_consumer(client, ConsumerOptions { progress, ..ConsumerOptions::default() });
        script.advance(SECOND);
        assert_eq!(script.get_count("late_locks_dropped"), 1);
    });
}

#[test]
fn decision_outlives_its_retention_while_a_lock_is_unresolved() {
    run_script_with_config(create_decision_expiry_config(), |script| {
        commit_without_resolving(script);
        script.hold_all_messages(MESSAGES_OF_NEXT_REGION);
        script.advance(4 * SECOND);
        assert_eq!(script.get_status(NEXT_REGION, script.leader).lock_count, 1);
    });
}

#[test]
fn read_does_not_take_an_expired_attempt_for_an_aborted_one() {
    run_script_with_config(create_decision_expiry_config(), |script| {
        let (leader, follower) = script.get_next_region_roles();
        let [resolves, decisions] = commit_without_resolving(script);
        script.wait_until(SECOND, |it| it.get_status(NEXT_REGION, follower).lock_count == 1);
        let queries = script.hold_messages(follower, NodeSet::MEMBERS, filters::ALL);
        // Otherwise the follower would resolve the lock, and its engine would give the right value.
        script.hold_messages(leader, follower, filters::APPENDS);
        let read = script.start_get(&get_key(NEXT_REGION, 5), follower);
        script.wait_for_count("read_lock_queries", SECOND);
        script.advance(250 * MILLISECOND);
        script.repair(resolves);
        script.advance(20 * MILLISECOND);
        // The coordinator's next batch finalizes the attempt, whose record is then dropped.
        let commit = script.start_commit(&[get_key(REGION, 0), get_key(NEXT_REGION, 0)], "next");
        script.wait_for_commit(commit);
        assert_eq!(script.get_count("reads_refused"), 0);
        script.repair(queries);
        script.repair(decisions);
        // This ends before the read times out, so the refusal is that of the expired attempt.
        script.wait_for_count("reads_refused", 20 * MILLISECOND);
        assert_eq!(script.get_count("reads_refused"), 1);

        script.repair_all();
        assert_eq!(script.wait_for_read(read).unwrap(), "both");
    });
}

#[test]
fn snapshot_below_the_gc_safe_point_conflicts_with_a_collected_deletion() {
    run_script_with_config(create_collection_config(), |script| {
        let read_ts = script.fetch_timestamp();
        assert_eq!(script.read_value(script.leader, At(read_ts)).unwrap(), "old");
        script.delete_key(script.key.clone());
        script.advance(15 * SECOND);

        let read_set = ReadSet { read_ts, spans: vec![KeyRange::from_key(&script.key)] };
        let draft = TxnDraft { read_set, ..create_draft(&[get_key(REGION, 1)], "stale") };
        let client = script.consumer;
        let outcome = script.execute(client, async |session| session.commit(draft).await);
        assert_eq!(outcome, Ok(Outcome::Conflict));
    });
}

#[test]
fn retry_after_its_record_is_collected_executes_nothing() {
    run_script_with_config(create_collection_config(), |script| {
        let (client, draft) = (script.consumer, create_draft(&[get_key(RegionId(1), 1)], "once"));
        let results = script.execute(client, async |session| {
            session.commit_repeatedly(draft, &[Duration::ZERO, 20 * SECOND]).await
        });
        assert!(matches!(results[..], [Ok(_), Err(Error::OutcomeUnknown(_))]), "{results:?}");
    });
}

/// Returns the keys of a one-region transaction, and those of one across regions.
fn list_key_sets() -> [Vec<Key>; 2] {
    [vec![get_key(REGION, 1)], vec![get_key(REGION, 2), get_key(NEXT_REGION, 2)]]
}

/// Sends a request that the history does not record, so the checkers fail if it writes anything.
fn assert_refused(script: &mut Script, request: CommitRequest, expected_text: &str) {
    let client = script.consumer;
    let result =
        script.execute(client, async |session| session.get_router().commit(request, SECOND).await);
    assert!(
        matches!(&result, Err(Error::InvalidArgument(text)) if text.contains(expected_text)),
        "{result:?}"
    );
}

#[test]
fn read_set_with_a_future_timestamp_is_refused() {
    run_script(|script| {
        for keys in list_key_sets() {
            let read_ts = script.fetch_timestamp().saturating_add(60 * SECOND);
            let read_set = ReadSet { read_ts, spans: vec![KeyRange::from_key(&keys[0])] };
            let mutations = create_draft(&keys, "unchecked").mutations;
            assert_refused(
                script,
                CommitRequest { mutations, read_set, ..Default::default() },
                "future",
            );
        }
    });
}

#[test]
fn identity_that_is_reused_with_other_contents_is_refused() {
    run_script(|script| {
        for keys in list_key_sets() {
            let (id, first_try_ms) =
                (TxnId([keys.len() as u8; 16]), script.fetch_timestamp().physical_ms());
            let draft =
                TxnDraft { identity: Some((id, first_try_ms)), ..create_draft(&keys, "first") };
            let client = script.consumer;
            let results = script.execute(client, async |session| {
                session.commit_repeatedly(draft, &[Duration::ZERO, SECOND]).await
            });
            assert!(results[0].is_ok() && results[0] == results[1], "{results:?}");

            let mutations = create_draft(&keys, "second").mutations;
            let (id, first_try_ms) = (Some(id), Some(first_try_ms));
            let request = CommitRequest { mutations, id, first_try_ms, ..Default::default() };
            assert_refused(script, request, "other contents");
        }
    });
}

#[test]
fn scan_below_a_range_safe_point_conflicts_with_a_collected_change() {
    assert_collected_change_conflicts(1);
}

/// The validation reads the change index instead of so many rows.
#[test]
fn long_scan_below_a_range_safe_point_conflicts_with_a_collected_change() {
    assert_collected_change_conflicts(5000);
}

/// The scanned span has `row_count` rows, of which the last one changes.
fn assert_collected_change_conflicts(row_count: usize) {
    run_script_with_config(create_collection_config(), |script| {
        let (client, ranges) =
            (script.consumer, vec![KeyRange::from_key(&get_key(NEXT_REGION, 0))]);
        let mut options = CreateFeedOptions::default();
        options.definition.ranges = ranges;
        script
            .execute(client, async |it| {
                it.get_feed_client().create_feed("late", options, None, SECOND).await
            })
            .unwrap();
        let create_key = |index: usize| [&script.key[..], &index.to_be_bytes()].concat().into();
        let keys = Vec::from_iter((0..row_count).map(create_key));
        let commit = script.start_commit(&keys, "old");
        script.wait_for_commit(commit);
        let read_ts = script.fetch_timestamp();
        script.put(&keys[row_count - 1], "concurrent").unwrap();
        script.advance(15 * SECOND);

        let spans = vec![KeyRange::new(get_key(REGION, 0), get_key(REGION, 9))];
        let read_set = ReadSet { read_ts, spans };
        let draft = TxnDraft { read_set, ..create_draft(&[get_key(REGION, 0)], "stale") };
        let outcome = script.execute(client, async |session| session.commit(draft).await);
        assert_eq!(outcome, Ok(Outcome::Conflict));
    });
}
