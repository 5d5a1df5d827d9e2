//! Prefix deletions beside writers of their keys. The history does not record a deletion, so each script
//! reads its result from a feed instead of running the checkers.

use std::rc::Rc;
use std::time::Duration;

use futures::TryStreamExt;
use torpor_proto::message::NodeMessage;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::{Condition, Expected, Mutation};
use torpor_proto::{Error, Key, Timestamp};
use torpor_routing::{
    CommitRequest, DeletePrefixOptions, FeedEvent, FeedOptions, FeedStart, ReservedWriter,
};
use torpor_sim::{ClusterConfig, Fault, Links, MessageFilter, Pending, TxnDraft};

use crate::fixture::*;

const ORIGIN: &str = "deletion";
const RESERVATIONS: MessageFilter = MessageFilter {
    name: "RESERVATIONS",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if matches!(it.operation, RegionOperation::Reserve(_))))
    },
};
const LONG_RESERVATIONS: MessageFilter = MessageFilter {
    name: "LONG_RESERVATIONS",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if matches!(&it.operation, RegionOperation::Reserve(it) if it.lifetime > SECOND)))
    },
};
const RESERVED_COMMITS: MessageFilter = MessageFilter {
    name: "RESERVED_COMMITS",
    matches: |message| {
        matches!(message, NodeMessage::Request { request, .. }
            if matches!(&**request, Request::Region(it)
                if it.required_grant.is_some() && matches!(it.operation, RegionOperation::Commit(_))))
    },
};

/// Returns ascending keys whose prefix is `script.key`, which is the first.
fn list_keys(script: &Script, key_count: usize) -> Vec<Key> {
    let build_key = |index| [&script.key[..], format!("/{index:04}").as_bytes()].concat().into();
    [script.key.clone()].into_iter().chain((1..key_count).map(build_key)).collect()
}

fn start_overwriting(script: &mut Script, keys: &[Key]) -> Rc<LoopStatistics> {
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
) -> Pending<Result<Vec<u64>, Error>> {
    let (client, prefix) = (script.get_clients()[2], script.key.clone());
    script.inject(Fault::DelayLinks(Links::around(client), round_trip / 2));
    let options = DeletePrefixOptions { origin: ORIGIN.into(), request_ts: Some(start_ts) };
    script.spawn(client, async move |session| {
        session.get_router().delete_prefix(&prefix, options, 30 * SECOND)?.try_collect().await
    })
}

fn list_deleted_keys(script: &mut Script, start_ts: Timestamp) -> Vec<Key> {
    let (client, end_ts) = (script.consumer, script.fetch_timestamp());
    script.execute(client, async move |session| {
        let options = FeedOptions { start: FeedStart::After(start_ts), ..FeedOptions::default() };
        let mut feed = session.get_router().subscribe(options, MAX_LAG).await.unwrap();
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

/// In the last case, the keys get more versions in a round trip than their leader examines.
#[test]
fn distant_deletion_passes_hot_keys_and_delays_their_writers_by_few_round_trips() {
    for (key_count, round_trip_ms, max_wait_ms) in
        [(1, 550, 650), (1, 1500, 1600), (200, 100, 200), (64, 1200, 2500)]
    {
        let mut script = Script::new(ClusterConfig::default());
        let keys = list_keys(&script, key_count);
        let writer = start_overwriting(&mut script, &keys);
        let (start_ts, round_trip) = (script.fetch_timestamp(), round_trip_ms * MILLISECOND);
        let deletion = start_deletion(&mut script, start_ts, round_trip);
        assert_eq!(script.wait_for_task(deletion), Some(Ok(vec![key_count as u64])));
        let max_wait = writer.max_latency.get();
        assert!(max_wait < max_wait_ms * MILLISECOND, "a writer waited for {max_wait:?}");
        assert_eq!(list_deleted_keys(&mut script, start_ts), keys);
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "a live deletion stalled the key")]
fn distant_deletion_delays_no_writer_beyond_an_ordinary_reservation() {
    let mut script = Script::new(ClusterConfig::default());
    let keys = list_keys(&script, 1);
    let writer = start_overwriting(&mut script, &keys);
    let start_ts = script.fetch_timestamp();
    let deletion = start_deletion(&mut script, start_ts, 1500 * MILLISECOND);
    assert_eq!(script.wait_for_task(deletion), Some(Ok(vec![1])));
    let max_wait = writer.max_latency.get();
    assert!(max_wait < 800 * MILLISECOND, "a live deletion stalled the key for {max_wait:?}");
}

/// An open bug. The deletion stops just after it has asked for a reservation of 2 s or more.
#[test]
#[should_panic(expected = "a dead deletion stalled the key")]
fn long_reservation_ends_with_its_deletion() {
    let mut script = Script::new(ClusterConfig::default());
    let keys = list_keys(&script, 1);
    let writer = start_overwriting(&mut script, &keys);
    let start_ts = script.fetch_timestamp();
    let deletion = start_deletion(&mut script, start_ts, 1500 * MILLISECOND);
    script.capture_message(LONG_RESERVATIONS, 60 * SECOND).unwrap();
    deletion.cancel();
    writer.max_latency.set(Duration::ZERO);
    script.advance(5 * SECOND);
    let max_wait = writer.max_latency.get();
    assert!(max_wait > 400 * MILLISECOND, "a wait of {max_wait:?} shows no reservation");
    assert!(max_wait < 800 * MILLISECOND, "a dead deletion stalled the key for {max_wait:?}");
}

#[test]
fn delayed_commit_of_an_abandoned_deletion_deletes_nothing() {
    let mut script = Script::new(ClusterConfig::default());
    let keys = list_keys(&script, 1);
    let writer = start_overwriting(&mut script, &keys);
    let (start_ts, commits) =
        (script.fetch_timestamp(), script.hold_all_messages(RESERVED_COMMITS));
    let deletion = start_deletion(&mut script, start_ts, 100 * MILLISECOND);
    let (sent, reservation) = script.capture_message(RESERVATIONS, MAX_LAG).unwrap();
    script.expect_message(RESERVED_COMMITS);
    deletion.cancel();
    script.put_value("later");
    let reservation_count = script.get_count("reservations");
    script.deliver_message(sent.from, sent.to, reservation);
    script.wait_until(SECOND, |script| script.get_count("reservations") > reservation_count);
    script.repair(commits);
    script.advance(SECOND);
    assert_eq!(list_deleted_keys(&mut script, start_ts), [] as [Key; 0]);
    assert!(writer.max_latency.get() < 550 * MILLISECOND, "{:?}", writer.max_latency);
}

#[test]
fn commit_whose_prefetch_outlasts_its_reservation_deletes_nothing() {
    let mut script = Script::new(ClusterConfig { cache_miss_percent: 100, ..Default::default() });
    let (client, key, exists_since) =
        (script.consumer, script.key.clone(), script.fetch_timestamp());
    let deletion = script.spawn(client, async move |session| {
        let mutations = vec![Mutation::Delete { key: key.clone() }];
        let conditions = vec![Condition { key, expected: Expected::History { exists_since } }];
        let mut writer = ReservedWriter::new(session.get_router(), MAX_LAG);
        let reservation = writer.reserve_group(&mutations).await?;
        session.sleep(380 * MILLISECOND).await;
        let request = CommitRequest { mutations, conditions, ..CommitRequest::default() };
        writer.commit_group(reservation, request).await
    });
    let leader = script.expect_message(RESERVED_COMMITS).to;
    let hang = script.inject(Fault::HangDisk(leader));
    let put = script.start_put("later");
    script.advance(150 * MILLISECOND);
    script.repair(hang);
    script.wait_for_commit(put);
    assert_eq!(script.wait_for_task(deletion), Some(Ok(None)));
    assert_eq!(script.read_value(leader, Default::default()), Some("later".into()));
}

#[test]
fn hot_key_that_is_recreated_just_before_its_reservation_remains() {
    let mut script = Script::new(ClusterConfig::default());
    let keys = list_keys(&script, 3);
    start_overwriting(&mut script, &keys);
    let (start_ts, reservations) =
        (script.fetch_timestamp(), script.hold_all_messages(RESERVATIONS));
    let deletion = start_deletion(&mut script, start_ts, 100 * MILLISECOND);
    script.expect_message(RESERVATIONS);
    script.delete_key(keys[0].clone());
    script.put_value("recreated");
    script.repair(reservations);
    assert_eq!(script.wait_for_task(deletion), Some(Ok(vec![2])));
    assert_eq!(list_deleted_keys(&mut script, start_ts), keys[1..]);
}

/// The first page ends inside the history of a recreated key.
#[test]
fn delete_at_the_start_of_a_history_of_several_pages_is_found() {
    let mut script = Script::new(ClusterConfig::default());
    let keys = list_keys(&script, 200);
    commit_draft(&mut script, create_draft(&keys, "old"));
    let start_ts = script.fetch_timestamp();
    let mutations = keys[..190].iter().map(|key| Mutation::Delete { key: key.clone() }).collect();
    commit_draft(&mut script, TxnDraft { mutations, ..TxnDraft::default() });
    (0..150).for_each(|_| commit_draft(&mut script, create_draft(&keys, "new")));
    let deletion = start_deletion(&mut script, start_ts, MILLISECOND);
    assert_eq!(script.wait_for_task(deletion), Some(Ok(vec![10])));
    assert_eq!(list_deleted_keys(&mut script, start_ts), keys[190..]);
}

#[test]
fn deletion_with_collected_history_keeps_only_the_changed_keys_and_fails() {
    let mut script = Script::new(create_collection_config());
    let keys = list_keys(&script, 4);
    commit_draft(&mut script, create_draft(&keys, "old"));
    let start_ts = script.fetch_timestamp();
    commit_draft(&mut script, create_draft(&keys[2..], "new"));
    script.advance(20 * SECOND);
    let retained_ts = script.fetch_timestamp();
    let deletion = start_deletion(&mut script, start_ts, MILLISECOND);
    let result = script.wait_for_task(deletion);
    assert!(matches!(result, Some(Err(Error::Superseded(_)))), "{result:?}");
    assert_eq!(list_deleted_keys(&mut script, retained_ts), keys[..2]);
}
