//! Failover, in simulated time.

use std::time::Duration;

use torpor_placement::{Counter, Input, MEMBER_IDS, Tuning};
use torpor_proto::NodeId;
use torpor_proto::named_feed::FeedRequest;
use torpor_proto::placement::PlacementRequest;

use crate::cluster::Cluster;
use crate::timestamps::get_timestamp;

/// Injects `fault` into the leader at 20 phases of the heartbeat, and returns the longest time that
/// a follower then takes to get a timestamp.
fn measure_failover(fault: impl Fn(&mut Cluster, NodeId)) -> Duration {
    let durations = (0..20).map(|seed| {
        let mut cluster = Cluster::start(seed, Tuning::default());
        cluster.run_for_ms(seed * 5 + 2);
        let [leader, follower, _] = cluster.get_roles();
        fault(&mut cluster, leader);
        let started_at = cluster.now;
        get_timestamp(&mut cluster, follower);
        assert_eq!(cluster.get_node(follower).member.as_ref().unwrap().get_term().0, 3);
        cluster.now - started_at
    });
    let longest = durations.max().unwrap();
    println!("longest failover: {longest:?}");
    longest
}

#[test]
fn crashed_paused_or_isolated_leader_is_replaced_in_one_term() {
    for fault in [Cluster::crash_member, Cluster::pause_member, Cluster::isolate_member] {
        assert!(measure_failover(fault) < Duration::from_millis(500));
    }
}

#[test]
fn leader_that_hears_nobody_resigns() {
    let duration = measure_failover(|cluster, leader| {
        cluster.cut_links.extend(MEMBER_IDS.map(|other| (other, leader)));
    });
    assert!(duration < Duration::from_millis(700));
}

#[test]
fn leader_with_slow_or_lossy_links_gives_way() {
    for (delay_us, loss_probability, timeout_ms) in
        [(0..1_700_000, 0.0, 2000), (0..1000, 0.6, 4000)]
    {
        let durations = (0..50).map(|seed| {
            let mut cluster = Cluster::start(seed, Tuning::default());
            let (leader, started_at) = (cluster.get_roles()[0], cluster.now);
            cluster.degraded_member = Some(leader);
            (cluster.delay_us, cluster.loss_probability) = (delay_us.clone(), loss_probability);
            cluster.run_until(timeout_ms, |cluster| cluster.sum_counter(Counter::ElectionsWon) > 1);
            assert_ne!(cluster.get_roles()[0], leader, "seed {seed}");
            cluster.now - started_at
        });
        println!("loss {loss_probability}: longest failover {:?}", durations.max().unwrap());
    }
}

#[test]
fn follower_with_the_longer_log_campaigns_at_once() {
    for lagging_index in [1, 2] {
        let mut cluster = Cluster::start(1, Tuning::default());
        let roles = cluster.get_roles();
        cluster.cut_links.insert((roles[0], roles[lagging_index]));
        cluster.run_for_ms(200);
        cluster.crash_member(roles[0]);
        let started_at = cluster.now;
        get_timestamp(&mut cluster, roles[1]);
        assert!(cluster.now - started_at < Duration::from_millis(500));
        assert_eq!(cluster.get_roles()[0], roles[3 - lagging_index]);
    }
}

#[test]
fn leader_with_slow_or_hung_disk_gives_way_without_an_outage() {
    for sync_latency_ms in [400, 3_600_000] {
        let mut cluster = Cluster::start(1, Tuning::default());
        let [leader, follower, _] = cluster.get_roles();
        cluster.get_node(leader).sync_latency = Duration::from_millis(sync_latency_ms);
        for iteration in 0..1000 {
            cluster.run_for_ms(10);
            let started_at = cluster.now;
            get_timestamp(&mut cluster, follower);
            assert!(cluster.now - started_at < Duration::from_millis(300));
            assert!(iteration < 60 || cluster.get_roles()[0] != leader);
        }
        assert_eq!(cluster.sum_counter(Counter::ElectionsWon), 2);
    }
}

#[test]
fn uniformly_slow_disks_cause_no_election_and_still_allow_one() {
    let mut cluster = Cluster::start(1, Tuning::default());
    for member in MEMBER_IDS {
        cluster.get_node(member).sync_latency = Duration::from_millis(400);
    }
    cluster.run_for_ms(10_000);
    let [leader, follower, _] = cluster.get_roles();
    get_timestamp(&mut cluster, follower);
    assert_eq!(cluster.sum_counter(Counter::Campaigns), 1);
    cluster.crash_member(leader);
    cluster.run_for_ms(6000);
    get_timestamp(&mut cluster, follower);
}

#[test]
fn own_pauses_cause_no_campaign() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let roles = cluster.get_roles();
    for paused in [&roles[1..2], &roles[..]] {
        paused.iter().for_each(|member| cluster.pause_member(*member));
        cluster.run_for_ms(5000);
        paused.iter().rev().for_each(|member| cluster.resume_member(*member));
        cluster.run_for_ms(1000);
    }
    assert_eq!(cluster.sum_counter(Counter::Campaigns), 1);
    assert_eq!(cluster.sum_counter(Counter::Resignations), 0);
}

#[test]
fn cut_link_or_restarted_follower_deposes_nobody() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, follower, _] = cluster.get_roles();
    let term = cluster.get_node(leader).member.as_ref().unwrap().get_term();
    cluster.cut_links.extend([(leader, follower), (follower, leader)]);
    cluster.run_for_ms(3000);
    cluster.restart_member(follower);
    cluster.run_for_ms(3000);
    cluster.cut_links.clear();
    get_timestamp(&mut cluster, follower);
    assert_eq!(cluster.get_node(follower).member.as_ref().unwrap().get_term(), term);
}

#[test]
fn idle_service_sends_and_writes_little() {
    let mut cluster = Cluster::start(1, Tuning::default());
    cluster.run_for_ms(99_000);
    let [message_rate, log_byte_rate] = [Counter::MemberMessagesSent, Counter::LogBytes]
        .map(|counter| cluster.sum_counter(counter) / 100);
    println!("{message_rate} messages/s, {log_byte_rate} log bytes/s");
    assert!(message_rate < 150 && log_byte_rate < 1500);
}

/// Until then its state may lack a feed that its predecessor has confirmed.
#[test]
fn new_leader_lists_no_feeds_before_its_first_entry_is_committed() {
    let mut cluster = Cluster::start(1, Tuning::default());
    let [leader, followers @ ..] = cluster.get_roles();
    cluster.crash_member(leader);
    cluster.run_until(1000, |cluster| cluster.sum_counter(Counter::ElectionsWon) > 0);
    let successor = cluster.get_roles()[0];
    for (sync_latency_ms, is_answered) in [(60_000, false), (1, true)] {
        for follower in followers {
            cluster.get_node(follower).sync_latency = Duration::from_millis(sync_latency_ms);
        }
        let request = PlacementRequest::Feed(FeedRequest::List);
        let reply = cluster.call(successor, |token| Input::Request { token, request });
        assert_eq!(reply.is_ok(), is_answered, "{reply:?}");
    }
}
