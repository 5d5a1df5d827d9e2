//! Transactions in many regions, or of many bytes.

use std::time::Duration;

use torpor_proto::message::{NodeMessage, RegionBody, RegionMessage};
use torpor_proto::placement::ToPlacement;
use torpor_proto::{Key, RegionId, Value};
use torpor_routing::ReadOptions;
use torpor_sim::{Fault, Links, MessageFilter, NodeSet, Pending, get_key};

use crate::fixture::*;

const REGION_COUNT: u64 = 6000;

fn list_keys() -> Vec<Key> {
    let mut keys = Vec::from_iter((1..=REGION_COUNT).map(|id| get_key(RegionId(id), 0)));
    keys.sort();
    keys
}

/// Reads one snapshot to check atomicity, because the checkers are too slow for `REGION_COUNT` regions.
fn count_written_keys(script: &mut Script) -> u64 {
    let client = script.get_clients()[1];
    let snapshot = script.execute(client, async |session| {
        session.with_timeout(20 * SECOND).get_many(&list_keys(), ReadOptions::default()).await
    });
    let rows = snapshot.unwrap().results.into_iter().filter_map(|result| result.row);
    rows.filter(|row| row.value == "all").count() as u64
}

/// Slow disks make the commit last longer than the lock timeout and the retention of decisions.
fn start_slow_commit() -> (Script, Pending<WriteResult>) {
    start_commit_with_disk_latency(150 * MILLISECOND)
}

fn start_commit_with_disk_latency(max_latency: Duration) -> (Script, Pending<WriteResult>) {
    let mut config = create_config(3, REGION_COUNT);
    config.member_tuning.decision_retention = 2 * SECOND;
    let mut script = Script::new(config);
    for node in script.get_stores().iter() {
        script.inject(Fault::SlowDisk { node, max_latency });
    }
    let (client, draft) = (script.get_clients()[0], create_draft(&list_keys(), "all"));
    let commit =
        script.spawn(client, async |session| session.with_timeout(60 * SECOND).commit(draft).await);
    (script, commit)
}

#[test]
fn attempt_that_makes_progress_is_neither_aborted_nor_expired() {
    let (mut script, commit) = start_slow_commit();
    script.wait_for_commit(commit);
    assert!(script.get_count("lock_timeouts") > REGION_COUNT / 4, "the attempt was too fast");
    assert_eq!(script.get_count("locks"), REGION_COUNT);
    assert_eq!(count_written_keys(&mut script), REGION_COUNT);
}

/// An open bug.
#[test]
#[should_panic(expected = "the lock has outlasted its timeout")]
fn lock_of_a_live_large_attempt_ends_within_2_s() {
    let (mut script, _commit) = start_slow_commit();
    let has_lock = |script: &Script| script.get_status(RegionId(1), script.leader).lock_count > 0;
    script.wait_until(10 * SECOND, has_lock);
    let has_ended = (0..30).any(|_| {
        script.advance(100 * MILLISECOND);
        !has_lock(&script)
    });
    assert!(has_ended, "the lock has outlasted its timeout by 1 s");
}

#[test]
fn locks_of_a_large_attempt_end_within_2_s_of_its_coordinators_failure() {
    let (mut script, _commit) = start_slow_commit();
    script.wait_until(10 * SECOND, |script| script.get_count("lock_timeouts") > 0);
    let coordinator = script.leader;
    let region = (2..).map(RegionId).find(|it| script.get_leader(*it) != coordinator).unwrap();
    let leader = script.get_leader(region);
    assert_eq!(script.get_status(region, leader).lock_count, 1);
    for node in [script.get_clients()[0], coordinator] {
        script.inject(Fault::PauseProcess(node));
    }
    // The disks take up to 300 ms for the entry that removes the lock.
    script
        .wait_until(2300 * MILLISECOND, |script| script.get_status(region, leader).lock_count == 0);
    let written_count = count_written_keys(&mut script);
    assert!([0, REGION_COUNT].contains(&written_count), "only {written_count} keys are written");
}

#[test]
fn locks_of_a_large_attempt_end_within_2_s_of_its_callers_pause() {
    let (mut script, commit) = start_commit_with_disk_latency(250 * MILLISECOND);
    script.wait_until(10 * SECOND, |script| script.get_count("locks") > REGION_COUNT / 6);
    let regions = [1, 2, 3].map(|id| (RegionId(id), script.get_leader(RegionId(id))));
    let count_locks = |script: &Script| {
        regions.map(|(region, leader)| script.get_status(region, leader).lock_count)
    };
    assert_eq!(count_locks(&script), [1; 3]);
    let client = script.get_clients()[0];
    let pause = script.inject(Fault::PauseProcess(client));
    script.wait_until(2 * SECOND, |script| count_locks(script) == [0; 3]);
    let lock_count = script.get_count("locks");
    assert_eq!(count_written_keys(&mut script), 0);
    script.advance(2 * SECOND);
    assert_eq!(script.get_count("locks"), lock_count, "another attempt has started");

    script.repair(pause);
    script.wait_for_commit(commit);
    assert_eq!(count_written_keys(&mut script), REGION_COUNT);
}

fn commit_on_slow_processors(cpu_slowdown: u32) {
    let mut script = Script::new(create_config(3, 600));
    script.set_cpu_slowdown(cpu_slowdown);
    let mut keys = Vec::from_iter((1..=600).map(|id| get_key(RegionId(id), 0)));
    keys.sort();
    let (client, draft) = (script.get_clients()[0], create_draft(&keys, "all"));
    let result = script
        .execute(client, async |session| session.with_timeout(20 * SECOND).commit(draft).await);
    let (push_count, lock_count) = (script.get_count("lock_pushes"), script.get_count("locks"));
    let is_starved = result.is_err() && push_count > lock_count;
    assert!(!is_starved, "{push_count} pushes of the locks have starved the commit");
    result.unwrap();
}

#[test]
fn large_attempt_commits_on_slow_processors() {
    commit_on_slow_processors(128);
}

/// An open bug. The slow processors stand for 10,000 regions on less than one core.
#[test]
#[should_panic(expected = "pushes of the locks have starved the commit")]
fn large_attempt_commits_although_its_pushes_saturate_the_processors() {
    commit_on_slow_processors(256);
}

/// Starts a commit of 2 MB in `REGION`, which takes `transfer_secs` on each link from `senders` to a store.
fn start_commit_on_slow_links(
    script: &mut Script,
    senders: NodeSet,
    transfer_secs: u32,
) -> Pending<WriteResult> {
    let links = Links::one_way(senders, script.get_stores());
    script.inject(Fault::LimitBandwidth { links, bytes_per_second: 2_000_000 / transfer_secs });
    start_large_commit(script, REGION)
}

fn start_large_commit(script: &mut Script, region: RegionId) -> Pending<WriteResult> {
    let draft = create_draft(&[1, 2].map(|index| get_key(region, index)), vec![0; 1_000_000]);
    let client = script.get_clients()[0];
    script.spawn(client, async |session| session.with_timeout(60 * SECOND).commit(draft).await)
}

#[test]
fn entry_that_outlasts_the_stall_timeout_on_every_link_commits() {
    for transfer_secs in [2, 4] {
        let script = &mut Script::new(create_config(3, 1));
        let commit = start_commit_on_slow_links(script, script.get_stores(), transfer_secs);
        script.wait_for_commit(commit);
    }
}

#[test]
fn large_entry_leaves_a_store_whose_links_alone_are_slow() {
    let script = &mut Script::new(create_config(3, 1));
    let commit = start_commit_on_slow_links(script, script.leader.into(), 8);
    let lag = script.measure_max_lag(10 * SECOND);
    assert!(lag < MAX_LAG, "the lag is {lag:?}");
    script.wait_for_commit(commit);
}

#[test]
fn large_entry_leaves_a_store_that_has_stalled_in_another_region() {
    let script = &mut Script::new(create_config(3, 6));
    let slow_store = script.leader;
    let mut regions = (2..=6).map(RegionId);
    let region = regions.find(|it| script.find_leader(*it) == Some(slow_store)).unwrap();
    let commit = start_commit_on_slow_links(script, slow_store.into(), 8);
    script.wait_for_commit(commit);
    assert_eq!(script.find_leader(region), Some(slow_store));
    let commit = start_large_commit(script, region);
    let lag = script.measure_max_lag(10 * SECOND);
    assert!(lag < MAX_LAG, "the lag is {lag:?}");
    script.wait_for_commit(commit);
}

/// The simulator would deliver a larger offer, but the server's links drop it.
#[test]
fn snapshot_offer_of_a_region_with_many_large_locks_fits_a_frame() {
    const DECISION_REQUESTS: MessageFilter = MessageFilter {
        name: "DECISION_REQUESTS",
        matches: |message| {
            matches!(message, NodeMessage::ToPlacement(ToPlacement::Decisions { .. }))
        },
    };
    const OFFERS: MessageFilter = MessageFilter {
        name: "OFFERS",
        matches: |message| {
            matches!(
                message,
                NodeMessage::Region(RegionMessage {
                    region: NEXT_REGION,
                    body: RegionBody::SnapshotOffer(_),
                    ..
                })
            )
        },
    };
    const OVERSIZED_OFFERS: MessageFilter = MessageFilter {
        name: "OVERSIZED_OFFERS",
        matches: |message| {
            matches!(message, NodeMessage::Region(RegionMessage {
                body: RegionBody::SnapshotOffer(offer), ..
            }) if offer.state.len() >= 256 << 20)
        },
    };
    let mut config = create_config(3, 2);
    // A store with 2 workers coordinates 3 such transactions at once. This is the window of 32 workers.
    config.store_tuning.max_queued_cost.0 *= 16;
    // One client sends them all, with the credit of as many.
    config.credit_tuning.max_limit.0 *= 16;
    let mut script = Script::new(config);
    let (participant, follower) = script.get_next_region_roles();
    let crash = script.cut_power(follower);
    script.hold_all_messages(DECISION_REQUESTS);
    script.put(&get_key(NEXT_REGION, 0), "new").unwrap();
    script.advance(3 * SECOND);
    let (client, value) = (script.get_clients()[0], Value::from(vec![0; 1 << 20]));
    for txn_index in 0..37 {
        let keys = Vec::from_iter((1..=7).map(|it| get_key(NEXT_REGION, 7 * txn_index + it)));
        let mut draft = create_draft(&keys, value.clone());
        draft.mutations.extend(create_draft(&[get_key(REGION, txn_index)], "small").mutations);
        script.spawn(client, async |session| session.with_timeout(20 * SECOND).commit(draft).await);
    }
    script.wait_until(10 * SECOND, |it| it.get_status(NEXT_REGION, participant).lock_count == 37);
    script.hold_all_messages(OVERSIZED_OFFERS);
    script.repair(crash);
    let (_, first_offer) = script.capture_message(OFFERS, MAX_LAG).expect("the leader offers");
    // 36 locks would fit a frame.
    assert_eq!(script.get_status(NEXT_REGION, participant).lock_count, 37);
    let is_oversized = (OVERSIZED_OFFERS.matches)(&first_offer)
        || script.wait_for_message(OVERSIZED_OFFERS, MAX_LAG).is_some();
    assert!(!is_oversized, "the offer exceeds the frame limit of 256 MiB");
    // Meanwhile the coordinators have repeated some attempts, whose decisions they do not get.
    let lock_counts =
        [participant, follower].map(|it| script.get_status(NEXT_REGION, it).lock_count);
    assert!(lock_counts[0] > 0 && lock_counts[1] == lock_counts[0], "{lock_counts:?}");
}
