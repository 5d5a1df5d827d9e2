//! Members with slow links or disks, and failover on a busy network.

use std::time::Duration;

use torpor_placement::{Counter, Input, MEMBER_IDS, Tuning};
use torpor_proto::NodeId;
use torpor_proto::placement::DecisionIntent;
use torpor_proto::txn::AttemptId;

use crate::cluster::Cluster;
use crate::decisions::send_intent;
use crate::timestamps::get_timestamp;

const MILLISECOND: Duration = Duration::from_millis(1);

/// The round trips have a median of 21 ms and a p99 of 80 ms.
fn start_busy_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, Tuning::default());
    cluster.mean_jitter = 12 * MILLISECOND;
    cluster.run_for_ms(1000 + seed);
    cluster
}

fn assert_single_transfer(name: &str, inject_fault: impl Fn(&mut Cluster, NodeId)) {
    let durations = (0..20).map(|seed| {
        let mut cluster = start_busy_cluster(seed);
        let begin_ts = get_timestamp(&mut cluster, MEMBER_IDS[0]);
        let (leader, started_at) = (cluster.get_roles()[0], cluster.now);
        inject_fault(&mut cluster, leader);
        // The leader's log grows during the transfer.
        for nonce in 0..600 {
            let attempt = AttemptId { begin_ts, nonce };
            send_intent(
                &mut cluster,
                MEMBER_IDS[nonce as usize % 3],
                attempt,
                DecisionIntent::Abort,
            );
            cluster.run_until(5, |cluster| cluster.sum_counter(Counter::ElectionsWon) > 1);
        }
        assert_ne!(cluster.get_roles()[0], leader, "{name}, seed {seed}");
        let duration = cluster.now - started_at;
        cluster.run_for_ms(60_000);
        assert_eq!(cluster.sum_counter(Counter::ElectionsWon), 2, "{name}, seed {seed}");
        duration
    });
    println!("{name}: longest time to another leader {:?}", durations.max().unwrap());
}

#[test]
fn leadership_leaves_a_member_with_slow_links_or_a_slow_disk_once() {
    for delay in [100, 150, 200].map(Duration::from_millis) {
        assert_single_transfer(&format!("send delay {delay:?}"), |cluster, leader| {
            cluster.send_delays.insert(leader, delay);
        });
        assert_single_transfer(&format!("sync latency {delay:?}"), |cluster, leader| {
            cluster.get_node(leader).sync_latency = delay;
        });
    }
}

#[test]
fn slow_leader_does_not_transfer_to_a_slow_disk() {
    assert_single_transfer("two faults", |cluster, leader| {
        cluster.send_delays.insert(leader, 100 * MILLISECOND);
        cluster.get_node(cluster.get_roles()[1]).sync_latency = 100 * MILLISECOND;
    });
}

#[test]
fn equally_slow_or_busy_members_keep_their_leader() {
    for (delay_ms, sync_ms) in [(0, 1), (30, 1), (45, 1), (100, 1), (150, 1), (0, 150)] {
        let mut cluster = start_busy_cluster(1);
        for member in MEMBER_IDS {
            cluster.send_delays.insert(member, delay_ms * MILLISECOND);
            cluster.get_node(member).sync_latency = sync_ms * MILLISECOND;
        }
        cluster.run_for_ms(600_000);
        let election_count = cluster.sum_counter(Counter::ElectionsWon);
        assert_eq!(election_count, 1, "delay_ms {delay_ms}, sync_ms {sync_ms}");
    }
}

#[test]
fn slow_leader_stays_while_a_follower_is_down() {
    let mut cluster = start_busy_cluster(1);
    let [leader, follower, _] = cluster.get_roles();
    cluster.crash_member(follower);
    cluster.run_for_ms(1000);
    cluster.send_delays.insert(leader, 200 * MILLISECOND);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.sum_counter(Counter::ElectionsWon), 1);
}

#[test]
fn transfers_back_off_if_every_leader_becomes_slow() {
    let mut cluster = start_busy_cluster(1);
    for _ in 0..6000 {
        let leaders = MEMBER_IDS.into_iter().filter(|id| {
            cluster.get_node(*id).member.as_ref().is_some_and(|member| member.is_leader())
        });
        cluster.send_delays = leaders.map(|id| (id, 100 * MILLISECOND)).collect();
        cluster.run_for_ms(100);
    }
    // Each member transfers three times, and then once in 64 s.
    assert!((3..=36).contains(&cluster.sum_counter(Counter::SlowLeaderTransfers)));
}

#[test]
fn failover_on_a_busy_network_takes_under_500_ms() {
    let kill_member = |cluster: &mut Cluster, leader| {
        cluster.crash_member(leader);
        // The connection's reset and the next dial take three one-way delays.
        cluster.run_for_ms(60);
        for member in MEMBER_IDS {
            cluster.step_member(member, vec![Input::ConnectionRefused(leader)]);
        }
    };
    for (name, inject_fault, limit_ms) in [
        ("pause", Cluster::pause_member as fn(&mut Cluster, NodeId), 500),
        ("isolation", Cluster::isolate_member, 500),
        ("kill", kill_member, 300),
    ] {
        let mut durations = Vec::from_iter((0..200).map(|seed| {
            let mut cluster = start_busy_cluster(seed);
            let (roles, started_at) = (cluster.get_roles(), cluster.now);
            inject_fault(&mut cluster, roles[0]);
            get_timestamp(&mut cluster, roles[1 + seed as usize % 2]);
            cluster.now - started_at
        }));
        durations.sort();
        let [median, p95, max] = [100, 190, 199].map(|index| durations[index]);
        println!("{name}: median {median:?}, p95 {p95:?}, maximum {max:?}");
        assert!(p95 < limit_ms * MILLISECOND);
    }
}
