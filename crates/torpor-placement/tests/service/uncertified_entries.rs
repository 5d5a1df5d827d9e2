//! What two members withhold while no store certifies their positions.

use torpor_placement::{Member, Tuning};
use torpor_proto::NodeId;
use torpor_proto::placement::{FromPlacement, StoreReport, ToPlacement};

use crate::cluster::Cluster;
use crate::mock_stores::MockCluster;
use crate::replacement::join_member;
use crate::timestamps::get_timestamp;

/// The log records of a vote, without those of a new leader's entries.
const MAX_VOTE_BYTES: usize = 32;

/// Returns the leader, its follower and the failed member.
fn start_without_third_member() -> (Cluster, [NodeId; 3]) {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 10);
    mock.run_for_seconds(3);
    let roles = mock.cluster.get_roles();
    mock.cluster.crash_member(roles[2]);
    mock.cluster.run_for_ms(3000);
    (mock.cluster, roles)
}

fn get_member(cluster: &mut Cluster, id: NodeId) -> &Member {
    cluster.get_node(id).member.as_ref().unwrap()
}

#[test]
fn leader_that_is_elected_during_a_replacement_replicates_once_the_votes_are_certified() {
    let (mut cluster, [leader, follower, lost]) = start_without_third_member();
    join_member(&mut cluster, leader, 1000, lost, None).unwrap();
    cluster.run_for_ms(500);
    cluster.can_certify = false;
    cluster.crash_member(leader);
    cluster.run_for_ms(100);
    let previous_ts = get_member(&mut cluster, follower).estimate_current_ts();
    let record_counts = [leader, follower].map(|id| (id, cluster.get_node(id).records.len()));
    cluster.restart_member(leader);
    for can_certify in [false, true] {
        cluster.can_certify = can_certify;
        cluster.run_for_ms(3000);
        let byte_counts =
            record_counts.map(|(id, count)| cluster.get_node(id).records[count..].concat().len());
        assert_eq!(
            byte_counts.iter().all(|count| *count > MAX_VOTE_BYTES),
            can_certify,
            "{byte_counts:?}"
        );
        let current_ts = get_member(&mut cluster, follower).estimate_current_ts();
        assert_eq!(current_ts > previous_ts, can_certify);
    }
}

#[test]
fn uncertified_join_is_not_answered_although_the_predecessor_stays_down() {
    let (mut cluster, [leader, _, lost]) = start_without_third_member();
    for can_certify in [false, true] {
        cluster.can_certify = can_certify;
        let mut results = (0..30).map(|_| join_member(&mut cluster, leader, 1000, lost, None));
        assert_eq!(results.any(|result| result.is_ok()), can_certify);
    }
}

#[test]
fn uncertified_replacement_does_not_end_although_the_predecessor_stays_down() {
    let (mut cluster, [leader, _, lost]) = start_without_third_member();
    let successor = join_member(&mut cluster, leader, 1000, lost, None).unwrap();
    cluster.can_certify = false;
    cluster.restart_member(successor);
    for can_certify in [false, true] {
        cluster.can_certify = can_certify;
        cluster.run_for_ms(30_000);
        assert_eq!(get_member(&mut cluster, successor).is_joining(), !can_certify);
    }
}

#[test]
fn successor_applies_no_uncertified_entry() {
    let (mut cluster, [leader, _, lost]) = start_without_third_member();
    let successor = join_member(&mut cluster, leader, 1000, lost, None).unwrap();
    cluster.can_certify = false;
    cluster.run_for_ms(10);
    let safe_ts = get_member(&mut cluster, leader).estimate_current_ts();
    cluster.restart_member(successor);
    cluster.run_for_ms(3000);
    assert_eq!(get_member(&mut cluster, successor).estimate_current_ts(), safe_ts);
}

#[test]
fn store_gets_no_uncertified_gc_safe_point() {
    let (mut cluster, [_, follower, _]) = start_without_third_member();
    cluster.can_certify = false;
    let safe_point = get_member(&mut cluster, follower).get_gc_safe_point();
    // The point follows the issued timestamps.
    get_timestamp(&mut cluster, follower);
    cluster.run_for_ms(100);
    let applied_point = get_member(&mut cluster, follower).get_gc_safe_point();
    assert_ne!(applied_point, safe_point);
    for can_certify in [false, true] {
        (cluster.can_certify, cluster.store_messages) = (can_certify, Vec::new());
        cluster.run_for_ms(1000);
        cluster.send_store_message(
            NodeId(4),
            follower,
            ToPlacement::Report(StoreReport::default().into()),
        );
        cluster.run_for_ms(100);
        let is_published = cluster.store_messages.iter().any(|(_, message)| {
            matches!(message, FromPlacement::GcSafePoint(it) if it.merge(applied_point) == *it)
        });
        assert_eq!(is_published, can_certify);
    }
}
