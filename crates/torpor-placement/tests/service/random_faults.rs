//! Random faults under random load. `TORPOR_PLACEMENT_SEEDS` sets the number of seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use torpor_placement::{Counter, MEMBER_IDS, Tuning};
use torpor_proto::NodeId;
use torpor_proto::placement::{DecisionIntent, DecisionRequest};
use torpor_proto::txn::AttemptId;

use crate::checker::Checker;
use crate::cluster::{Cluster, ONE_WAY_DELAY_US};
use crate::directory::{create_regions, join_stores, list_routes, make_split_keys};
use crate::timestamps::get_timestamp;

const COVERED_COUNTERS: [Counter; 4] = [
    Counter::ElectionsWon,
    Counter::Resignations,
    Counter::Checkpoints,
    Counter::SnapshotsInstalled,
];

pub fn get_seed_count() -> u64 {
    std::env::var("TORPOR_PLACEMENT_SEEDS").map_or(100, |text| text.parse().unwrap())
}

fn choose_member(cluster: &mut Cluster) -> NodeId {
    *cluster.list_members().choose(&mut cluster.rng).unwrap()
}

pub fn repair_faults(cluster: &mut Cluster) {
    cluster.cut_links.clear();
    (cluster.loss_probability, cluster.delay_us) = (0.0, 100..2 * ONE_WAY_DELAY_US);
    for id in cluster.list_members() {
        cluster.get_node(id).sync_latency = Duration::from_millis(1);
        cluster.resume_member(id);
        if cluster.get_node(id).member.is_none() {
            cluster.restart_member(id);
        }
    }
}

pub fn inject_fault(cluster: &mut Cluster) {
    let (id, other) = (choose_member(cluster), choose_member(cluster));
    let amount = *[5, 50, 400, 3_600_000].choose(&mut cluster.rng).unwrap();
    match cluster.rng.random_range(0..15) {
        0 => cluster.crash_member(id),
        1 => cluster.restart_member(id),
        2 => cluster.list_members().into_iter().for_each(|id| cluster.restart_member(id)),
        3 => cluster.pause_member(id),
        4 => cluster.isolate_member(id),
        5 => _ = cluster.cut_links.insert((id, other)),
        6 => cluster.loss_probability = cluster.rng.random_range(0.0..0.4),
        7 => cluster.delay_us = 100..amount.min(600) * 1000,
        8 => cluster.get_node(id).sync_latency = Duration::from_millis(amount),
        9 => cluster.get_node(id).clock_offset_ms = amount as i64,
        10 => cluster.get_node(id).clock_offset_ms = -(amount as i64),
        _ => repair_faults(cluster),
    }
}

/// Most requests concern the newest attempts, so that they race.
fn choose_attempt(cluster: &mut Cluster, attempts: &[AttemptId]) -> AttemptId {
    let window = *[3, 3, 30, 3000].choose(&mut cluster.rng).unwrap();
    *attempts[attempts.len().saturating_sub(window)..].choose(&mut cluster.rng).unwrap()
}

pub fn send_random_batch(
    cluster: &mut Cluster,
    checker: &mut Checker,
    attempts: &mut Vec<AttemptId>,
) {
    let to = choose_member(cluster);
    if cluster.rng.random_bool(0.4) {
        let count = *[1, 2, 100, 16_384].choose(&mut cluster.rng).unwrap();
        return checker.request_timestamps(cluster, to, count);
    }
    attempts.push(AttemptId { begin_ts: checker.max_timestamp, nonce: cluster.rng.random() });
    let intents = [
        DecisionIntent::Commit { first_try_ms: u64::MAX },
        DecisionIntent::Abort,
        DecisionIntent::Query,
    ];
    let requests = (0..cluster.rng.random_range(0..5))
        .map(|_| DecisionRequest {
            attempt: choose_attempt(cluster, attempts),
            intent: *intents.choose(&mut cluster.rng).unwrap(),
        })
        .collect();
    let finalized = (0..3).map(|_| choose_attempt(cluster, attempts)).collect();
    checker.request_decisions(cluster, to, requests, finalized);
}

/// Returns how often each kind of answer and event occurred.
fn run_seed(seed: u64) -> BTreeMap<&'static str, u64> {
    let tuning = Tuning {
        decision_retention: Duration::from_secs(2),
        checkpoint_log_bytes: 4096,
        log_tail_bytes: 2048,
        chunk_bytes: 1024,
        ..Tuning::default()
    };
    let mut cluster = Cluster::start(seed, tuning);
    let (mut checker, mut attempts) = (Checker::default(), Vec::new());
    join_stores(&mut cluster, [2, 2, 2]);
    create_regions(&mut cluster, &make_split_keys(300));
    cluster.run_for_ms(100);
    let expected_routes = list_routes(&mut cluster, MEMBER_IDS[0]);

    for _ in 0..5000 {
        if cluster.rng.random_bool(0.015) {
            inject_fault(&mut cluster);
        }
        send_random_batch(&mut cluster, &mut checker, &mut attempts);
        let duration_ms = *[0, 0, 1, 2, 5, 30].choose(&mut cluster.rng).unwrap();
        cluster.run_for_ms(duration_ms);
        checker.check_answers(&mut cluster);
    }

    repair_faults(&mut cluster);
    cluster.run_for_ms(5000);
    checker.check_answers(&mut cluster);
    for id in MEMBER_IDS {
        assert!(get_timestamp(&mut cluster, id) > checker.max_timestamp);
        assert_eq!(list_routes(&mut cluster, id), expected_routes);
    }
    let queries =
        attempts.iter().map(|&attempt| DecisionRequest { attempt, intent: DecisionIntent::Query });
    checker.request_decisions(&mut cluster, MEMBER_IDS[0], queries.collect(), Vec::new());
    cluster.run_for_ms(100);
    assert_eq!(cluster.answers.len(), 1, "the final query has no answer");
    checker.check_answers(&mut cluster);

    let events = COVERED_COUNTERS.map(|counter| (counter.into(), cluster.sum_counter(counter)));
    checker.answer_counts.into_iter().chain(events).collect()
}

#[test]
fn timestamps_and_decisions_are_consistent_under_random_faults() {
    let mut totals: BTreeMap<&str, u64> = BTreeMap::new();
    for seed in 0..get_seed_count() {
        let counts = std::panic::catch_unwind(|| run_seed(seed));
        for (kind, count) in counts.unwrap_or_else(|_| panic!("seed {seed} failed")) {
            *totals.entry(kind).or_default() += count;
        }
    }
    println!("{totals:?}");
    assert_eq!(totals.values().filter(|count| **count > 0).count(), 9, "{totals:?}");
}

#[test]
fn same_seed_gives_same_run() {
    assert_eq!(run_seed(1), run_seed(1));
}
