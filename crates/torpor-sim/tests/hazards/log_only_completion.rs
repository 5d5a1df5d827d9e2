//! A follower fails just after its log-only phase.

use torpor_sim::{ClusterConfig, get_key};

use crate::fixture::*;
use crate::log_only::make_follower_log_only;
use crate::old_disks::WITNESS_MESSAGES;

/// The returning voter has missed a collected deletion, so it must drop its data. It may do so once the
/// completion is certified, which needs a store of another zone.
#[test]
fn returning_voter_certifies_the_completion_of_a_follower_that_has_failed() {
    // Another region would request a certification that names the returning voter.
    let config = ClusterConfig { region_count: 1, ..create_collection_config() };
    run_script_with_config(config, |script| {
        let (leader, [follower, returning]) = script.get_roles();
        let faults = make_follower_log_only(script);
        script.delete_key(get_key(REGION, 2));
        script.advance(15 * SECOND);
        script.hold_messages(leader, follower, WITNESS_MESSAGES);
        script.repair(faults.chunks);
        script.wait_until(MAX_LAG, |script| !script.is_behind(follower));
        script.advance(50 * MILLISECOND);
        script.cut_power(follower);
        script.advance(15 * SECOND);

        script.repair(faults.absence);
        script.wait_until(MAX_LAG, |it| it.get_age(it.get_resolved_ts(returning)) < SECOND);
        script.put(&get_key(REGION, 3), "without the completed follower").unwrap();
        assert_eq!(script.get(&get_key(REGION, 2), returning), Ok(None));
    });
}
