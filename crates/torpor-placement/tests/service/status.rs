//! A member's status says nothing that it does not know.

use std::time::Duration;

use torpor_placement::{MEMBER_IDS, Tuning};
use torpor_proto::placement::{ClusterStatus, NodeStatus};

use crate::directory::get_status;
use crate::mock_stores::MockCluster;

fn start_cluster() -> MockCluster {
    let mut mock = MockCluster::start(1, Tuning::default(), 1, 900);
    mock.stores.values_mut().for_each(|store| store.report.leader_count = 300);
    mock.run_for_seconds(3);
    mock
}

fn list_store_states(status: &ClusterStatus) -> Vec<String> {
    status.nodes[3..].iter().map(NodeStatus::describe_state).collect()
}

#[test]
fn stores_are_unknown_and_not_down_after_a_member_restarts_or_resumes() {
    for is_restart in [false, true] {
        let mut mock = start_cluster();
        if is_restart {
            mock.cluster.restart_member(MEMBER_IDS[1]);
        } else {
            mock.cluster.pause_member(MEMBER_IDS[1]);
            mock.cluster.run_for_ms(5000);
            mock.cluster.resume_member(MEMBER_IDS[1]);
        }
        // The mock stores report only while the mock runs.
        mock.cluster.run_for_ms(300);
        let status = get_status(&mut mock.cluster);
        assert_eq!(list_store_states(&status), ["unknown"; 3]);
        let regions = status.regions;
        assert_eq!(
            [regions.without_majority, regions.under_replicated, regions.leaderless],
            [0; 3]
        );

        mock.get_store(4).is_down = true;
        mock.run_for_ms(2400);
        let status = get_status(&mut mock.cluster);
        assert_eq!(list_store_states(&status), ["down", "up", "up"]);
        assert_eq!((status.regions.under_replicated, status.regions.leaderless), (900, 300));
    }
}

#[test]
fn member_with_a_hung_disk_is_stalled_and_blames_no_clock() {
    for (index, member) in MEMBER_IDS.into_iter().enumerate() {
        let mut mock = start_cluster();
        mock.cluster.get_node(member).sync_latency = Duration::from_secs(60);
        mock.run_for_seconds(10);
        let status = get_status(&mut mock.cluster);
        let mut expected_states = ["up"; 6];
        expected_states[index] = "disk_stalled";
        assert_eq!(
            Vec::from_iter(status.nodes.iter().map(NodeStatus::describe_state)),
            expected_states
        );
        assert!(status.clock_offsets_ms.iter().all(|(_, offset_ms)| offset_ms.abs() < 1000));
    }
}

#[test]
fn outage_blames_no_clock_but_a_wrong_clock_is_reported_after_it() {
    let mut mock = start_cluster();
    let [first, second, third] = mock.cluster.get_roles();
    [first, second].into_iter().for_each(|member| mock.cluster.pause_member(member));
    mock.cluster.run_for_ms(20_000);
    [first, second].into_iter().for_each(|member| mock.cluster.resume_member(member));
    let find_max_offset_ms = |mock: &mut MockCluster| {
        let statuses =
            MEMBER_IDS.map(|id| mock.cluster.get_node(id).member.as_ref().unwrap().get_status());
        statuses
            .into_iter()
            .flat_map(|it| it.clock_offsets_ms)
            .map(|(_, offset_ms)| offset_ms.abs())
            .max()
    };
    for elapsed_ms in 0..5000 {
        let offset_ms = find_max_offset_ms(&mut mock);
        assert!(offset_ms < Some(1000), "{offset_ms:?} after {elapsed_ms} ms");
        mock.cluster.run_for_ms(1);
    }
    mock.cluster.get_node(third).clock_offset_ms = 60_000;
    mock.cluster.run_for_ms(200);
    assert!(find_max_offset_ms(&mut mock) > Some(59_000));
}

#[test]
fn transfers_are_not_counted_as_leaderless_but_a_lost_leader_is() {
    let mut mock = start_cluster();
    for _ in 0..200 {
        mock.get_store(5).report.leader_count -= 1;
        mock.get_store(4).report.leader_count += 1;
        mock.run_for_ms(20);
        assert_eq!(get_status(&mut mock.cluster).regions.leaderless, 0);
    }
    mock.get_store(6).report.leader_count -= 1;
    mock.run_for_seconds(3);
    assert_eq!(get_status(&mut mock.cluster).regions.leaderless, 1);
}

/// No leader reports a lagging voter here, so only the store's own count shows the missing replica.
#[test]
fn store_is_catching_up_until_it_reports_every_voter() {
    let mut mock = start_cluster();
    let store = mock.get_store(5);
    (store.report.incarnation, store.missing_voter_count) = (1, 1);
    for _ in 0..8 {
        mock.run_for_ms(1100);
        let status = get_status(&mut mock.cluster);
        assert_eq!(list_store_states(&status), ["up", "catching_up", "up"]);
        assert_eq!((status.regions.under_replicated, status.regions.without_majority), (900, 0));
    }
    mock.get_store(5).missing_voter_count = 0;
    mock.run_for_ms(1100);
    assert_eq!(list_store_states(&get_status(&mut mock.cluster)), ["up"; 3]);
}
