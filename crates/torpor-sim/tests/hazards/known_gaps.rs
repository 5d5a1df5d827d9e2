//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_routing::Freshness;
use torpor_sim::filters;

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

/// The write needs every voter or two members. The leader stays, although `follower` reaches both others.
#[test]
#[should_panic(expected = "a held commit blocks the get")]
fn get_succeeds_without_placement_if_a_write_is_pending_behind_a_broken_link() {
    run_script(|script| {
        let (leader, [follower, unreachable]) = script.get_roles();
        let delay = script.hold_messages(follower, leader, filters::APPEND_ACCEPTANCES);
        script.cut_links(leader, unreachable);
        script.start_put("new");
        script.expect_message(filters::APPEND_ACCEPTANCES);
        script.get_members().iter().for_each(|member| _ = script.cut_power(member));
        script.repair(delay);
        script.advance(12 * SECOND);
        let value = script.read_value(follower, Freshness::default());
        assert!(value.is_some(), "a held commit blocks the get");
    });
}
