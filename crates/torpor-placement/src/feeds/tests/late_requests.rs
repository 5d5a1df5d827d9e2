//! Requests that arrive after later ones, and consumers that must fence nobody.

use super::*;

/// Returns a feed with a consumer, and a drop and a seek that have been issued but not applied.
fn issue_drop_and_seek() -> (Fixture, ConsumerId, [FeedUpdate; 2]) {
    let mut fixture = Fixture::new();
    fixture.create_feed(100, FeedDefinition::default()).unwrap();
    let consumer = fixture.attach_consumer(Shard::ALL, None).unwrap();
    let drop = FeedUpdate::Drop { request_ts: fixture.issue_request_ts() };
    let seek = fixture.build_seek(150);
    (fixture, consumer, [drop, seek])
}

#[test]
fn late_drop_or_seek_keeps_a_later_consumer() {
    let (mut fixture, _, late_updates) = issue_drop_and_seek();
    let consumer = fixture.attach_consumer(Shard::ALL, None).unwrap();
    for update in late_updates {
        assert_eq!(fixture.apply_update(&update), Err(ErrorCode::Fenced));
    }
    assert_eq!(fixture.acknowledge_ts(consumer, 300), Ok(()));
}

#[test]
fn late_drop_or_seek_keeps_a_later_acknowledgement_of_an_earlier_consumer() {
    let (mut fixture, consumer, late_updates) = issue_drop_and_seek();
    fixture.acknowledge_ts(consumer, 300).unwrap();
    fixture.reload_image();
    for update in late_updates {
        assert_eq!(fixture.apply_update(&update), Err(ErrorCode::Conflict));
    }
    assert_eq!(fixture.get_acknowledged_ts(), build_ts(300));
}

#[test]
fn earlier_acknowledgement_refuses_no_drop_or_seek() {
    for index in 0..2 {
        let (mut fixture, consumer, _) = issue_drop_and_seek();
        fixture.acknowledge_ts(consumer, 300).unwrap();
        let updates =
            [FeedUpdate::Drop { request_ts: fixture.issue_request_ts() }, fixture.build_seek(150)];
        assert_eq!(fixture.apply_update(&updates[index]), Ok(()));
        assert!(fixture.acknowledge_ts(consumer, 400).is_err());
    }
}

#[test]
fn late_drop_keeps_a_feed_after_a_later_seek_or_create() {
    let (mut fixture, _, [drop, seek]) = issue_drop_and_seek();
    fixture.apply_update(&seek).unwrap();
    assert_eq!(fixture.apply_update(&drop), Err(ErrorCode::InvalidArgument));

    let (mut fixture, _, [drop, _]) = issue_drop_and_seek();
    let (request_ts, definition) = (fixture.issue_request_ts(), Arc::default());
    let create =
        FeedUpdate::Create { request_ts, definition, start_ts: request_ts, allows_existing: true };
    fixture.apply_update(&create).unwrap();
    fixture.reload_image();
    assert_eq!(fixture.apply_update(&drop), Err(ErrorCode::InvalidArgument));
    assert_eq!(fixture.get_acknowledged_ts(), build_ts(100));
}

#[test]
fn late_drop_in_a_log_of_format_3_is_replayed_as_it_was_applied() {
    let (mut fixture, _, [drop, _]) = issue_drop_and_seek();
    fixture.attach_consumer(Shard::ALL, None).unwrap();
    fixture.state.apply_command(Command::UpdateFeed { name: NAME.into(), update: drop });
    assert_eq!(fixture.state.feeds.list_feeds().count(), 0);
}

#[test]
fn late_create_restores_no_feed_whose_drop_record_has_expired() {
    let mut fixture = Fixture::new();
    let create = fixture.build_create(900, FeedDefinition::default());
    fixture.apply_update(&create).unwrap();
    let request_ts = fixture.issue_request_ts();
    fixture.apply_update(&FeedUpdate::Drop { request_ts }).unwrap();
    fixture.state.timestamp_bound = build_ts(1700);
    fixture.collect_history(100);
    assert_eq!(fixture.apply_update(&create), Err(ErrorCode::Conflict));
}

#[test]
fn resumed_session_holds_an_earlier_start_or_is_refused() {
    let mut fixture = Fixture::new();
    fixture.create_feed(100, FeedDefinition::default()).unwrap();
    let consumer = fixture.attach_consumer(Shard::ALL, None).unwrap();
    fixture.acknowledge_ts(consumer, 500).unwrap();
    let [held, collected] = [200, 199].map(|start_s| FeedUpdate::Attach {
        request_ts: consumer.session,
        shard_index: None,
        start: Some(build_target(start_s)),
    });
    assert_eq!(fixture.apply_update(&held), Ok(()));
    assert_eq!(fixture.collect_history(900), 200);
    assert_eq!(fixture.apply_update(&collected), Err(ErrorCode::TooOld));
}

#[test]
fn consumer_that_would_end_before_its_start_is_not_admitted() {
    let mut fixture = Fixture::new();
    fixture.create_feed(100, FeedDefinition::default()).unwrap();
    let mut request = build_consume_request(fixture.issue_request_ts(), false);
    request.until_ts = Some(build_ts(99));
    assert_eq!(admit_consumer(&fixture, &request), Err(ErrorCode::InvalidArgument));
    request.start = Some(build_target(99));
    assert_eq!(admit_consumer(&fixture, &request), Ok(()));
}

#[test]
fn create_does_not_follow_a_later_drop_of_the_absent_feed() {
    let mut fixture = Fixture::new();
    fixture.state.directory.version.active = Version::V6;
    let late_create = fixture.build_create(900, FeedDefinition::default());
    let request_ts = fixture.issue_request_ts();
    fixture.apply_update(&FeedUpdate::Drop { request_ts }).unwrap();
    assert_eq!(fixture.apply_update(&late_create), Err(ErrorCode::InvalidArgument));
    assert_eq!(fixture.create_feed(900, FeedDefinition::default()), Ok(()));
}
