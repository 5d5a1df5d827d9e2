//! A voter without a retained copy. Only a recovery adds a voter that has never had the rows.

use std::time::Duration;

use torpor_proto::NodeId;
use torpor_routing::Freshness;
use torpor_sim::{NodeSet, filters, get_key};

use crate::disasters::recover_regions;
use crate::fixture::*;
use crate::log_only::recover_from_first_follower;
use crate::region_changes::{CHILD, SPLIT_KEY_INDEX};
use crate::replaced_copies::{create_script, lose_other_voters};

fn list_new_voters(script: &Script, survivor: NodeId) -> [NodeId; 2] {
    let voters = script.inspect_replica(REGION, survivor).unwrap().0.voters;
    let stores = voters.iter().map(|voter| voter.store).filter(|store| *store != survivor);
    Vec::from_iter(stores).try_into().unwrap()
}

#[test]
fn log_only_survivor_without_data_is_refused() {
    let script = &mut Script::new(create_config(9, 1));
    let (first_survivor, client) = (script.followers[0], script.get_clients()[0]);
    script.hold_messages(NodeSet::ALL, NodeSet::ALL, filters::SNAPSHOT_CHUNKS);
    recover_from_first_follower(script);
    let voters = list_new_voters(script, first_survivor);
    script
        .wait_until(MAX_LAG, |it| voters.iter().any(|s| it.inspect_replica(REGION, *s).is_some()));
    let survivor_index = usize::from(script.inspect_replica(REGION, voters[0]).is_none());
    let lost = [first_survivor, voters[1 - survivor_index]];
    lost.into_iter().for_each(|store| _ = script.cut_power(store));
    script.advance(17 * SECOND);
    let inventory = script.copy_disk(voters[survivor_index]).take_inventory();
    assert!(inventory.replicas.iter().all(|replica| replica.is_log_only));
    assert!(!inventory.replicas.is_empty() && inventory.retained_copies.is_empty());

    let (plan, report) = script.execute(client, async move |session| {
        let (router, timeout) = (session.get_router(), 10 * SECOND);
        let plan = router.plan_recovery(&lost, timeout).await.unwrap();
        (plan, router.recover_regions(&lost, timeout).await)
    });
    assert!(plan.iter().all(|region| region.survivor.is_err()), "{plan:?}");
    let report = report.unwrap();
    assert_eq!((report.gaps.len(), report.refused_regions.len()), (0, 1), "{report:?}");
    assert_eq!(script.read_value(voters[survivor_index], Freshness::Fresh), None);
}

#[test]
fn child_that_needs_an_empty_voter_does_not_wait_for_the_deletion_of_its_range() {
    check_log_only_child_before_deletion(None);
}

#[test]
fn log_only_child_gets_all_rows_after_a_power_loss_before_the_deletion_of_its_range() {
    for crash_delay in [Duration::ZERO, 20 * MILLISECOND, SECOND] {
        check_log_only_child_before_deletion(Some(crash_delay));
    }
}

/// A restart interrupts the first pull, whose rows are deleted only after a checkpoint. The idle child offers
/// the first state of the split. The voter restarts again `crash_delay` after it has acknowledged a put.
fn check_log_only_child_before_deletion(crash_delay: Option<Duration>) {
    let script = &mut create_script(0);
    let survivor = script.followers[0];
    let keys = [0, 1, 2].map(|offset| get_key(REGION, SPLIT_KEY_INDEX + offset));
    let [deleted_key, unchanged_key, logged_key] = &keys;
    keys.iter().for_each(|key| _ = script.put(key, "parent").unwrap());
    script.advance(SECOND);
    let missing = script.find_spare_store(script.leader);
    let other = script.find_spare_store(script.followers[1]);
    let lost = lose_other_voters(script);
    let offers = script.hold_messages(NodeSet::ALL, missing, filters::SNAPSHOT_OFFERS);
    recover_regions(script, &lost);
    let absence = script.cut_power(missing);
    script.repair(offers);
    script.advance(4 * MAX_LAG);
    script.start_split();
    script.advance(MAX_LAG);

    script.repair(absence);
    script.wait_until(3 * MAX_LAG, |it| it.read_engine(missing, deleted_key).is_some());
    assert!(script.inspect_replica(CHILD, missing).is_none());
    let offers = script.hold_messages(NodeSet::ALL, missing, filters::SNAPSHOT_OFFERS);
    script.flush_engine(missing);
    script.restart_node(missing);
    let deletion_count = script.get_count("ranges_deleted");
    script.start_skewed_checkpoint(missing, 0, 3 * MAX_LAG);
    script.cut_power(if script.find_leader(CHILD) == Some(other) { survivor } else { other });
    script.repair(offers);

    script.wait_until(MAX_LAG, |it| it.inspect_replica(CHILD, missing).is_some());
    script.delete_key(deleted_key.clone());
    script.put(logged_key, "logged").unwrap();
    if let Some(crash_delay) = crash_delay {
        script.advance(crash_delay);
    }
    assert_eq!(script.get_count("ranges_deleted"), deletion_count, "the checkpoint has ended");
    if crash_delay.is_some() {
        script.restart_node(missing);
    }

    script.wait_until(4 * MAX_LAG, |it| it.get_count("ranges_deleted") > deletion_count);
    script.advance(MAX_LAG);
    let values = [deleted_key, unchanged_key, logged_key].map(|key| script.get(key, missing));
    assert_eq!(values, [None, Some("parent"), Some("logged")].map(|it| Ok(it.map(Into::into))));
}
