//! Requests that a store sends through a neighbor.

use torpor_placement::MEMBER_IDS;
use torpor_proto::disaster::{Gap, GapSpan, RecoveryStep};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::placement::{BatchId, FromPlacement, ToPlacement};
use torpor_proto::{KeyRange, NodeId, Timestamp, codec};

use crate::balancing::start_loaded_cluster;
use crate::cluster::Cluster;
use crate::mock_stores::make_key;
use crate::timestamps::get_timestamp;

const ORIGIN: NodeId = NodeId(4);
const RELAY: NodeId = NodeId(5);

fn is_relayed_request_answered(cluster: &mut Cluster, sequence: u64) -> bool {
    let id = BatchId { incarnation: 1, sequence };
    let payload = codec::encode(&ToPlacement::Timestamps { id, count: 1 });
    cluster.store_messages.clear();
    cluster.send_store_message(
        RELAY,
        MEMBER_IDS[0],
        ToPlacement::Relayed { origin: ORIGIN, payload },
    );
    cluster.run_for_ms(100);
    let mut messages = cluster.store_messages.drain(..);
    messages.any(|it| matches!(it, (RELAY, FromPlacement::Relayed { origin: ORIGIN, .. })))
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
