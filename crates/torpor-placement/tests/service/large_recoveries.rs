//! The steps of a recovery stay small, and outlast the load that they cause.

use torpor_placement::Tuning;
use torpor_proto::check::Health;
use torpor_proto::disaster::{Gap, GapSpan, RecoveryStep};
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::{Error, Key, KeyRange, NodeId, Timestamp, codec};

use crate::directory::create_regions;
use crate::mock_stores::MockCluster;

const MAX_REPLY_BYTES: usize = 5 << 20;

fn build_long_key(index: usize) -> Key {
    format!("{index:04000}").into()
}

fn lose_stores(mock: &mut MockCluster) {
    [4, 5].into_iter().for_each(|store| mock.get_store(store).is_down = true);
    mock.run_for_seconds(16);
}

fn send_step(mock: &mut MockCluster, step: RecoveryStep) -> Result<OperatorResponse, Error> {
    mock.send_operator_request(OperatorRequest::Recover { lost: vec![NodeId(4), NodeId(5)], step })
}

#[test]
fn pages_of_lost_regions_with_long_keys_are_small_and_complete() {
    let mut mock = MockCluster::start_without_regions(1, Tuning::default(), 1);
    create_regions(&mut mock.cluster, &Vec::from_iter((1..1500).map(build_long_key)));
    lose_stores(&mut mock);
    let (mut region_count, mut next_key) = (0, Some(Key::new()));
    while let Some(key) = next_key {
        let response = send_step(&mut mock, RecoveryStep::ListRegions(key)).unwrap();
        assert!(codec::encode(&response).len() < MAX_REPLY_BYTES);
        let OperatorResponse::LostRegions(page) = response else { panic!("expected a page") };
        (region_count, next_key) = (region_count + page.regions.len(), page.next_key);
    }
    assert_eq!(region_count, 1500);
}

#[test]
fn long_list_of_gaps_is_small_and_covers_every_span() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    lose_stores(&mut mock);
    send_step(&mut mock, RecoveryStep::RemoveStores).unwrap();
    let build_span = |index: usize| GapSpan {
        range: KeyRange::new(build_long_key(2 * index), build_long_key(2 * index + 1)),
        from_ts: Timestamp(2000 - index as u64),
    };
    let gaps = Vec::from_iter((0..10).map(|index| Gap {
        spans: (128 * index..128 * (index + 1)).map(build_span).collect(),
        to_ts: Timestamp(3000 + index as u64),
    }));
    for gap in &gaps {
        send_step(&mut mock, RecoveryStep::RecordGap(gap.clone())).unwrap();
    }
    let responses = [
        mock.send_operator_request(OperatorRequest::ListGaps(vec![KeyRange::default()])),
        send_step(&mut mock, RecoveryStep::ListEarlierGaps),
    ];
    for response in responses.map(Result::unwrap) {
        assert!(codec::encode(&response).len() < MAX_REPLY_BYTES);
        let OperatorResponse::Gaps(listed_gaps) = response else { panic!("expected gaps") };
        assert_eq!(listed_gaps.len(), gaps.len());
        for (gap, listed) in gaps.iter().zip(listed_gaps) {
            let is_covered = |span: &GapSpan| {
                let mut spans = listed.spans.iter();
                spans.any(|it| it.range.contains_range(&span.range) && it.from_ts <= span.from_ts)
            };
            assert!(listed.to_ts == gap.to_ts && gap.spans.iter().all(is_covered));
        }
    }
    let request = OperatorRequest::ListGaps(vec![KeyRange::new("", build_long_key(256))]);
    assert!(mock.send_operator_request(request) == Ok(OperatorResponse::Gaps(gaps[..1].to_vec())));
}

#[test]
fn recovery_waits_for_a_successor_that_is_unhealthy() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 10);
    mock.get_store(7).report.health = Health::NoTimestamps;
    lose_stores(&mut mock);
    let result = send_step(&mut mock, RecoveryStep::RemoveStores);
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    mock.get_store(7).report.health = Health::Healthy;
    mock.run_for_seconds(2);
    send_step(&mut mock, RecoveryStep::RemoveStores).unwrap();
}
