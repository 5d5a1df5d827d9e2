//! A voter without a retained copy. Only a recovery adds a voter that has never had the rows.

use std::time::Duration;

use torpor_admin::AdminClient;
use torpor_proto::{Key, NodeId};
use torpor_routing::Freshness;
use torpor_sim::{ConsumerOptions, NodeSet, Property, filters, get_key};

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
        let plan = AdminClient::new(router).plan_recovery(&lost, timeout).await.unwrap();
        (plan, AdminClient::new(router).recover_regions(&lost, timeout).await)
    });
    assert!(plan.iter().all(|region| region.survivor.is_err()), "{plan:?}");
    let report = report.unwrap();
    assert_eq!((report.gaps.len(), report.refused_regions.len()), (0, 1), "{report:?}");
    assert_eq!(script.read_value(voters[survivor_index], Freshness::Fresh), None);
}

/// A flush of over 3 s breaks the silence of an idle child, which is an expected failure in `known_gaps.rs`.
#[test]
fn child_that_needs_an_empty_voter_does_not_wait_for_the_deletion_of_its_range() {
    run_child_scripts(false, 3 * MAX_LAG, |mut script, missing| {
        check_log_only_child(&mut script, missing, false, None);
        script.run_checkers_except(&[Property::Silence]);
    });
}

#[test]
fn feed_stays_fresh_while_an_empty_voter_waits_for_the_deletion_of_its_range() {
    run_child_scripts(false, 3100 * MILLISECOND, |mut script, _| {
        let deletion_count = script.get_count("ranges_deleted");
        let lag = script.measure_max_lag(MAX_LAG);
        assert_eq!(script.get_count("ranges_deleted"), deletion_count, "the checkpoint has ended");
        let lag = lag.max(script.measure_max_lag(MAX_LAG));
        assert!(lag < MAX_LAG, "the feed has stalled for {lag:?}");
        script.wait_until(4 * MAX_LAG, |it| it.get_count("ranges_deleted") > deletion_count);
        script.run_checkers();
    });
}

#[test]
fn log_only_child_gets_all_rows_after_a_power_loss_before_the_deletion_of_its_range() {
    for crash_delay in [Duration::ZERO, 20 * MILLISECOND, SECOND] {
        for has_missed_writes in [false, true] {
            println!("crash_delay: {crash_delay:?}, has_missed_writes: {has_missed_writes}");
            run_child_scripts(has_missed_writes, 3 * MAX_LAG, |mut script, missing| {
                check_log_only_child(&mut script, missing, has_missed_writes, Some(crash_delay));
                script.run_checkers();
            });
        }
    }
}

fn list_child_keys() -> [Key; 5] {
    [0, 1, 2, 3, 4].map(|offset| get_key(REGION, SPLIT_KEY_INDEX + offset))
}

/// Runs `steps` for each follower as the survivor, and for each kind of failed voter.
fn run_child_scripts(
    has_missed_writes: bool,
    flush_duration: Duration,
    steps: impl Fn(Script, NodeId),
) {
    for (rotation, is_leader_lost) in [(0, false), (0, true), (1, false), (1, true)] {
        println!("rotation: {rotation}, is_leader_lost: {is_leader_lost}");
        let mut script = create_script(0);
        script.followers.rotate_left(rotation);
        let missing = make_child_need_empty_voter(
            &mut script,
            is_leader_lost,
            has_missed_writes,
            flush_duration,
        );
        steps(script, missing);
    }
}

/// Returns the voter. A restart interrupts its first pull, whose rows are deleted only after a checkpoint.
/// With `has_missed_writes`, one of those rows is overwritten, and the deletion of another is collected.
/// Otherwise the idle child offers the first state of the split.
fn make_child_need_empty_voter(
    script: &mut Script,
    is_leader_lost: bool,
    has_missed_writes: bool,
    flush_duration: Duration,
) -> NodeId {
    let survivor = script.followers[0];
    let keys = list_child_keys();
    let [_, collected_key, overwritten_key, ..] = &keys;
    keys.iter().for_each(|key| _ = script.put(key, "parent").unwrap());
    script.advance(SECOND);
    let missing = script.find_spare_store(script.leader);
    let other = script.find_spare_store(script.followers[1]);
    let lost = lose_other_voters(script);
    let offers = script.hold_messages(NodeSet::ALL, missing, filters::SNAPSHOT_OFFERS);
    recover_regions(script, &lost);
    script.record_lost_stores(lost);
    let absence = script.cut_power(missing);
    script.repair(offers);
    script.advance(4 * MAX_LAG);
    let (consumer, options) = (script.consumer, ConsumerOptions::default());
    script.progress = options.progress.clone();
    script.start_consumer(consumer, options);
    script.start_split();
    script.advance(MAX_LAG);

    script.repair(absence);
    script.wait_until(3 * MAX_LAG, |it| it.read_engine(missing, overwritten_key).is_some());
    assert!(script.inspect_replica(CHILD, missing).is_none());
    let offers = script.hold_messages(NodeSet::ALL, missing, filters::SNAPSHOT_OFFERS);
    script.flush_engine(missing);
    script.restart_node(missing);
    if has_missed_writes {
        script.put(overwritten_key, "child").unwrap();
        script.delete_key(collected_key.clone());
        script.collect_deletion();
    }
    for key in &keys[..3] {
        assert_eq!(script.read_engine(missing, key), Some("parent".into()), "{key:?}");
    }
    script.start_skewed_checkpoint(missing, 0, flush_duration);
    let leader = script.find_leader(CHILD).unwrap();
    let follower = if leader == other { survivor } else { other };
    script.cut_power(if is_leader_lost { leader } else { follower });
    script.repair(offers);
    missing
}

/// The voter `missing` restarts again `crash_delay` after it has acknowledged a put.
fn check_log_only_child(
    script: &mut Script,
    missing: NodeId,
    has_missed_writes: bool,
    crash_delay: Option<Duration>,
) {
    let keys = list_child_keys();
    let [deleted_key, .., logged_key] = &keys;
    let deletion_count = script.get_count("ranges_deleted");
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
    let expected = match has_missed_writes {
        true => [None, None, Some("child"), Some("parent"), Some("logged")],
        false => [None, Some("parent"), Some("parent"), Some("parent"), Some("logged")],
    };
    let values = keys.each_ref().map(|key| script.get(key, missing));
    assert_eq!(values, expected.map(|it| Ok(it.map(Into::into))));
}
