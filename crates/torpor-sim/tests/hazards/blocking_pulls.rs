//! A region needs a voter's data to commit, while that voter's store has a backlog of pulls.

use torpor_proto::region::MovePhase;
use torpor_proto::{NodeId, RegionId};
use torpor_sim::{FaultId, filters, get_key};

use crate::fixture::*;

const REGION_COUNT: u64 = 48;

/// Runs `steps` when the first follower has queued the pull of `REGION` behind over 6 s of others.
fn run_script_with_backlog(steps: impl Fn(&mut Script, NodeId, NodeId)) {
    let mut config = create_config(6, REGION_COUNT);
    config.store_tuning.snapshot_bytes_per_second = 200_000;
    let value: &str = "v".repeat(60_000).leak();
    run_script_with_config(config, |script| {
        let (leader, [follower, other]) = script.get_roles();
        let cut = script.cut_links(follower, script.get_stores());
        for region in (1..=REGION_COUNT).map(RegionId) {
            script.put(&get_key(region, 1), value).unwrap();
        }
        script.advance(MAX_LAG);
        // The writes pay for the offers that the queued regions repeat.
        for region in (2..=REGION_COUNT).map(RegionId) {
            script.start_loop(script.get_clients()[1], async move |session, _| {
                session.sleep(SECOND / 2).await;
                session.put(get_key(region, 2), "new").await.is_ok()
            });
        }
        let offers = script.hold_messages(leader, follower, MESSAGES_OF_REGION);
        script.repair(cut);
        script.advance(SECOND);
        script.repair(offers);
        script.advance(100 * MILLISECOND);
        assert!(script.is_behind(follower));
        steps(script, leader, other);

        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the lag is {lag:?}");
    });
}

/// The leader postpones no change for a voter that it does not reach.
fn disconnect_follower(script: &mut Script) -> FaultId {
    let cut = script.cut_links(script.leader, script.followers[0]);
    script.advance(SECOND / 2);
    cut
}

#[test]
fn pull_that_a_postponed_split_waits_for_precedes_the_backlog() {
    run_script_with_backlog(|script, _, _| {
        script.start_split();
        script.advance(3 * SECOND / 2);
        assert_eq!(script.get_count("splits"), 0);
        script.start_split();
        script.wait_until(SECOND, |script| script.get_count("splits") == 3);
    });
}

#[test]
fn pull_that_an_inherited_split_waits_for_precedes_the_backlog() {
    run_script_with_backlog(|script, leader, other| {
        disconnect_follower(script);
        script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
        script.start_split();
        script.advance(20 * MILLISECOND);
        script.cut_power(leader);
    });
}

#[test]
fn pull_that_a_joint_configuration_waits_for_precedes_the_backlog() {
    run_script_with_backlog(|script, leader, other| {
        let cut = disconnect_follower(script);
        script.start_move(REGION, other);
        script.wait_until(MAX_LAG, |it| it.get_move_phase(leader) == Some(MovePhase::Joint));
        script.cut_power(other);
        script.repair(cut);
    });
}
