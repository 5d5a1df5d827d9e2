//! A leader postpones a change that a voter without its data could not commit.

use torpor_proto::region::MovePhase;
use torpor_sim::{ClusterConfig, filters, get_key};

use crate::fixture::*;
use crate::log_only::{outlast_postponement, start_endless_pull};

#[test]
fn region_serves_if_a_complete_voter_fails_just_after_a_split_command_during_a_pull() {
    for is_leader_lost in [true, false] {
        for delay_ms in [2, 4, 6, 20] {
            run_script(|script| {
                let (leader, [_, other]) = script.get_roles();
                start_endless_pull(script);
                if is_leader_lost {
                    script.hold_messages(other, leader, filters::APPEND_ACCEPTANCES);
                }
                script.start_split();
                script.advance(delay_ms * MILLISECOND);
                script.cut_power(if is_leader_lost { leader } else { other });

                assert!(script.measure_max_lag(2 * MAX_LAG) < MAX_LAG, "the feed has stalled");
                script.put_value("not blocked");
            });
        }
    }
}

#[test]
fn learner_is_not_promoted_during_the_pull_of_a_voter() {
    run_script_with_config(create_config(6, 1), |script| {
        let (leader, [_, other]) = script.get_roles();
        start_endless_pull(script);
        let incoming = script.start_move(REGION, other);
        script.advance(4 * SECOND);
        assert_eq!(script.get_move_phase(leader), Some(MovePhase::Learning));

        script.wait_for_move(REGION, incoming);
    });
}

#[test]
fn split_waits_at_most_30_seconds_for_a_pull() {
    run_script(|script| {
        start_endless_pull(script);
        outlast_postponement(script);
        script.start_split();
        script.wait_for_count("splits", SECOND);
    });
}

#[test]
fn region_of_twice_the_split_size_does_not_wait_for_a_pull() {
    let mut config = ClusterConfig::default();
    config.store_tuning.split_bytes = 10_000;
    run_script_with_config(config, |script| {
        start_endless_pull(script);
        for key_index in 0..3 {
            script.put(&get_key(REGION, key_index), &*"v".repeat(8000).leak()).unwrap();
        }
        script.wait_for_count("splits", 2 * MAX_LAG);
    });
}
