//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_sim::{ClusterConfig, LoadKind};

use crate::fixture::*;
use crate::overload::{create_overload_config, run_overload_script};

/// The follower that serves both is slower than the majority, and its queue adds to the lag.
#[test]
#[should_panic(expected = "a consumer lags by more than 1 s")]
fn two_consumers_lag_by_at_most_a_second_in_an_overload_of_large_puts() {
    for seed in 0..8 {
        let config = ClusterConfig { seed, ..create_overload_config() };
        run_overload_script(config, &[LoadKind::LargePut], 2);
    }
}

/// The replaced voter has dropped its replica, so the cut one campaigns after the change has ended.
#[test]
#[should_panic(expected = "P5 silence")]
fn voter_that_is_cut_from_its_leader_and_misses_a_move_becomes_silent() {
    run_script_with_config(create_config(6, 3), |script| {
        let (leader, [cut_voter, replaced]) = script.get_roles();
        script.cut_links(leader, cut_voter);
        script.restart_node(cut_voter);
        let destination = script.start_move(REGION, replaced);
        script.wait_for_move(REGION, destination);
        script.advance(10 * SECOND);
    });
}
