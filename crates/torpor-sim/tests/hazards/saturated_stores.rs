//! Stores whose load saturates their cores or their disks keep their leaders, and the lag its bound.

use std::rc::Rc;
use std::time::Duration;

use torpor_proto::operator::OperatorRequest;
use torpor_proto::{Error, RegionId};
use torpor_sim::{ClusterConfig, Fault, NodeSet, filters, get_key};

use crate::fixture::*;

pub fn create_script(region_count: u64) -> Script {
    Script::new(ClusterConfig { worker_counts: vec![1; 3], ..create_config(3, region_count) })
}

/// Starts `writer_count` closed loops over the first 12 regions.
pub fn start_writers(
    script: &mut Script,
    writer_count: usize,
    value_bytes: usize,
) -> Vec<Rc<LoopStatistics>> {
    let start_writer = |index: usize| {
        let key = get_key(RegionId(1 + index as u64 % 12), index / 12 % 90);
        script.start_loop(script.get_clients()[index % 3], async move |session, iteration| {
            let is_committed =
                session.put(key.clone(), format!("{iteration:value_bytes$}")).await.is_ok();
            session.sleep(if is_committed { Duration::ZERO } else { SECOND }).await;
            is_committed
        })
    };
    (0..writer_count).map(start_writer).collect()
}

fn saturate_disks(script: &mut Script) {
    start_writers(script, 48, 50_000);
    for max_latency in [400 * MILLISECOND, 700 * MILLISECOND] {
        for node in script.get_stores().iter() {
            script.inject(Fault::SlowDisk { node, max_latency });
        }
        script.advance(2 * SECOND);
    }
}

#[test]
fn starved_workers_refuse_requests_instead_of_delaying_commits() {
    let script = &mut create_script(12);
    script.set_cpu_slowdown(32);
    let writers = start_writers(script, 2000, 2000);
    let lag = script.measure_max_lag(8 * SECOND);
    assert!(lag < 800 * MILLISECOND, "the lag is {lag:?}");
    assert_eq!(script.get_count("elections"), 0);
    // With full windows, the stores commit 1,300 a second.
    let commit_count: usize = writers.iter().map(|it| it.success_count.get()).sum();
    assert!(commit_count > 8 * 1000, "{commit_count} commits");
}

#[test]
fn elections_of_a_failed_store_go_before_the_requests_at_starved_workers() {
    let script = &mut create_script(6000);
    script.set_cpu_slowdown(32);
    start_writers(script, 1000, 2000);
    script.advance(3 * SECOND);
    script.cut_power(script.leader);
    let lag = script.measure_max_lag(4 * SECOND);
    assert!(lag < FAILOVER_TIMEOUT, "the lag is {lag:?}");
}

#[test]
fn stores_with_saturated_disks_do_not_depose_each_other() {
    let script = &mut create_script(12);
    saturate_disks(script);
    let lag = script.measure_max_lag(20 * SECOND);
    assert!(lag < MAX_LAG, "the lag is {lag:?}");
    assert_eq!(script.get_count("campaigns"), 0);
}

#[test]
fn child_of_a_split_on_saturated_disks_keeps_its_first_leader() {
    let script = &mut create_script(12);
    saturate_disks(script);
    for region in (1..=6).map(RegionId) {
        script.operate(OperatorRequest::Split(get_key(region, 2))).unwrap();
    }
    script.advance(3 * SECOND);
    assert_eq!(script.get_count("campaigns"), 0);
}

#[test]
fn leadership_moves_to_a_preferred_store_only_once_that_is_not_saturated() {
    let script = &mut create_script(12);
    saturate_disks(script);
    let (leader, [successor, _]) = script.get_roles();
    let key = script.key.clone();
    script.start_operation(OperatorRequest::TransferLeader { key, to: successor }, 40 * SECOND);
    script.wait_until(20 * SECOND, |it| it.find_region(&it.key).voters[0].store == successor);
    script.advance(5 * SECOND);
    assert_eq!((script.find_leader(REGION), script.get_count("transfers")), (Some(leader), 0));

    script.repair_all();
    script.wait_until(8 * SECOND, |it| it.find_leader(REGION) == Some(successor));
}

#[test]
fn one_hung_disk_under_a_load_lengthens_no_election_and_fails_no_read() {
    let script = &mut create_script(12);
    start_writers(script, 48, 50_000);
    script.advance(2 * SECOND);
    let [follower, _] = script.followers;
    let reader = script.start_loop(script.find_client(follower), async |session, _| {
        let result = session.get(get_key(REGION, 0), Default::default()).await;
        assert!(!matches!(result, Err(Error::Overloaded(_))), "{result:?}");
        result.is_ok()
    });
    let leader = script.leader;
    script.inject(Fault::HangDisk(leader));
    let lag = script.measure_max_lag(5 * SECOND);
    assert!(lag < 2 * SECOND, "the lag is {lag:?}");
    assert!(reader.success_count.get() > 0);
}

#[test]
fn hung_disk_beside_slow_disks_is_replaced_within_the_bound() {
    for seed in 0..4 {
        let config = ClusterConfig { seed, worker_counts: vec![1; 3], ..create_config(3, 30) };
        let script = &mut Script::new(config);
        start_writers(script, 48, 50_000);
        // The locks of these transactions keep the stalled leaders appending.
        for index in 1..=6 {
            let keys = [get_key(RegionId(index), 95), get_key(RegionId(index + 1), 96)];
            script.start_loop(script.get_clients()[0], async move |session, _| {
                session.commit(create_draft(&keys, "new")).await.is_ok()
            });
        }
        for node in script.get_stores().iter() {
            script.inject(Fault::SlowDisk { node, max_latency: 200 * MILLISECOND });
        }
        script.advance(4 * SECOND);
        let leader = script.leader;
        script.inject(Fault::HangDisk(leader));
        let lag = script.measure_max_lag(5 * SECOND);
        assert!(lag < MAX_LAG, "the lag is {lag:?} with seed {seed}");
    }
}

#[test]
fn unanswered_pre_vote_is_repeated_without_the_allowance_for_saturated_disks() {
    let script = &mut create_script(12);
    saturate_disks(script);
    script.hold_all_messages(filters::PRE_VOTE_REQUESTS);
    script.cut_power(script.leader);
    script.wait_for_count("campaigns", SECOND);
    script.advance(200 * MILLISECOND);
    script.wait_for_count("campaigns", 200 * MILLISECOND);
}

#[test]
fn late_read_at_saturated_stores_that_refuse_nothing_is_retried() {
    let script = &mut create_script(12);
    saturate_disks(script);
    let (key, client) = (get_key(REGION, 95), script.find_client(script.leader));
    let confirmations = script.hold_all_messages(filters::READ_CONFIRMATIONS);
    let read = script.spawn(client, async move |session| {
        session.with_timeout(10 * SECOND).get(key, Default::default()).await.map(drop)
    });
    script.advance(2500 * MILLISECOND);
    script.repair(confirmations);
    assert_eq!(script.wait_for_task(read), Some(Ok(())));
}

#[test]
fn leader_repeats_the_confirmation_of_a_read_ever_more_rarely() {
    run_script(|script| {
        script.hold_messages(NodeSet::ALL, script.leader, filters::READ_CONFIRMATIONS);
        let (previous_count, key) = (script.get_count("read_messages"), script.key.clone());
        let leader = script.leader;
        let _read = script.start_get(&key, leader);
        script.advance(950 * MILLISECOND);
        // The first request, and four repetitions to both followers. Each gets a reply.
        let message_count = script.get_count("read_messages") - previous_count;
        assert!((6..=18).contains(&message_count), "{message_count} messages");
    });
}
