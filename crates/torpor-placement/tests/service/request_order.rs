//! An operator's requests that arrive late, or twice.

use std::time::Duration;

use torpor_placement::{Input, Tuning};
use torpor_proto::check::Health;
use torpor_proto::disaster::RecoveryStep;
use torpor_proto::feed::Shard;
use torpor_proto::named_feed::{ConsumerId, FeedRequest, FeedResponse, FeedUpdate, MAX_FEEDS};
use torpor_proto::operator::{OperatorRequest, OperatorResponse, RequestTime, Setting};
use torpor_proto::placement::{PlacementRequest, PlacementResponse};
use torpor_proto::{Error, ErrorCode, Key, NodeId};

use crate::mock_stores::{MockCluster, make_key};
use crate::timestamps::get_timestamp;

pub fn fetch_request_time(mock: &mut MockCluster, timeout_seconds: u64) -> RequestTime {
    let leader = mock.cluster.get_roles()[0];
    let issued_ts = get_timestamp(&mut mock.cluster, leader);
    RequestTime {
        issued_ts,
        deadline_ts: issued_ts.saturating_add(Duration::from_secs(timeout_seconds)),
    }
}

pub fn send_request_at(
    mock: &mut MockCluster,
    request: &OperatorRequest,
    time: RequestTime,
) -> Result<PlacementResponse, Error> {
    mock.send_request(PlacementRequest::OperateAt(request.clone(), time))
}

#[test]
fn late_request_undoes_no_later_one_even_if_that_changed_nothing() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    let key = make_key(1000);
    let voters = mock.find_region(&key).descriptor.voters.clone();
    let (leader, follower) = (voters[0].store, voters[1].store);
    let spare = NodeId(if leader.0 < 7 { leader.0 + 3 } else { leader.0 - 3 });
    let set_retention = |seconds| {
        OperatorRequest::UpdateSettings(vec![Setting::HistoryRetention(Duration::from_secs(
            seconds,
        ))])
    };
    for [late, later] in [
        [OperatorRequest::Drain(spare), OperatorRequest::UndoDrain(spare)],
        [OperatorRequest::Remove(spare), OperatorRequest::UndoDrain(spare)],
        [OperatorRequest::Merge(key.clone()), OperatorRequest::Split(key.clone())],
        [spare, leader].map(|to| OperatorRequest::Move { key: key.clone(), to }),
        [follower, leader].map(|to| OperatorRequest::TransferLeader { key: key.clone(), to }),
        [1, 3600].map(set_retention),
    ] {
        let [late_time, later_time] = [(); 2].map(|()| fetch_request_time(&mut mock, 60));
        send_request_at(&mut mock, &later, later_time).unwrap();
        let error = send_request_at(&mut mock, &late, late_time).unwrap_err();
        assert!(error.to_string().contains("superseded"), "{late:?}: {error}");
        // Two commands with the same goal do not supersede each other.
        send_request_at(&mut mock, &later, late_time).unwrap();
    }
}

#[test]
fn request_expires_at_its_deadline_and_at_a_failover() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let request = OperatorRequest::UpdateSettings(vec![Setting::Balancing(false)]);
    let expired = Ok(PlacementResponse::Operator(OperatorResponse::Expired));
    let [short_time, long_time] = [1, 60].map(|seconds| fetch_request_time(&mut mock, seconds));
    mock.run_for_seconds(2);
    assert_eq!(send_request_at(&mut mock, &request, short_time), expired);
    mock.cluster.restart_member(mock.cluster.get_roles()[0]);
    mock.run_for_seconds(2);
    assert_eq!(send_request_at(&mut mock, &request, long_time), expired);
    let settings = mock.send_operator_request(OperatorRequest::UpdateSettings(Vec::new()));
    assert_eq!(settings, Ok(OperatorResponse::Settings(Default::default())));
}

#[test]
fn paused_command_is_still_superseded_under_a_later_leader() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    let [drain, undo] =
        [OperatorRequest::Drain, OperatorRequest::UndoDrain].map(|it| it(NodeId(4)));
    let [drain_time, undo_time] = [(); 2].map(|()| fetch_request_time(&mut mock, 60));
    send_request_at(&mut mock, &drain, drain_time).unwrap();
    send_request_at(&mut mock, &undo, undo_time).unwrap();
    for member in mock.cluster.get_roles() {
        mock.cluster.restart_member(member);
    }
    mock.run_for_seconds(2);
    let error = send_request_at(&mut mock, &drain, drain_time).unwrap_err();
    assert!(error.to_string().contains("superseded"), "{error}");
}

fn merge_region(mock: &mut MockCluster, key: Key) {
    let response = mock.send_operator_request(OperatorRequest::ChooseMergeBoundary(key));
    let Ok(OperatorResponse::Boundary(boundary)) = response else { panic!("{response:?}") };
    mock.complete_request(OperatorRequest::Merge(boundary));
}

#[test]
fn repeated_merge_removes_no_other_boundary_after_a_restart_or_a_split() {
    for (key, split_key) in [(10, 1500), (5500, 4500)] {
        let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
        merge_region(&mut mock, make_key(key));
        let members = mock.cluster.get_roles();
        members.into_iter().for_each(|id| mock.cluster.step_member(id, vec![Input::Checkpoint]));
        mock.run_for_seconds(1);
        members.into_iter().for_each(|id| mock.cluster.restart_member(id));
        mock.run_for_seconds(3);
        merge_region(&mut mock, make_key(key));
        assert_eq!(mock.regions.len(), 9);

        mock.complete_request(OperatorRequest::Split(make_key(split_key)));
        mock.run_for_seconds(1);
        for _ in 0..2 {
            merge_region(&mut mock, make_key(key));
            assert_eq!(mock.regions.len(), 9);
        }
        merge_region(&mut mock, make_key(key + 1));
        assert_eq!(mock.regions.len(), 8);
    }
}

#[test]
fn merge_whose_record_was_dropped_removes_no_other_boundary() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    merge_region(&mut mock, make_key(2500));
    // The last key is a boundary, so it is accepted although the table is full.
    for index in (7000..8024).rev() {
        mock.send_operator_request(OperatorRequest::ChooseMergeBoundary(make_key(index))).unwrap();
    }
    let result = mock.send_operator_request(OperatorRequest::ChooseMergeBoundary(make_key(2500)));
    let (error, boundary) = (result.unwrap_err(), make_key(1000));
    assert!(
        error.to_string().contains(&format!("boundary \"{}\"", boundary.escape_ascii())),
        "{error}"
    );
    // The stores have sent no report during those requests.
    mock.run_for_seconds(1);
    merge_region(&mut mock, boundary);
    assert_eq!(mock.regions.len(), 8);
}

fn update_feed(mock: &mut MockCluster, update: FeedUpdate) -> Result<FeedResponse, ErrorCode> {
    update_named_feed(mock, "billing", update)
}

fn update_named_feed(
    mock: &mut MockCluster,
    name: &str,
    update: FeedUpdate,
) -> Result<FeedResponse, ErrorCode> {
    let request = FeedRequest::Update {
        name: name.into(),
        update,
        readable_ranges: None,
        source: Default::default(),
    };
    match mock.send_request(PlacementRequest::Feed(request)).map_err(|error| error.get_code())? {
        PlacementResponse::Feed(response) => Ok(response),
        response => panic!("{response:?}"),
    }
}

/// Creates the feed, and returns a function by which its consumer acknowledges a new timestamp.
fn start_consumer(
    mock: &mut MockCluster,
) -> impl Fn(&mut MockCluster) -> Result<FeedResponse, ErrorCode> + use<> {
    let [start_ts, session] = [(); 2].map(|()| fetch_request_time(mock, 1).issued_ts);
    let (request_ts, definition) = (start_ts, Default::default());
    update_feed(
        mock,
        FeedUpdate::Create { request_ts, definition, start_ts, allows_existing: false },
    )
    .unwrap();
    update_feed(mock, FeedUpdate::Attach { request_ts: session, shard_index: None, start: None })
        .unwrap();
    move |mock: &mut MockCluster| {
        let position = fetch_request_time(mock, 1).issued_ts.into();
        let consumer = ConsumerId { shard: Shard::ALL, session };
        update_feed(mock, FeedUpdate::Acknowledge { consumer, position })
    }
}

#[test]
fn refused_drop_defers_acknowledgements_until_its_repetition_or_briefly() {
    let mock = &mut MockCluster::start(1, Tuning::default(), 1, 10);
    let acknowledge_now = start_consumer(mock);
    let late_ts = fetch_request_time(mock, 1).issued_ts;
    for _ in 0..2 {
        mock.run_for_seconds(3);
        assert_eq!(acknowledge_now(mock), Ok(FeedResponse::Done));
        assert_eq!(
            update_feed(mock, FeedUpdate::Drop { request_ts: late_ts }),
            Err(ErrorCode::Conflict)
        );
        assert_eq!(acknowledge_now(mock), Ok(FeedResponse::Deferred));
    }
    let request_ts = fetch_request_time(mock, 1).issued_ts;
    assert_eq!(acknowledge_now(mock), Ok(FeedResponse::Deferred));
    assert_eq!(update_feed(mock, FeedUpdate::Drop { request_ts }), Ok(FeedResponse::Done));
}

#[test]
fn acknowledgements_wait_for_the_repetition_of_a_distant_caller() {
    let mock = &mut MockCluster::start(1, Tuning::default(), 1, 10);
    let acknowledge_now = start_consumer(mock);
    for expected in [Err(ErrorCode::Conflict), Ok(FeedResponse::Done)] {
        mock.run_for_seconds(1);
        let request_ts = fetch_request_time(mock, 1).issued_ts;
        mock.run_for_seconds(2);
        acknowledge_now(mock).unwrap();
        assert_eq!(update_feed(mock, FeedUpdate::Drop { request_ts }), expected);
    }
}

#[test]
fn copy_of_a_refused_request_stays_refused() {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    let key = make_key(1000);
    let to = mock.find_region(&key).descriptor.voters[1].store;
    let request = OperatorRequest::TransferLeader { key, to };
    mock.get_store(to.0).is_down = true;
    mock.run_for_seconds(3);
    let time = fetch_request_time(&mut mock, 60);
    let refusal = send_request_at(&mut mock, &request, time).unwrap_err();
    mock.get_store(to.0).is_down = false;
    mock.run_for_seconds(3);
    assert_eq!(send_request_at(&mut mock, &request, time).err(), Some(refusal));

    let time = fetch_request_time(&mut mock, 60);
    send_request_at(&mut mock, &request, time).unwrap();
}

#[test]
fn copy_of_a_refused_recovery_removes_no_store() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    [4, 5, 7].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    mock.run_for_seconds(16);
    let (lost, step) = (vec![NodeId(4), NodeId(5)], RecoveryStep::RemoveStores);
    let request = OperatorRequest::Recover { lost, step };
    let time = fetch_request_time(&mut mock, 60);
    let refusal = send_request_at(&mut mock, &request, time).unwrap_err();
    assert_eq!(refusal.get_code(), ErrorCode::InvalidArgument);
    mock.get_store(7).is_down = false;
    mock.run_for_seconds(3);
    assert_eq!(send_request_at(&mut mock, &request, time).err(), Some(refusal));

    // A step that waits keeps its timestamp.
    mock.get_store(7).report.health = Health::NoTimestamps;
    mock.run_for_seconds(2);
    let time = fetch_request_time(&mut mock, 60);
    let result = send_request_at(&mut mock, &request, time);
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    mock.get_store(7).report.health = Health::Healthy;
    mock.run_for_seconds(3);
    let response = send_request_at(&mut mock, &request, time).unwrap();
    assert!(matches!(response, PlacementResponse::Operator(OperatorResponse::Progress(_))));
}

#[test]
fn copy_of_a_refused_transfer_stays_refused_after_a_split() {
    for is_superseded in [false, true] {
        let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
        let key = make_key(1001);
        let voters = mock.find_region(&key).descriptor.voters.clone();
        let [later, request] = [0, 1].map(|index| OperatorRequest::TransferLeader {
            key: key.clone(),
            to: voters[index].store,
        });
        mock.get_store(voters[1].store.0).is_down = !is_superseded;
        mock.run_for_seconds(3);
        let time = fetch_request_time(&mut mock, 60);
        if is_superseded {
            let later_time = fetch_request_time(&mut mock, 60);
            send_request_at(&mut mock, &later, later_time).unwrap();
        }
        let refusal = send_request_at(&mut mock, &request, time).unwrap_err();
        mock.get_store(voters[1].store.0).is_down = false;
        mock.run_for_seconds(3);
        mock.complete_request(OperatorRequest::Split(key));
        assert_eq!(send_request_at(&mut mock, &request, time).err(), Some(refusal));
    }
}

fn restart_leader(mock: &mut MockCluster) {
    mock.cluster.restart_member(mock.cluster.get_roles()[0]);
    mock.run_for_seconds(5);
}

#[test]
fn region_change_that_has_begun_is_never_refused() {
    for (request_index, has_failover) in (0..4).flat_map(|it| [(it, false), (it, true)]) {
        let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
        let key = make_key(1000);
        let voters = mock.find_region(&key).descriptor.voters.clone();
        let (leader, follower) = (voters[0].store, voters[1].store);
        let spare = NodeId(if leader.0 < 7 { leader.0 + 3 } else { leader.0 - 3 });
        let request = &[
            OperatorRequest::Split(make_key(1001)),
            OperatorRequest::Merge(key.clone()),
            OperatorRequest::Move { key: key.clone(), to: spare },
            OperatorRequest::TransferLeader { key, to: follower },
        ][request_index];
        let time = fetch_request_time(&mut mock, 60);
        voters.iter().for_each(|voter| mock.get_store(voter.store.0).is_down = true);
        send_request_at(&mut mock, request, time).unwrap();
        mock.run_for_seconds(5);
        if has_failover {
            restart_leader(&mut mock);
        }
        // The second answer comes from the record of the first.
        for _ in 0..2 {
            let result = send_request_at(&mut mock, request, time);
            assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{request:?}: {result:?}");
        }
        let time = fetch_request_time(&mut mock, 60);
        let result = send_request_at(&mut mock, request, time);
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "{request:?}: {result:?}");
    }
}

#[test]
fn evacuation_that_is_refused_after_its_wait_does_not_begin_under_a_later_leader() {
    for request in [OperatorRequest::Drain, OperatorRequest::Remove].map(|it| it(NodeId(4))) {
        let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
        let time = fetch_request_time(&mut mock, 60);
        (5..10).for_each(|store| mock.get_store(store).is_down = true);
        let response = send_request_at(&mut mock, &request, time).unwrap();
        assert!(format!("{response:?}").contains("has not begun"), "{response:?}");
        mock.run_for_seconds(5);
        let result = send_request_at(&mut mock, &request, time);
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "{request:?}: {result:?}");

        (5..10).for_each(|store| mock.get_store(store).is_down = false);
        restart_leader(&mut mock);
        let expired = Ok(PlacementResponse::Operator(OperatorResponse::Expired));
        assert_eq!(send_request_at(&mut mock, &request, time), expired);
    }
}

#[test]
fn copy_of_a_refused_create_creates_no_feed() {
    let mock = &mut MockCluster::start(1, Tuning::default(), 1, 10);
    let build_creation = |mock: &mut MockCluster| {
        let (request_ts, definition) = (fetch_request_time(mock, 1).issued_ts, Default::default());
        FeedUpdate::Create { request_ts, definition, start_ts: request_ts, allows_existing: false }
    };
    let creation = build_creation(mock);
    for index in 0..MAX_FEEDS {
        update_named_feed(mock, &format!("feed-{index}"), creation.clone()).unwrap();
    }
    assert_eq!(update_feed(mock, creation.clone()), Err(ErrorCode::TooLarge));
    let request_ts = fetch_request_time(mock, 1).issued_ts;
    update_named_feed(mock, "feed-0", FeedUpdate::Drop { request_ts }).unwrap();
    assert_eq!(update_feed(mock, creation), Err(ErrorCode::TooLarge));
    let creation = build_creation(mock);
    update_feed(mock, creation).unwrap();
}
