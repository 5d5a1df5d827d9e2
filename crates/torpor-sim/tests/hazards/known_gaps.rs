//! Scripts that the product does not pass yet. Each test expects its failure, and so fails once the gap
//! is closed. Then remove `should_panic`, and move the script to the file of its topic.

use torpor_proto::RegionId;
use torpor_sim::{filters, get_key};

use crate::distant_zones::measure_zone_loss_lag;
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

/// The placement election takes 1.2 s, and each lock then needs a decision and a commit.
#[test]
#[should_panic(expected = "the feed has stalled")]
fn feed_stays_fresh_if_a_distant_zone_fails_under_cross_region_transactions() {
    let start_load = |script: &mut Script| {
        for (index, client) in script.get_clients().into_iter().cycle().take(12).enumerate() {
            script.start_loop(client, async move |session, iteration| {
                let get_region = |offset| RegionId(1 + ((index + iteration + offset) % 6) as u64);
                let keys = [0, 1 + iteration % 5].map(|offset| get_key(get_region(offset), index));
                session.commit(create_draft(&keys, iteration.to_string())).await.is_ok()
            });
        }
    };
    for seed in 0..100 {
        let lag = measure_zone_loss_lag(seed, 196 * MILLISECOND, start_load);
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?} with seed {seed}");
    }
}
