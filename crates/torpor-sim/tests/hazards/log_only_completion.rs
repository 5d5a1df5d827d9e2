//! A follower fails just after its log-only phase.

use torpor_sim::{ClusterConfig, get_key};

use crate::fixture::*;
use crate::log_only::{make_follower_log_only, restart_after_checkpoint};
use crate::old_disks::WITNESS_MESSAGES;

/// The returning voter has missed a collected deletion. It may drop its data only once the completion is
/// certified, and a restarted leader takes the follower for log-only again. So the leader needs its log.
#[test]
fn returning_voter_replaces_a_follower_that_fails_before_its_completion_is_certified() {
    // Another region would request a certification that names the returning voter.
    let config = ClusterConfig { region_count: 1, ..create_collection_config() };
    for restart in [|_: &mut Script, _| {}, Script::restart_node, restart_after_checkpoint] {
        run_script_with_config(config.clone(), |script| {
            let (leader, [follower, returning]) = script.get_roles();
            let faults = make_follower_log_only(script);
            script.delete_key(get_key(REGION, 2));
            script.advance(15 * SECOND);
            // The members would relay the certification to the absent voter.
            let outage = script.cut_power(returning);
            script.hold_messages(leader, follower, WITNESS_MESSAGES);
            script.repair(faults.chunks);
            script.wait_until(MAX_LAG, |script| !script.is_behind(follower));
            script.advance(50 * MILLISECOND);
            script.cut_power(follower);
            script.advance(15 * SECOND);
            restart(script, leader);

            script.repair(faults.absence);
            script.repair(outage);
            script.wait_until(MAX_LAG, |it| it.get_serving_nodes().contains(returning));
            script.advance(MAX_LAG);
            assert!(script.get_age(script.get_resolved_ts(returning)) < SECOND);
            script.put(&get_key(REGION, 3), "without the completed follower").unwrap();
            assert_eq!(script.get(&get_key(REGION, 2), returning), Ok(None));
        });
    }
}
