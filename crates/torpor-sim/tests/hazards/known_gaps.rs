//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_proto::RegionId;
use torpor_proto::region::RegionAction;
use torpor_sim::get_key;

use crate::fixture::*;
use crate::region_changes::CHILD;
use crate::unapplied_splits::{assert_child_outlasts_leader, miss_commit_of_split};

/// An offer names only the latest change of the range, so the follower releases the first child's keys.
#[test]
#[should_panic(expected = "P4 resolved timestamp freshness")]
fn follower_applies_its_committed_split_after_another_split_in_a_later_term() {
    run_script_with_config(create_config(3, 1), |script| {
        let absence = miss_commit_of_split(script);
        let (key, child) = (get_key(REGION, 2), RegionId(CHILD.0 + 1));
        script.send_action(REGION, RegionAction::Split { key, child });
        script.wait_for_count("splits", SECOND);
        assert_child_outlasts_leader(script, absence);
    });
}

/// A pull has one chunk in flight, and waits for a sync before each request.
#[test]
#[should_panic(expected = "recovery at")]
fn replica_that_pulls_chunks_of_300_bytes_serves_in_time_for_the_recovery_check() {
    let mut config = create_config(3, 1);
    (config.store_tuning.snapshot_chunk_bytes, config.latencies.disk) = (300, 15 * MILLISECOND);
    run_script_with_config(config, |script| {
        script.cut_links(script.followers[0], script.get_stores());
        let value: &str = "v".repeat(300).leak();
        for _ in 0..1600 {
            script.put(&get_key(REGION, 1), value).unwrap();
        }
        script.advance(MAX_LAG);
    });
}
