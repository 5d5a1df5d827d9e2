//! The reserved writes of an import, beside other writers of their keys. The scripts write deletes, and
//! read their result from a feed.

use std::time::Duration;

use torpor_proto::message::NodeMessage;
use torpor_proto::request::{RegionOperation, Request};
use torpor_proto::txn::{Condition, Expected, Mutation};
use torpor_proto::{Error, Key};
use torpor_routing::{CommitRequest, ReservedWriter};
use torpor_sim::{ClusterConfig, Fault, Links, MessageFilter, Pending};

use crate::fixture::*;
use crate::prefix_deletions::{ORIGIN, list_deleted_keys, list_keys, start_overwriting};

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

fn start_deletion(
    script: &mut Script,
    keys: &[Key],
    round_trip: Duration,
) -> Pending<Result<(), Error>> {
    let client = script.get_clients()[2];
    script.inject(Fault::DelayLinks(Links::around(client), round_trip / 2));
    let mut deletes = Vec::from_iter(keys.iter().map(|key| Mutation::Delete { key: key.clone() }));
    script.spawn(client, async move |session| {
        let mut writer = ReservedWriter::new(session.get_router(), 30 * SECOND);
        while !deletes.is_empty() {
            let reservation = writer.reserve_group(&deletes).await?;
            let key_count = reservation.key_count;
            let (mutations, origin) = (deletes[..key_count].to_vec(), ORIGIN.into());
            let request = CommitRequest { mutations, origin, ..CommitRequest::default() };
            if writer.commit_group(reservation, request).await?.is_some() {
                deletes.drain(..key_count);
            }
        }
        Ok(())
    })
}

#[test]
fn distant_deletion_passes_hot_keys_and_delays_their_writers_by_few_round_trips() {
    for (key_count, round_trip_ms, max_wait_ms) in
        [(1, 550, 650), (1, 1500, 1600), (200, 100, 200), (64, 1200, 2500)]
    {
        let mut script = Script::new(ClusterConfig::default());
        let keys = list_keys(&script, key_count);
        let writer = start_overwriting(&mut script, &keys);
        let (start_ts, round_trip) = (script.fetch_timestamp(), round_trip_ms * MILLISECOND);
        let deletion = start_deletion(&mut script, &keys, round_trip);
        assert_eq!(script.wait_for_task(deletion), Some(Ok(())));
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
    let deletion = start_deletion(&mut script, &keys, 1500 * MILLISECOND);
    assert_eq!(script.wait_for_task(deletion), Some(Ok(())));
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
    let deletion = start_deletion(&mut script, &keys, 1500 * MILLISECOND);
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
    let deletion = start_deletion(&mut script, &keys, 100 * MILLISECOND);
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
    let (client, key, absent_key) =
        (script.consumer, script.key.clone(), list_keys(&script, 2).remove(1));
    let deletion = script.spawn(client, async move |session| {
        let mutations = vec![Mutation::Delete { key }];
        let conditions = vec![Condition { key: absent_key, expected: Expected::Absent }];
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
