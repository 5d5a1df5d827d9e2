//! A store returns over a slow link, and must receive little more than it has missed.

use std::time::Duration;

use torpor_proto::RegionId;
use torpor_sim::{ClusterConfig, Fault, Links, filters, get_key};

use crate::fixture::*;
use crate::stored_log::enable_stored_log;

const REGION_COUNT: usize = 24;
const MISSED_WRITE_COUNT: usize = 500;
const MISSED_VALUE_BYTES: usize = 100_000;
const LIVE_VALUE_BYTES: usize = 20_000;
/// Two senders at this rate give 20 Mbit/s.
const BYTES_PER_SECOND: u32 = 1_250_000;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_OVERHEAD_PERCENT: usize = 10;

/// A follower misses 50 MB in `written_region_count` regions, and the writes continue.
fn check_catch_up(config: ClusterConfig, written_region_count: usize, idle_duration: Duration) {
    let get_region = move |index: usize| RegionId(1 + (index % written_region_count) as u64);
    let get_written_key = move |index: usize| get_key(get_region(index), index % 97);
    run_script_with_config(config, |script| {
        let (follower, stores) = (script.followers[0], script.get_stores());
        let client = script.get_clients()[1];
        let cut = script.cut_links(follower, stores);
        script.advance(MAX_LAG);
        for index in 0..MISSED_WRITE_COUNT {
            let (key, value) = (get_written_key(index), create_value(index, MISSED_VALUE_BYTES));
            script.execute(client, async |session| session.put(key, value).await).unwrap();
        }
        script.advance(idle_duration);
        let links = Links::one_way(stores, follower);
        script.inject(Fault::LimitBandwidth { links, bytes_per_second: BYTES_PER_SECOND });
        script.repair(cut);
        let start_time = script.get_time();
        let writer = script.start_loop(client, async move |session, index| {
            session.put(get_written_key(index), create_value(index, LIVE_VALUE_BYTES)).await.is_ok()
        });

        let is_current = |script: &Script| {
            let mut regions = (0..written_region_count).map(get_region);
            regions.all(|it| script.get_age(script.get_status(it, follower).resolved_ts) < SECOND)
        };
        while !is_current(script) && script.get_time() < start_time + CATCH_UP_TIMEOUT {
            script.advance(100 * MILLISECOND);
        }
        let written_bytes =
            MISSED_WRITE_COUNT * MISSED_VALUE_BYTES + writer.success_count.get() * LIVE_VALUE_BYTES;
        let (sent_bytes, elapsed) =
            (script.get_limited_byte_count(), script.get_time() - start_time);
        println!("{sent_bytes} bytes were sent in {elapsed:?}, for {written_bytes} written bytes");
        assert!(is_current(script));
        assert!(100 * sent_bytes <= (100 + MAX_OVERHEAD_PERCENT) * written_bytes);
    });
}

fn create_value(index: usize, byte_count: usize) -> Vec<u8> {
    let mut value = index.to_string().into_bytes();
    value.resize(byte_count, b' ');
    value
}

#[test]
fn snapshots_over_a_slow_link_send_each_chunk_once() {
    check_catch_up(create_config(3, REGION_COUNT as u64), REGION_COUNT, 3 * SECOND);
}

#[test]
fn log_over_a_slow_link_sends_each_entry_once() {
    check_catch_up(create_config(3, REGION_COUNT as u64), REGION_COUNT, Duration::ZERO);
}

#[test]
fn stored_log_over_a_slow_link_sends_each_entry_once() {
    let config = enable_stored_log(create_config(3, REGION_COUNT as u64));
    check_catch_up(config, REGION_COUNT, 3 * SECOND);
}

#[test]
fn snapshot_omits_the_writes_that_follow_its_offer() {
    check_catch_up(create_config(3, 3), 3, 3 * SECOND);
}

#[test]
fn snapshots_converge_although_the_leader_keeps_no_log() {
    let mut config = create_config(3, REGION_COUNT as u64);
    config.store_tuning.max_log_tail_bytes = 1;
    check_catch_up(config, REGION_COUNT, Duration::ZERO);
}

#[test]
fn pull_continues_from_the_next_leader() {
    run_script_with_config(create_snapshot_config(), |script| {
        let (leader, [follower, _]) = script.get_roles();
        let cut = script.make_snapshot_necessary(follower);
        script.repair(cut);
        (0..10).for_each(|_| script.wait_for_count("snapshot_chunks", MAX_LAG));
        script.cut_power(leader);

        assert_eq!(script.get(&get_key(REGION, 7), follower).unwrap().unwrap(), "new");
        // Eight versions and eight retry records.
        assert_eq!(script.get_count("snapshot_chunks"), 16);
    });
}

#[test]
fn pull_of_a_learner_keeps_no_leader_that_cannot_commit() {
    let mut config = create_config(6, 3);
    (config.store_tuning.snapshot_chunk_bytes, config.latencies.disk) = (1, 15 * MILLISECOND);
    run_script_with_config(config, |script| {
        let (leader, followers) = script.get_roles();
        (0..100).for_each(|_| _ = script.put_value("history"));
        script.start_move(REGION, followers[0]);
        script.expect_message(SNAPSHOT_PULLS);
        script.hold_messages(followers, leader, filters::APPEND_ACCEPTANCES);
        script.start_put("new");
        script.wait_for_new_leader(2 * SECOND);
    });
}

#[test]
fn pull_of_one_voter_keeps_no_leader_that_cannot_commit_with_the_other() {
    let mut config = create_snapshot_config();
    config.latencies.disk = 15 * MILLISECOND;
    run_script_with_config(config, |script| {
        let (leader, followers) = script.get_roles();
        let cut = script.cut_links(followers[0], script.get_stores());
        (0..50).for_each(|_| _ = script.put_value("missed"));
        script.advance(MAX_LAG);
        script.repair(cut);
        script.expect_message(SNAPSHOT_PULLS);
        script.hold_messages(leader, followers, filters::APPENDS);
        script.start_put("new");
        script.wait_for_count("stalled_leaders", FAILOVER_TIMEOUT);
    });
}

/// A pull has one chunk in flight, and waits for a sync before each request. Its chunks must grow.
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
fn replica_that_pulls_400_writes_in_chunks_of_300_bytes_passes_the_recovery_check() {
    run_slow_pull(400);
}

#[test]
fn replica_that_pulls_1600_writes_in_chunks_of_300_bytes_passes_the_recovery_check() {
    run_slow_pull(1600);
}
