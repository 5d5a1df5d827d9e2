use std::time::Duration;

use torpor_placement::{Counter, Input, MEMBER_IDS, Tuning};
use torpor_proto::placement::{FromPlacement, MAX_BATCH_LENGTH, ToPlacement};
use torpor_proto::request::Response;
use torpor_proto::{ErrorCode, NodeId, Timestamp};

use crate::cluster::{Cluster, ONE_WAY_DELAY_US};
use crate::directory::{create_regions, join_stores};

const HOUR_MS: i64 = 3_600_000;

pub fn get_timestamp(cluster: &mut Cluster, member: NodeId) -> Timestamp {
    match cluster.call(member, |token| Input::GetTimestamp { token }) {
        Ok(Response::Timestamp(timestamp)) => timestamp,
        other => panic!("member {member} replied {other:?}"),
    }
}

/// Returns how far a new timestamp is ahead of the true time.
fn measure_lead_ms(cluster: &mut Cluster, member: NodeId) -> i64 {
    get_timestamp(cluster, member).physical_ms() as i64 - cluster.get_true_unix_ms() as i64
}

#[test]
fn timestamp_costs_one_round_trip_at_every_member() {
    let mut cluster = Cluster::start(1, Tuning::default());
    for member in MEMBER_IDS.into_iter().cycle().take(60) {
        cluster.run_for_ms(137);
        let sent_at = cluster.now;
        assert!((-3..=0).contains(&measure_lead_ms(&mut cluster, member)));
        assert!(cluster.now - sent_at <= Duration::from_micros(2 * ONE_WAY_DELAY_US));
    }
}

#[test]
fn follower_merges_the_requests_of_many_stores() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [_, follower, _] = cluster.get_roles();
    for _ in 0..1000 {
        cluster.send_batch(follower, |id| ToPlacement::Timestamps { id, count: 3 });
    }
    cluster.run_for_ms(3);
    assert_eq!(cluster.answers.len(), 1000);
    assert_eq!(cluster.sum_counter(Counter::BatchesSent), 5);
}

#[test]
fn one_wrong_clock_neither_stalls_nor_advances_timestamps() {
    let mut cluster = Cluster::start(1, Tuning::default());
    for member in MEMBER_IDS {
        for offset_ms in [HOUR_MS, -HOUR_MS, 0] {
            cluster.get_node(member).clock_offset_ms = offset_ms;
            cluster.run_for_ms(1000);
            assert!((-3..=0).contains(&measure_lead_ms(&mut cluster, member)));
        }
    }
}

#[test]
fn timestamps_rise_after_all_clocks_step_back_and_all_members_restart() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let before = get_timestamp(&mut cluster, MEMBER_IDS[0]);
    for member in MEMBER_IDS {
        cluster.get_node(member).clock_offset_ms = -HOUR_MS;
        cluster.restart_member(member);
    }
    assert!(get_timestamp(&mut cluster, MEMBER_IDS[0]) > before);
}

fn set_majority_clock_offset(cluster: &mut Cluster, offset_ms: i64) {
    for member in &MEMBER_IDS[..2] {
        cluster.get_node(*member).clock_offset_ms = offset_ms;
    }
}

#[test]
fn large_step_of_two_clocks_is_followed_only_if_it_lasts() {
    let mut cluster = Cluster::start(1, Tuning::default());
    get_timestamp(&mut cluster, MEMBER_IDS[0]);
    for (offset_ms, duration_ms, expected_lead_ms) in
        [(2 * HOUR_MS, 10_000, 0), (0, 1000, 0), (2 * HOUR_MS, 121_000, 2 * HOUR_MS)]
    {
        set_majority_clock_offset(&mut cluster, offset_ms);
        cluster.run_for_ms(duration_ms);
        let lead_ms = measure_lead_ms(&mut cluster, MEMBER_IDS[0]);
        assert!(lead_ms.abs_diff(expected_lead_ms) < 50, "the lead is {lead_ms} ms");
    }
}

/// Leaves the timestamps 2 hours ahead of three correct clocks.
fn restart_with_wrong_clocks(cluster: &mut Cluster) {
    for offset_ms in [2 * HOUR_MS, 0] {
        set_majority_clock_offset(cluster, offset_ms);
        MEMBER_IDS.into_iter().for_each(|member| cluster.restart_member(member));
        cluster.run_for_ms(3000);
        assert!(measure_lead_ms(cluster, MEMBER_IDS[0]) > HOUR_MS);
        cluster.run_for_ms(1000);
    }
}

#[test]
fn timestamps_that_are_ahead_of_the_clocks_advance_at_nine_tenths_of_their_rate() {
    let mut cluster = Cluster::start(1, Tuning::default());
    restart_with_wrong_clocks(&mut cluster);
    let start_ms = get_timestamp(&mut cluster, MEMBER_IDS[0]).physical_ms();
    cluster.run_for_ms(10_000);
    let advance_ms = get_timestamp(&mut cluster, MEMBER_IDS[0]).physical_ms() - start_ms;
    assert!(advance_ms.abs_diff(9000) < 10, "timestamps advanced by {advance_ms} ms");
}

/// Without a region there is no history to collect.
fn start_cluster_with_region() -> Cluster {
    let mut cluster = Cluster::start(1, Tuning::default());
    join_stores(&mut cluster, [1, 1, 1]);
    create_regions(&mut cluster, &[]);
    cluster
}

#[test]
fn restart_with_wrong_clocks_collects_nothing_early() {
    let mut cluster = start_cluster_with_region();
    let written_ts = get_timestamp(&mut cluster, MEMBER_IDS[0]);
    cluster.run_for_ms(1000);
    restart_with_wrong_clocks(&mut cluster);
    for minute in 1..=61 {
        cluster.run_for_ms(60_000);
        get_timestamp(&mut cluster, MEMBER_IDS[0]);
        cluster.run_for_ms(100);
        let point = cluster.get_node(MEMBER_IDS[0]).member.as_ref().unwrap().get_gc_safe_point();
        assert_eq!(point.history_ts > written_ts, minute >= 60, "in minute {minute}");
        let is_record_collected = point.first_try_ms > written_ts.physical_ms();
        assert_eq!(is_record_collected, minute >= 10, "in minute {minute}");
    }
}

#[test]
fn leader_change_after_the_retry_window_still_ignores_a_step_for_history() {
    let mut cluster = start_cluster_with_region();
    let written_ts = get_timestamp(&mut cluster, MEMBER_IDS[0]);
    cluster.run_for_ms(1000);
    set_majority_clock_offset(&mut cluster, 2 * HOUR_MS);
    for minute in 1..=20 {
        if minute == 18 {
            MEMBER_IDS.into_iter().for_each(|member| cluster.restart_member(member));
        }
        cluster.run_for_ms(60_000);
        get_timestamp(&mut cluster, MEMBER_IDS[0]);
        cluster.run_for_ms(100);
    }
    let point = cluster.get_node(MEMBER_IDS[0]).member.as_ref().unwrap().get_gc_safe_point();
    let current_ms = get_timestamp(&mut cluster, MEMBER_IDS[0]).physical_ms();
    assert!(point.first_try_ms.abs_diff(current_ms - 600_000) < 20_000);
    assert!(point.history_ts < written_ts);
}

#[test]
fn repeated_restarts_do_not_push_timestamps_further_ahead() {
    let mut cluster = Cluster::start(1, Tuning::default());
    for _ in 0..50 {
        MEMBER_IDS.into_iter().for_each(|member| cluster.restart_member(member));
        assert!(measure_lead_ms(&mut cluster, MEMBER_IDS[0]) <= 250);
    }
}

fn assert_deposed_leader_issues_nothing(cluster: &mut Cluster) {
    let [leader, follower, _] = cluster.get_roles();
    cluster.pause_member(leader);
    cluster.isolate_member(leader);
    get_timestamp(cluster, follower);
    cluster.resume_member(leader);
    assert!(cluster.get_node(leader).member.as_ref().unwrap().is_leader());
    let reply = cluster.call(leader, |token| Input::GetTimestamp { token });
    assert_eq!(reply.unwrap_err().get_code(), ErrorCode::Unavailable);
}

#[test]
fn deposed_leader_issues_nothing() {
    assert_deposed_leader_issues_nothing(&mut Cluster::start(1, Tuning::default()));
}

#[test]
fn acknowledgement_from_an_earlier_term_confirms_nothing() {
    let mut cluster = Cluster::start(1, Tuning::default());
    cluster.run_for_ms(60_000);
    let first_leader = cluster.get_roles()[0];
    // Delays one heartbeat, with a high sequence, until its sender leads again.
    let usual_delay_us = std::mem::replace(&mut cluster.delay_us, 5_000_000..5_000_001);
    cluster.run_for_ms(60);
    cluster.delay_us = usual_delay_us;
    for _ in MEMBER_IDS {
        cluster.run_for_ms(500);
        let leader = cluster.get_roles()[0];
        cluster.pause_member(leader);
        cluster.run_for_ms(500);
        cluster.resume_member(leader);
    }
    cluster.run_for_ms(3000);
    assert_eq!(cluster.get_roles()[0], first_leader);
    assert_deposed_leader_issues_nothing(&mut cluster);
}

#[test]
fn successor_starts_above_a_bound_that_it_did_not_know_to_be_committed() {
    // The followers learn the commit index from the next heartbeat, so its phase matters.
    for phase_ms in (0..50).step_by(10) {
        let mut cluster = Cluster::start(1, Tuning::default());
        cluster.run_for_ms(phase_ms);
        let [leader, follower, _] = cluster.get_roles();
        MEMBER_IDS
            .into_iter()
            .for_each(|member| cluster.get_node(member).clock_offset_ms = HOUR_MS);
        // The leader follows the step after 120 s.
        cluster.run_for_ms(119_000);
        while measure_lead_ms(&mut cluster, follower) < HOUR_MS / 2 {}
        let before = get_timestamp(&mut cluster, follower);
        cluster.crash_member(leader);
        MEMBER_IDS.into_iter().for_each(|member| cluster.get_node(member).clock_offset_ms = 0);
        assert!(get_timestamp(&mut cluster, follower) > before);
    }
}

#[test]
fn leader_that_cannot_renew_its_bound_stops_at_it() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [_, follower, _] = cluster.get_roles();
    let mut newest = get_timestamp(&mut cluster, follower);
    let usual_latency = cluster.get_node(follower).sync_latency;
    for member in MEMBER_IDS {
        let node = cluster.get_node(member);
        (node.clock_offset_ms, node.sync_latency) = (-HOUR_MS, Duration::from_secs(3600));
    }
    // These batches would pass any bound that is 250 ms ahead, before the leader resigns.
    let max_bound = newest.saturating_add(Duration::from_millis(300));
    let create_request = |id| ToPlacement::Timestamps { id, count: MAX_BATCH_LENGTH };
    'requests: for _ in 0..100 {
        for sequence in [(); 100].map(|()| cluster.send_batch(follower, create_request)) {
            match cluster.wait_for_answer(sequence, 100) {
                Some(FromPlacement::Timestamps { first, .. }) => newest = first,
                _ => break 'requests,
            }
        }
    }
    assert!(newest < max_bound, "{newest:?} is above every bound that can have committed");
    MEMBER_IDS.into_iter().for_each(|member| cluster.crash_member(member));
    for member in MEMBER_IDS {
        cluster.get_node(member).sync_latency = usual_latency;
        cluster.restart_member(member);
    }
    cluster.run_for_ms(3000);
    assert!(get_timestamp(&mut cluster, follower) > newest);
}

#[test]
fn reelected_leader_continues_above_its_successor() {
    let mut cluster = Cluster::start(1, Tuning::default());
    // With the clocks stopped an hour behind, only the replicated bound can raise a timestamp.
    MEMBER_IDS.into_iter().for_each(|member| cluster.get_node(member).clock_offset_ms = -HOUR_MS);
    let mut previous = Timestamp::ZERO;
    for _ in 0..9 {
        let [leader, follower, _] = cluster.get_roles();
        cluster.pause_member(leader);
        let timestamp = get_timestamp(&mut cluster, follower);
        assert!(timestamp > previous);
        cluster.resume_member(leader);
        previous = get_timestamp(&mut cluster, leader);
        assert!(previous > timestamp);
    }
    assert_eq!(cluster.sum_counter(Counter::ElectionsWon), 10);
}

#[test]
fn members_that_were_paused_for_long_answer_no_store_at_first() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let leader = cluster.get_roles()[0];
    MEMBER_IDS.into_iter().for_each(|member| cluster.pause_member(member));
    cluster.run_for_ms(15_000);
    MEMBER_IDS.into_iter().for_each(|member| cluster.resume_member(member));
    for expected in [false, true] {
        let sequence = cluster.send_batch(leader, |id| ToPlacement::Timestamps { id, count: 1 });
        assert_eq!(cluster.wait_for_answer(sequence, 1100).is_some(), expected);
    }
}

/// The request waits for a renewal, and the leader fails before the followers learn of its commit.
#[test]
fn successor_continues_above_a_bound_that_it_has_not_applied() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, followers @ ..] = cluster.get_roles();
    followers
        .into_iter()
        .for_each(|it| cluster.get_node(it).sync_latency = Duration::from_secs(60));
    cluster.run_for_ms(2000);
    let sequence = cluster.send_batch(leader, |id| ToPlacement::Timestamps { id, count: 1 });
    cluster.run_for_ms(20);
    cluster.send_delays.insert(leader, Duration::from_secs(60));
    followers
        .into_iter()
        .for_each(|it| cluster.get_node(it).sync_latency = Duration::from_millis(1));
    let Some(FromPlacement::Timestamps { first, .. }) = cluster.wait_for_answer(sequence, 100)
    else {
        panic!("the leader has not renewed its bound")
    };

    cluster.crash_member(leader);
    followers.into_iter().for_each(|it| cluster.get_node(it).clock_offset_ms = -HOUR_MS);
    cluster.run_until(10_000, |cluster| cluster.sum_counter(Counter::ElectionsWon) > 0);
    assert!(get_timestamp(&mut cluster, followers[0]) > first);
}

/// The clocks step back, so that the deposed leader needs no new bound.
#[test]
fn follower_of_a_later_term_does_not_confirm_the_deposed_leader() {
    (0..20).for_each(assert_deposed_leader_is_not_confirmed);
}

fn assert_deposed_leader_is_not_confirmed(seed: u64) {
    let mut cluster = Cluster::start(seed, Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    get_timestamp(&mut cluster, leader);
    MEMBER_IDS.into_iter().for_each(|member| cluster.get_node(member).clock_offset_ms = -5000);
    cluster.run_for_ms(300 + 7 * seed);
    cluster.pause_member(leader);
    cluster.isolate_member(leader);
    let newer_ts = get_timestamp(&mut cluster, follower);
    let followers = MEMBER_IDS.into_iter().filter(|member| *member != leader);
    let [successor] = Vec::from_iter(
        followers.filter(|it| cluster.get_node(*it).member.as_ref().unwrap().is_leader()),
    )[..] else {
        panic!("one follower must have won")
    };
    // The answer to the append of its first step would depose it.
    cluster.resume_member(leader);
    cluster.cut_links.retain(|(from, to)| [*from, *to].contains(&successor));
    let reply = cluster.call(leader, |token| Input::GetTimestamp { token });
    assert!(
        !matches!(reply, Ok(Response::Timestamp(ts)) if ts < newer_ts),
        "{reply:?} follows {newer_ts:?}"
    );
}
