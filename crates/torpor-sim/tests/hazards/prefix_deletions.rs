//! Prefix deletions beside writers of their keys. The history does not record a deletion, so each script
//! reads its result from a feed instead of running the checkers.

use std::rc::Rc;
use std::time::Duration;

use futures::TryStreamExt;
use torpor_feed::{FeedEvent, FeedOptions, FeedStart};
use torpor_proto::message::NodeMessage;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::Mutation;
use torpor_proto::{Error, Key, Timestamp};
use torpor_routing::{DeletePrefixOptions, DeletionCounts};
use torpor_sim::{ClusterConfig, Fault, Links, MessageFilter, Pending, TxnDraft};

use crate::disasters::{create_script_with_config, recover_regions};
use crate::fixture::*;

pub const ORIGIN: &str = "deletion";
const DELETION_COMMITS: MessageFilter = MessageFilter {
    name: "DELETION_COMMITS",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if matches!(&it.operation, RegionOperation::Commit(txn) if txn.header.origin == ORIGIN)))
    },
};

/// Returns ascending keys whose prefix is `script.key`, which is the first.
pub fn list_keys(script: &Script, key_count: usize) -> Vec<Key> {
    let build_key = |index| [&script.key[..], format!("/{index:04}").as_bytes()].concat().into();
    [script.key.clone()].into_iter().chain((1..key_count).map(build_key)).collect()
}

pub fn start_overwriting(script: &mut Script, keys: &[Key]) -> Rc<LoopStatistics> {
    let (client, draft) = (script.get_clients()[1], create_draft(keys, "hot"));
    let writer = script
        .start_loop(client, async move |session, _| session.commit(draft.clone()).await.is_ok());
    script.wait_until(SECOND, |_| writer.success_count.get() > 0);
    writer
}

fn start_deletion(
    script: &mut Script,
    start_ts: Timestamp,
    round_trip: Duration,
) -> Pending<Result<Vec<DeletionCounts>, Error>> {
    let (client, prefix) = (script.get_clients()[2], script.key.clone());
    script.inject(Fault::DelayLinks(Links::around(client), round_trip / 2));
    let options = DeletePrefixOptions { origin: ORIGIN.into(), request_ts: Some(start_ts) };
    script.spawn(client, async move |session| {
        session.get_router().delete_prefix(&prefix, options, 30 * SECOND)?.try_collect().await
    })
}

pub fn list_deleted_keys(script: &mut Script, start_ts: Timestamp) -> Vec<Key> {
    let (client, end_ts) = (script.consumer, script.fetch_timestamp());
    script.execute(client, async move |session| {
        let options = FeedOptions { start: FeedStart::After(start_ts), ..FeedOptions::default() };
        let mut feed = session.get_feed_client().subscribe(options, MAX_LAG).await.unwrap();
        let mut keys = Vec::new();
        while feed.get_resolved_ts() < end_ts {
            for event in feed.read_events().await.unwrap() {
                if let FeedEvent::Txn(txn) = event
                    && txn.header.origin == ORIGIN
                {
                    keys.extend(txn.mutations.iter().map(Mutation::key).cloned());
                }
            }
        }
        keys
    })
}

fn commit_draft(script: &mut Script, draft: TxnDraft) {
    let client = script.get_clients()[0];
    let commit = script.spawn(client, async |session| session.commit(draft).await);
    script.wait_for_commit(commit);
}

fn build_result(deleted_count: u64, kept_count: u64) -> Option<Result<Vec<DeletionCounts>, Error>> {
    Some(Ok(vec![DeletionCounts { deleted_count, kept_count }]))
}

/// Returns `key_count` written keys, and a later timestamp.
fn load_keys(script: &mut Script, key_count: usize) -> (Vec<Key>, Timestamp) {
    let keys = list_keys(script, key_count);
    commit_draft(script, create_draft(&keys, "old"));
    (keys, script.fetch_timestamp())
}

#[test]
fn distant_deletion_keeps_hot_keys_and_does_not_delay_their_writers() {
    for (hot_key_count, round_trip_ms) in [(1, 550), (1, 1500), (200, 100), (64, 1200)] {
        let mut script = Script::new(ClusterConfig::default());
        let (mut keys, start_ts) = load_keys(&mut script, hot_key_count + 2);
        let hot_keys = Vec::from_iter(keys.drain(1..=hot_key_count));
        let writer = start_overwriting(&mut script, &hot_keys);
        let deletion = start_deletion(&mut script, start_ts, round_trip_ms * MILLISECOND);
        assert_eq!(script.wait_for_task(deletion), build_result(2, hot_key_count as u64));
        let max_wait = writer.max_latency.get();
        assert!(max_wait < 100 * MILLISECOND, "a writer waited for {max_wait:?}");
        assert_eq!(list_deleted_keys(&mut script, start_ts), keys);
    }
}

/// A batch with a kept key has another read set than one without.
#[test]
fn delayed_commit_of_a_prefix_deletion_deletes_no_later_write() {
    for (has_kept_key, is_abandoned) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut script = Script::new(ClusterConfig::default());
        let (keys, start_ts) = load_keys(&mut script, 4);
        if has_kept_key {
            let new_keys = list_keys(&script, 5).split_off(4);
            commit_draft(&mut script, create_draft(&new_keys, "new"));
        }
        let commits = script.hold_all_messages(DELETION_COMMITS);
        let deletion = start_deletion(&mut script, start_ts, 10 * MILLISECOND);
        script.expect_message(DELETION_COMMITS);
        if is_abandoned {
            deletion.cancel();
        }
        script.put_value("later");
        script.delete_key(keys[1].clone());
        script.repair(commits);
        script.advance(SECOND);
        if !is_abandoned {
            assert_eq!(
                script.wait_for_task(deletion),
                build_result(2, 1 + u64::from(has_kept_key))
            );
        }
        let expected_keys = if is_abandoned { &[] } else { &keys[2..] };
        assert_eq!(list_deleted_keys(&mut script, start_ts), expected_keys);
    }
}

#[test]
fn deletion_outruns_a_writer_that_changes_another_key_in_each_round_trip() {
    let mut script = Script::new(ClusterConfig::default());
    let (keys, start_ts) = load_keys(&mut script, 1000);
    let (client, written_keys) = (script.get_clients()[1], keys.clone());
    let _writer = script.spawn(client, async move |session| {
        for key in written_keys.into_iter().cycle().step_by(377) {
            session.commit(create_draft(&[key], "new")).await.unwrap();
            session.sleep(100 * MILLISECOND).await;
        }
    });
    let deletion = start_deletion(&mut script, start_ts, 200 * MILLISECOND);
    let counts = script.wait_for_task(deletion).unwrap().unwrap()[0];
    assert_eq!(counts.deleted_count + counts.kept_count, 1000);
    assert!((1..100).contains(&counts.kept_count), "{counts:?}");
    assert_eq!(list_deleted_keys(&mut script, start_ts).len() as u64, counts.deleted_count);
}

#[test]
fn deletion_needs_no_history() {
    let mut script = Script::new(create_collection_config());
    let (keys, start_ts) = load_keys(&mut script, 4);
    commit_draft(&mut script, create_draft(&keys[2..], "new"));
    script.advance(20 * SECOND);
    let retained_ts = script.fetch_timestamp();
    let deletion = start_deletion(&mut script, start_ts, MILLISECOND);
    assert_eq!(script.wait_for_task(deletion), build_result(2, 2));
    assert_eq!(list_deleted_keys(&mut script, retained_ts), keys[..2]);
}

#[test]
fn prefix_deletion_whose_request_ts_precedes_a_recovery_ends() {
    let script = &mut create_script_with_config(create_config(6, 2));
    let (keys, (leader, [follower, _])) = (list_keys(script, 10), script.get_roles());
    let commit = script.start_commit(&keys, "old");
    let start_ts = script.wait_for_commit(commit);
    script.advance(SECOND);
    [leader, follower].into_iter().for_each(|store| _ = script.cut_power(store));
    recover_regions(script, &[leader, follower]);
    script.advance(MAX_LAG);
    script.put(&keys[5], "kept").unwrap();
    let deletion = start_deletion(script, start_ts, Duration::ZERO);
    script.advance(SECOND);
    assert_eq!(script.get_count("conflicts"), 0);
    let counts = script.wait_for_task(deletion).unwrap();
    // The script has created one more key with the prefix.
    assert_eq!(counts, Ok(vec![DeletionCounts { deleted_count: 10, kept_count: 1 }]));
}
