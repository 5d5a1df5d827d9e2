//! The finalization of an upgrade.

use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::operator::{OperatorRequest, OperatorResponse};
use torpor_proto::placement::{NodeRole, PlacementRequest, PlacementResponse};
use torpor_proto::version::{ClusterVersion, LocalVersion, Version, VersionRange};
use torpor_proto::{Error, NodeId};

use crate::mock_stores::MockCluster;
use crate::replacement::join_member;
use crate::request_order::{fetch_request_time, send_request_at};
use crate::timestamps::get_timestamp;

const OLD: Version = VersionRange::SUPPORTED.max;
const NEW: Version = Version(OLD.0 + 1);
const OLD_BINARY: VersionRange = VersionRange { min: OLD, max: OLD };
const NEW_BINARY: VersionRange = VersionRange { min: OLD, max: NEW };
const INITIAL: ClusterVersion = ClusterVersion { prepared: OLD, active: OLD };
const PREPARED: ClusterVersion = ClusterVersion { prepared: NEW, active: OLD };
const ACTIVE: ClusterVersion = ClusterVersion { prepared: NEW, active: NEW };

fn restart_node(mock: &mut MockCluster, id: u32, binary: VersionRange) {
    if MEMBER_IDS.contains(&NodeId(id)) {
        let node = mock.cluster.get_node(NodeId(id));
        node.version = LocalVersion::new(binary, node.version.get_stored());
        mock.cluster.restart_member(NodeId(id));
    } else {
        mock.get_store(id).report.version.supported = binary.max;
    }
    mock.run_for_seconds(3);
}

fn start_upgraded_cluster() -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 4);
    (1..=9).for_each(|id| restart_node(&mut mock, id, NEW_BINARY));
    mock
}

/// Returns the version in the leader's state.
fn get_version(mock: &mut MockCluster) -> ClusterVersion {
    let leader = mock.cluster.get_roles()[0];
    mock.cluster.get_node(leader).member.as_ref().unwrap().get_status().version
}

fn list_stored_versions(mock: &mut MockCluster) -> Vec<ClusterVersion> {
    let members = MEMBER_IDS.map(|id| mock.cluster.get_node(id).version.get_stored());
    members.into_iter().chain(mock.stores.values().map(|it| it.report.version.stored)).collect()
}

fn request_finalization(mock: &mut MockCluster) -> Result<OperatorResponse, Error> {
    mock.send_operator_request(OperatorRequest::FinalizeUpgrade)
}

fn join_store(mock: &mut MockCluster, versions: VersionRange) -> Result<ClusterVersion, Error> {
    let (zone, addresses) = ("zone-1".into(), Default::default());
    let request = PlacementRequest::Join { token: 99, zone, addresses, replaces: None, versions };
    match mock.send_request(request)? {
        PlacementResponse::Joined { version, .. } => Ok(version),
        other => panic!("unexpected response {other:?}"),
    }
}

#[test]
fn finalization_is_refused_while_a_node_is_downgraded_or_down() {
    let mut mock = start_upgraded_cluster();
    for id in [2, 7] {
        restart_node(&mut mock, id, OLD_BINARY);
        let error = request_finalization(&mut mock).unwrap_err().to_string();
        assert!(error.contains(&format!("first restart node {id} with")), "{error}");
        restart_node(&mut mock, id, NEW_BINARY);
    }
    mock.get_store(5).is_down = true;
    mock.run_for_seconds(3);
    let error = request_finalization(&mut mock).unwrap_err().to_string();
    assert!(error.contains("without node 5"), "{error}");
    assert_eq!(list_stored_versions(&mut mock), [INITIAL; 9]);

    mock.get_store(5).is_down = false;
    mock.run_for_seconds(2);
    mock.complete_request(OperatorRequest::FinalizeUpgrade);
    assert_eq!(list_stored_versions(&mut mock), [ACTIVE; 9]);
}

#[test]
fn finalization_begins_only_once_every_node_has_reported_since_its_request() {
    for (stopped_role, expected) in
        [(Some(NodeRole::Store), INITIAL), (Some(NodeRole::Placement), INITIAL), (None, ACTIVE)]
    {
        let mut mock = start_upgraded_cluster();
        match stopped_role {
            Some(NodeRole::Placement) => mock.cluster.pause_member(mock.cluster.get_roles()[2]),
            Some(NodeRole::Store) => mock.get_store(8).is_down = true,
            None => {}
        }
        mock.run_for_ms(500);
        let time = fetch_request_time(&mut mock, 60);
        for _ in 0..50 {
            let _ = send_request_at(&mut mock, &OperatorRequest::FinalizeUpgrade, time);
            mock.run_for_ms(100);
        }
        assert_eq!(get_version(&mut mock), expected, "{stopped_role:?}");
    }
}

#[test]
fn copy_of_a_refused_finalization_has_no_effect() {
    let mut mock = start_upgraded_cluster();
    mock.get_store(8).is_down = true;
    mock.run_for_seconds(3);
    let time = fetch_request_time(&mut mock, 60);
    for _ in 0..2 {
        let result = send_request_at(&mut mock, &OperatorRequest::FinalizeUpgrade, time);
        assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
        mock.get_store(8).is_down = false;
        mock.run_for_seconds(3);
    }
    assert_eq!(get_version(&mut mock), INITIAL);
}

#[test]
fn activation_waits_for_a_crashed_store_and_outlasts_every_member() {
    let mut mock = start_upgraded_cluster();
    mock.get_store(8).is_down = true;
    request_finalization(&mut mock).unwrap();
    mock.run_for_seconds(5);
    MEMBER_IDS.into_iter().for_each(|id| mock.cluster.restart_member(id));
    mock.run_for_seconds(10);
    assert_eq!(get_version(&mut mock), PREPARED);
    let mut expected = [PREPARED; 9];
    expected[7] = INITIAL;
    assert_eq!(list_stored_versions(&mut mock), expected);
    let response = format!("{:?}", request_finalization(&mut mock));
    assert!(response.contains("waiting for node 8 to prepare"), "{response}");

    mock.get_store(8).is_down = false;
    mock.run_for_seconds(5);
    assert_eq!(list_stored_versions(&mut mock), [ACTIVE; 9]);
}

#[test]
fn activation_waits_for_a_crashed_member() {
    let mut mock = start_upgraded_cluster();
    let follower = mock.cluster.get_roles()[2];
    mock.cluster.pause_member(follower);
    request_finalization(&mut mock).unwrap();
    mock.run_for_seconds(10);
    assert_eq!(get_version(&mut mock), PREPARED);
    mock.cluster.restart_member(follower);
    mock.run_for_seconds(5);
    assert_eq!(list_stored_versions(&mut mock), [ACTIVE; 9]);
}

#[test]
fn joining_store_needs_the_prepared_version_and_delays_the_activation() {
    let mut mock = start_upgraded_cluster();
    let too_new = VersionRange { min: NEW, max: NEW };
    assert!(join_store(&mut mock, too_new).unwrap_err().to_string().contains("finalize"));
    request_finalization(&mut mock).unwrap();
    assert!(join_store(&mut mock, OLD_BINARY).unwrap_err().to_string().contains("newer release"));
    assert_eq!(join_store(&mut mock, NEW_BINARY), Ok(PREPARED));
    mock.run_for_seconds(10);
    assert_eq!(get_version(&mut mock), PREPARED);
    mock.stores.entry(NodeId(10)).or_default().report.version.supported = NEW;
    mock.run_for_seconds(5);
    assert_eq!(list_stored_versions(&mut mock), [ACTIVE; 10]);
}

#[test]
fn version_of_a_founding_or_recovered_member_becomes_that_of_the_cluster() {
    let mut mock = start_upgraded_cluster();
    let leader = mock.cluster.get_roles()[0];
    mock.cluster.get_node(leader).version.record_stored(ACTIVE);
    mock.run_for_seconds(3);
    assert_eq!(list_stored_versions(&mut mock), [ACTIVE; 9]);
}

#[test]
fn checkpoint_keeps_the_version() {
    let mut mock = start_upgraded_cluster();
    mock.complete_request(OperatorRequest::FinalizeUpgrade);
    let follower = mock.cluster.get_roles()[2];
    let record_count = mock.cluster.get_node(follower).records.len();
    mock.cluster.start_checkpoint(follower);
    mock.run_for_ms(200);
    assert!(mock.cluster.get_node(follower).records.len() < record_count);
    mock.cluster.restart_member(follower);
    let member = mock.cluster.get_node(follower).member.as_ref().unwrap();
    assert_eq!(member.get_status().version, ACTIVE);
}

#[test]
fn removal_of_an_abandoned_new_member_permits_the_finalization() {
    let mut mock = start_upgraded_cluster();
    let [leader, _, predecessor] = mock.cluster.get_roles();
    let abandoned =
        join_member(&mut mock.cluster, leader, 1, predecessor, Some(predecessor)).unwrap();
    mock.run_for_seconds(5);
    let error = request_finalization(&mut mock).unwrap_err().to_string();
    assert!(error.contains(&format!("without node {abandoned}")), "{error}");
    let error = mock.send_operator_request(OperatorRequest::Remove(predecessor)).unwrap_err();
    assert!(error.to_string().contains("is a placement member"), "{error}");

    // The second request is a repetition after a lost reply.
    for _ in 0..2 {
        mock.complete_request(OperatorRequest::Remove(abandoned));
    }
    mock.complete_request(OperatorRequest::FinalizeUpgrade);
    assert_eq!(get_version(&mut mock), ACTIVE);

    // The removed member returns, and the predecessor is still a voter.
    mock.cluster.restart_member(abandoned);
    mock.cluster.crash_member(leader);
    mock.run_for_seconds(3);
    assert!(mock.cluster.get_node(abandoned).member.as_ref().unwrap().is_removed());
    get_timestamp(&mut mock.cluster, predecessor);
}

#[test]
fn leader_activates_the_version_of_a_migrated_directory_before_its_first_answer() {
    let mut mock = MockCluster::start(1, Tuning::default(), 2, 4);
    MEMBER_IDS.into_iter().for_each(|id| mock.cluster.isolate_member(id));
    for id in MEMBER_IDS {
        mock.cluster.get_node(id).version = LocalVersion::new(NEW_BINARY, ACTIVE);
        mock.cluster.restart_member(id);
    }
    mock.cluster.cut_links.clear();
    get_timestamp(&mut mock.cluster, MEMBER_IDS[0]);
    assert_eq!(get_version(&mut mock), ACTIVE);
}
