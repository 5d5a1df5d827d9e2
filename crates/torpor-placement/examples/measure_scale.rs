//! Measures three in-process members with 1,000 stores, 6 million regions and 500,000 decisions per
//! simulated second. Run it with `cargo run --release -p torpor-placement --example measure_scale`.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/service/cluster.rs"]
mod cluster;

use std::time::Instant;

use rand::Rng;
use torpor_placement::{Counter, MEMBER_IDS, Tuning};
use torpor_proto::placement::{
    DecisionIntent, DecisionRequest, PlacementRequest, ToPlacement, hash_split_keys,
};
use torpor_proto::txn::AttemptId;
use torpor_proto::version::VersionRange;
use torpor_proto::{Key, KeyRange, NodeId, Timestamp};

use crate::cluster::Cluster;

const SPLIT_KEY_COUNT: u64 = 6_000_000;
const MEMBER: NodeId = MEMBER_IDS[1];

fn measure_phase(cluster: &mut Cluster, name: &str, run_phase: impl FnOnce(&mut Cluster)) {
    let start = (Instant::now(), cluster.now);
    run_phase(cluster);
    cluster.print_phase(name, start);
}

fn send_requests(
    cluster: &mut Cluster,
    name: &str,
    requests: impl Iterator<Item = PlacementRequest>,
) {
    measure_phase(cluster, name, |cluster| {
        requests.for_each(|request| _ = cluster.send_request(MEMBER, request).unwrap());
    });
}

/// Returns 40 bytes that ascend with `index`.
fn make_key(index: u64) -> Key {
    let hash = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    [index << 40 | hash >> 24, hash, !hash, hash.rotate_left(17), hash.rotate_left(41)]
        .map(u64::to_be_bytes)
        .concat()
        .into()
}

/// Each simulated millisecond commits 500 attempts, and finalizes those of 50 ms before.
fn run_decisions(cluster: &mut Cluster, duration_ms: usize) {
    let mut unfinalized = std::collections::VecDeque::from(vec![Vec::new(); 50]);
    for index in 0..duration_ms {
        let begin_ts = Timestamp::from_physical_ms(cluster.get_true_unix_ms());
        let attempts: Vec<_> =
            (0..500).map(|_| AttemptId { begin_ts, nonce: cluster.rng.random() }).collect();
        let requests = (attempts.iter())
            .map(|&attempt| DecisionRequest {
                attempt,
                intent: DecisionIntent::Commit { first_try_ms: u64::MAX },
            })
            .collect();
        unfinalized.push_back(attempts);
        let finalized = unfinalized.pop_front().unwrap();
        cluster.send_batch(MEMBER_IDS[index % 3], |id| ToPlacement::Decisions {
            id,
            requests,
            finalized,
        });
        cluster.run_for_ms(1);
        cluster.answers.clear();
    }
}

fn main() {
    let cluster = &mut Cluster::start(1, Tuning::default());
    let joins = (0..1000).map(|token| PlacementRequest::Join {
        token,
        zone: format!("zone-{}", token % 3),
        addresses: Default::default(),
        replaces: None,
        versions: VersionRange::SUPPORTED,
    });
    send_requests(cluster, "join 1,000 stores", joins);
    cluster.crash_member(MEMBER_IDS[2]);
    let pages = (0..SPLIT_KEY_COUNT).step_by(8000).map(|offset| PlacementRequest::StageSplitKeys {
        offset,
        keys: (offset..offset + 8000).map(make_key).collect(),
    });
    send_requests(cluster, "stage 6 million keys", pages);
    let split_key_hash = hash_split_keys((0..SPLIT_KEY_COUNT).map(make_key));
    let creation =
        PlacementRequest::CreateRegions { split_key_count: SPLIT_KEY_COUNT, split_key_hash };
    send_requests(cluster, "create the regions", [creation].into_iter());
    for (name, limit) in [("1,000 pages of 1 route", 1), ("1,000 pages of 8,192 routes", 8192)] {
        let ranges = (0..1000).map(|index| KeyRange::new(make_key(index * 5900), Key::new()));
        send_requests(
            cluster,
            name,
            ranges.map(|range| PlacementRequest::GetRoutes { range, limit }),
        );
    }
    let pages = (4..1004).map(|id| PlacementRequest::GetInitialRegions {
        store: NodeId(id),
        offset: 0,
        limit: 8192,
    });
    send_requests(cluster, "1,000 pages of 8,192 initial regions", pages);
    send_requests(
        cluster,
        "1,000 statuses",
        std::iter::repeat_n(PlacementRequest::GetStatus, 1000),
    );
    measure_phase(cluster, "snapshot", |cluster| {
        cluster.restart_member(MEMBER_IDS[2]);
        cluster.run_until(60_000, |cluster| cluster.sum_counter(Counter::SnapshotsInstalled) > 0);
    });
    let log_bytes = cluster.sum_counter(Counter::LogBytes);
    measure_phase(cluster, "30 s of decisions", |cluster| run_decisions(cluster, 30_000));
    println!(
        "{} commits, {} MB of log per member",
        cluster.sum_counter(Counter::CommitDecisions),
        (cluster.sum_counter(Counter::LogBytes) - log_bytes) / 3_000_000
    );
    measure_phase(cluster, "recovery", |cluster| cluster.restart_member(MEMBER));
}
