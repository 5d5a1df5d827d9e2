//! Pre-votes that must start no election, and one that must.

use torpor_sim::{Fault, NodeSet, filters};

use crate::fixture::*;

#[test]
fn delayed_pre_vote_does_not_depose_a_leader_that_answers_again() {
    for (is_awake, filter) in
        [(true, filters::PRE_VOTE_REQUESTS), (false, filters::CAMPAIGN_STARTS)]
    {
        run_script(|script| {
            let (leader, followers) = script.get_roles();
            let term = script.get_status(REGION, leader).term;
            if is_awake {
                script.put_value("awake");
            }
            let pre_votes = script.hold_all_messages(filter);
            let pause = script.inject(Fault::PauseProcess(leader));
            let candidate = script.expect_message(filter).from;
            assert!(followers.contains(&candidate));
            script.repair(pause);
            script.advance(500 * MILLISECOND);

            script.repair(pre_votes);
            script.advance(SECOND);
            assert_eq!(script.get_status(REGION, candidate).term, term);
        });
    }
}

/// Only `second` knows that it has timestamps again, so each candidate ranks itself first by eligibility and ID.
#[test]
fn crossing_pre_votes_split_no_vote_although_the_views_differ() {
    run_script(|script| {
        let (leader, mut followers) = script.get_roles();
        followers.sort();
        let [first, second] = followers;
        let term = script.get_status(REGION, leader).term;
        script.put_value("awake");
        let pre_votes = script.hold_all_messages(filters::PRE_VOTE_REQUESTS);
        script.cut_power(leader);
        let [_, timestamps] =
            followers.map(|it| script.hold_messages(it, NodeSet::MEMBERS, filters::ALL));
        script.advance(FAILOVER_TIMEOUT);

        script.hold_messages(second, first, filters::CHECKS);
        script.repair(timestamps);
        script.advance(150 * MILLISECOND);
        script.repair(pre_votes);
        script.wait_for_new_leader(50 * MILLISECOND);
        assert_eq!(script.get_status(REGION, first).term.0, term.0 + 1);
    });
}

/// Only the store with the shortest log has timestamps, so no other one campaigns by itself.
#[test]
fn voter_that_refuses_a_shorter_log_campaigns_without_timestamps() {
    run_script(|script| {
        let (leader, [lagging, voter]) = script.get_roles();
        script.hold_messages(leader, lagging, filters::REGION_MESSAGES);
        script.put_value("new");
        script.cut_links([leader, voter], NodeSet::MEMBERS);
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG);
        assert_eq!(script.find_leader(REGION), Some(lagging));
    });
}
