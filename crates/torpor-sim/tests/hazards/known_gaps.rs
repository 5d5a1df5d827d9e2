//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_sim::{filters, get_key};

use crate::fixture::*;
use crate::log_only::start_endless_pull;

/// A pull has one chunk in flight, and waits for a sync before each request.
fn run_slow_pull(missed_write_count: usize) {
    let mut config = create_config(3, 1);
    (config.store_tuning.snapshot_chunk_bytes, config.latencies.disk) = (300, 15 * MILLISECOND);
    run_script_with_config(config, |script| {
        script.cut_links(script.followers[0], script.get_stores());
        let value: &str = "v".repeat(300).leak();
        for _ in 0..missed_write_count {
            script.put(&get_key(REGION, 1), value).unwrap();
        }
        script.advance(MAX_LAG);
    });
}

#[test]
#[should_panic(expected = "recovery at")]
fn replica_that_pulls_400_writes_in_chunks_of_300_bytes_passes_the_recovery_check() {
    run_slow_pull(400);
}

#[test]
#[should_panic(expected = "recovery at")]
fn replica_that_pulls_1600_writes_in_chunks_of_300_bytes_passes_the_recovery_check() {
    run_slow_pull(1600);
}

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
