//! Elections of the placement service during replacements and over delayed links.

use torpor_proto::NodeId;
use torpor_sim::{Fault, Links, NodeSet};

use crate::fixture::*;

/// The candidate allows its election twice the sync time of the fastest member that it hears. That
/// would be the hung one if the returning member sent nothing to a candidate that it does not know.
#[test]
fn member_that_missed_a_replacement_elects_the_successor_beside_a_hung_disk() {
    run_script_with_config(create_config(3, 1), |script| {
        let leader = script.get_placement_leader().unwrap();
        let [replaced, absent] = (script.get_members() - leader).to_vec().try_into().unwrap();
        let crash = script.cut_power(absent);
        let joining = script.start_member_replacement(replaced);
        script.finish_member_join(joining);
        script.wait_until(2 * MAX_LAG, |script| !script.is_replacing_member());
        script.inject(Fault::HangDisk(leader));
        script.advance(2 * SECOND);
        script.repair(crash);

        script.advance(MAX_LAG);
        assert!(script.measure_max_lag(SECOND) < MAX_LAG, "the feed has stalled");
    });
}

/// The leader fails at each moment of the replacement. At some, the replaced member has the longest log
/// but has applied its demotion, while the others still need its vote.
#[test]
fn demoted_member_tells_the_candidates_that_the_joint_configuration_has_ended() {
    for crash_ms in (0..).step_by(5) {
        let mut script = Script::new(create_config(3, 1));
        let leader = script.get_placement_leader().unwrap();
        let [replaced, third] = (NodeSet::MEMBERS - leader).to_vec().try_into().unwrap();
        let joining = script.start_member_replacement(replaced);
        let successor = script.finish_member_join(joining);
        script.cut_links(leader, third);
        script.inject(Fault::DelayLinks(Links::one_way(leader, successor), 20 * MILLISECOND));
        script.advance(crash_ms * MILLISECOND);
        if !script.is_replacing_member() {
            return assert!(crash_ms > 50, "the replacement took only {crash_ms} ms");
        }
        script.cut_power(leader);
        script.break_connections(leader, NodeSet::ALL - leader);

        let lag = script.measure_max_lag(MAX_LAG + SECOND);
        assert!(lag < MAX_LAG, "the lag is {lag:?} after a crash at {crash_ms} ms");
        script.run_checkers();
    }
}

/// No member that the stores know can tell them of the new one.
#[test]
fn stores_find_a_new_member_that_is_the_only_one_in_their_reach() {
    run_script_with_config(create_config(3, 1), |script| {
        let replaced = (NodeSet::MEMBERS - script.get_placement_leader().unwrap()).to_vec()[0];
        script.cut_links(script.get_stores(), NodeSet::MEMBERS);
        let joining = script.start_member_replacement(replaced);
        script.finish_member_join(joining);
        script.advance(3 * MAX_LAG);
    });
}

/// The delay rises in steps, so that no gap between two heartbeats starts an election.
fn delay_placement_leader(script: &mut Script, receivers: NodeSet) -> NodeId {
    let leader = script.get_placement_leader().unwrap();
    for _ in 0..12 {
        script.inject(Fault::DelayLinks(Links::one_way(leader, receivers), 120 * MILLISECOND));
        script.advance(60 * MILLISECOND);
    }
    leader
}

#[test]
fn members_replace_a_late_leader_before_its_resignation_arrives() {
    run_script_with_config(create_config(3, 1), |script| {
        let leader = delay_placement_leader(script, NodeSet::MEMBERS);
        script.wait_until(SECOND, |it| it.get_placement_leader().is_some_and(|it| it != leader));
    });
}

#[test]
fn member_with_a_late_link_to_its_leader_serves_through_the_other_follower() {
    run_script_with_config(create_config(3, 1), |script| {
        let follower = (NodeSet::MEMBERS - script.get_placement_leader().unwrap()).to_vec()[0];
        script.cut_links(script.get_stores(), NodeSet::MEMBERS - follower);
        let leader = delay_placement_leader(script, follower.into());
        assert!(script.measure_max_lag(2 * MAX_LAG) < 2 * SECOND);
        assert_eq!(script.get_placement_leader(), Some(leader));
    });
}

/// The leader is elected during the second replacement, so it replicates nothing until the votes are certified.
#[test]
fn vote_of_a_member_that_missed_a_replacement_is_certified_during_the_next_one() {
    run_script_with_config(create_config(3, 1), |script| {
        let leader = script.get_placement_leader().unwrap();
        let [replaced, outdated] = (script.get_members() - leader).to_vec().try_into().unwrap();
        let absence = script.cut_links(outdated, NodeSet::ALL - script.get_stores());
        let joining = script.start_member_replacement(replaced);
        let successor = script.finish_member_join(joining);
        script.wait_until(2 * MAX_LAG, |it| !it.is_replacing_member());
        let joining = script.start_member_replacement(leader);
        script.finish_member_join(joining);
        script.advance(5 * MILLISECOND);
        script.cut_power(leader);
        script.advance(SECOND);
        script.repair(absence);

        script.wait_until(MAX_LAG, |it| it.get_placement_leader() == Some(successor));
        assert!(script.is_replacing_member());
        script.wait_until(MAX_LAG, |it| it.get_lag() < SECOND);
    });
}

/// The image has over a dozen parts, and the follower drops a message that arrives out of order.
#[test]
fn feed_stays_fresh_if_the_majority_needs_a_member_that_needs_a_snapshot() {
    let mut config = create_config(3, 1);
    config.member_tuning.log_tail_bytes = 1;
    run_script_with_config(config, |script| {
        let leader = script.get_placement_leader().unwrap();
        let [lagging, current] = (script.get_members() - leader).to_vec().try_into().unwrap();
        let outage = script.cut_power(lagging);
        script.advance(2 * SECOND);
        let (links, max_delay) = (Links::one_way(leader, lagging), 250 * MILLISECOND);
        script.inject(Fault::DegradeLinks {
            links,
            loss_percent: 0,
            max_delay,
            is_reordering: true,
        });
        script.repair(outage);
        script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(lagging));
        script.cut_power(current);
        let lag = script.measure_max_lag(2 * MAX_LAG);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?}");
    });
}
