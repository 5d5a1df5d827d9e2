//! Requests that a store sends through a neighbor.

use torpor_placement::{Input, MEMBER_IDS};
use torpor_proto::disaster::{Gap, GapSpan, RecoveryStep};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::{BatchId, PlacementRequest, PlacementResponse, ToPlacement};
use torpor_proto::{Error, KeyRange, NodeId, Timestamp};

use crate::balancing::start_loaded_cluster;
use crate::cluster::Cluster;
use crate::mock_stores::make_key;
use crate::timestamps::get_timestamp;

const ORIGIN: NodeId = NodeId(4);
const RELAY: NodeId = NodeId(5);

fn is_relayed_request_answered(cluster: &mut Cluster, sequence: u64) -> bool {
    let id = BatchId { incarnation: 1, sequence };
    let message = ToPlacement::Timestamps { id, count: 1 };
    cluster.step_member(
        MEMBER_IDS[0],
        vec![Input::FromStore { from: ORIGIN, relay: Some(RELAY), message }],
    );
    cluster.run_for_ms(100);
    let mut messages = cluster.routed_messages.drain(..);
    messages.any(|(to, routed)| to == RELAY && routed.remaining_nodes[..] == [ORIGIN])
}

#[test]
fn relayed_request_is_answered_until_its_origin_is_declared_lost() {
    let mut mock = start_loaded_cluster(2, 30);
    assert!(is_relayed_request_answered(&mut mock.cluster, 1));

    mock.get_store(ORIGIN.0).is_down = true;
    mock.run_for_seconds(60);
    let recover = |step| OperatorRequest::Recover { lost: vec![ORIGIN], step };
    mock.complete_request(recover(RecoveryStep::RemoveStores));
    let span = GapSpan { range: KeyRange::new(make_key(0), make_key(1)), from_ts: Timestamp::ZERO };
    let gap = Gap { spans: vec![span], to_ts: get_timestamp(&mut mock.cluster, MEMBER_IDS[0]) };
    mock.complete_request(recover(RecoveryStep::RecordGap(gap)));
    assert!(!is_relayed_request_answered(&mut mock.cluster, 2));
}

#[test]
fn store_that_reaches_only_a_member_cut_from_the_leader_is_not_declared_lost() {
    let mut mock = start_loaded_cluster(2, 30);
    let [leader, member, _] = mock.cluster.get_roles();
    mock.cluster.cut_links.extend([(leader, member), (member, leader)]);
    mock.get_store(ORIGIN.0).is_down = true;
    for _ in 0..60 {
        mock.cluster.send_store_message(ORIGIN, member, ToPlacement::Report(Default::default()));
        mock.run_for_seconds(1);
    }
    let request = OperatorRequest::Recover { lost: vec![ORIGIN], step: RecoveryStep::RemoveStores };
    let result = mock.cluster.send_request(leader, PlacementRequest::Operate(request));
    assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
}

#[test]
fn isolated_member_refuses_only_the_reads_that_must_be_current() {
    let mut mock = start_loaded_cluster(2, 30);
    let [_, member, _] = mock.cluster.get_roles();
    mock.cluster.isolate_member(member);
    mock.run_for_seconds(1);
    for (request, is_answered) in [
        (PlacementRequest::GetTopology, true),
        (PlacementRequest::GetRoutes { range: KeyRange::default(), limit: 1 }, true),
        (PlacementRequest::GetTopologyAbove(NodeId(0)), false),
        (
            PlacementRequest::GetRoutesOfRanges { ranges: vec![KeyRange::default()], limit: 1 },
            false,
        ),
    ] {
        assert_eq!(mock.cluster.send_request(member, request).is_ok(), is_answered);
    }
}

/// The leader drops the reports that such a follower forwards.
#[test]
fn store_that_reaches_only_a_delayed_follower_is_neither_up_nor_lost() {
    let mut mock = start_loaded_cluster(2, 30);
    let [leader, member, _] = mock.cluster.get_roles();
    mock.cluster.send_delays.insert(member, std::time::Duration::from_secs(1));
    mock.get_store(ORIGIN.0).is_down = true;
    for _ in 0..20 {
        mock.cluster.send_store_message(ORIGIN, member, ToPlacement::Report(Default::default()));
        mock.run_for_seconds(1);
    }
    let Ok(PlacementResponse::Status(status)) =
        mock.cluster.send_request(leader, PlacementRequest::GetStatus)
    else {
        panic!("expected a status")
    };
    assert!(status.nodes.iter().any(|node| node.info.id == ORIGIN && !node.is_up));
    let request = OperatorRequest::Recover {
        lost: vec![ORIGIN],
        step: RecoveryStep::ListRegions(Default::default()),
    };
    let result = mock.cluster.send_request(leader, PlacementRequest::Operate(request));
    assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
}
