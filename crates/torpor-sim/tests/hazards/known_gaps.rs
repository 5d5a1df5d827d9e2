//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_sim::{Fault, Links, NodeSet, filters};

use crate::fixture::*;
use crate::log_only::start_endless_pull;

/// The failed leader may have committed the split, so its successor cannot withdraw it.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_only_a_log_only_replica_can_commit_an_inherited_split() {
    run_script(|script| {
        let (leader, [_, other]) = script.get_roles();
        start_endless_pull(script);
        script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
        script.start_split();
        script.advance(20 * MILLISECOND);
        script.cut_power(leader);
        assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
    });
}

/// The stores ask only the members that they know for the topology, and the one that they reach is stale.
#[test]
#[should_panic(expected = "P4 resolved timestamp freshness")]
fn stores_find_a_new_member_that_is_the_only_one_in_their_reach() {
    run_script_with_config(create_config(3, 1), |script| {
        let replaced = (NodeSet::MEMBERS - script.get_placement_leader().unwrap()).to_vec()[0];
        script.cut_links(script.get_stores(), NodeSet::MEMBERS);
        let joining = script.start_member_replacement(replaced);
        script.finish_member_join(joining);
        script.advance(3 * MAX_LAG);
    });
}
