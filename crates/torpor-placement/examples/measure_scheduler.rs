//! Measures the directory and the scheduler with 999 mock stores and 6 million regions. Run it with
//! `cargo run --release -p torpor-placement --example measure_scheduler`. It needs 6 GB of memory.

#![allow(dead_code, unused_imports, reason = "the tests use the rest")]

#[path = "../tests/service/cluster.rs"]
mod cluster;
#[path = "../tests/service/directory.rs"]
mod directory;
#[path = "../tests/service/mock_stores.rs"]
mod mock_stores;

use std::time::Instant;

use rand::Rng;
use torpor_placement::{Counter, Tuning};
use torpor_proto::operator::OperatorRequest;
use torpor_proto::{NodeId, RegionId};

use crate::mock_stores::{MockCluster, make_key};

const REGION_COUNT: u64 = 6_000_000;

fn measure_phase(mock: &mut MockCluster, name: &str, run_phase: impl FnOnce(&mut MockCluster)) {
    let count_events = |mock: &MockCluster| {
        [Counter::RegionUpdates, Counter::MovesOrdered].map(|it| mock.cluster.sum_counter(it))
    };
    let (start, before) = ((Instant::now(), mock.cluster.now), count_events(mock));
    run_phase(mock);
    mock.cluster.print_phase(name, start);
    let after = count_events(mock);
    let [update_count, move_count] = [0, 1].map(|index| after[index].saturating_sub(before[index]));
    println!("  {update_count} updates, {move_count} moves, {} regions", mock.regions.len());
}

/// Reports 40,000 random regions per simulated second, one in 50 of them with a split key.
fn report_regions(mock: &mut MockCluster) {
    for index in 0..1_000_000 {
        let id = mock.cluster.rng.random_range(1..=REGION_COUNT);
        let split_key = (index % 50 == 0).then(|| make_key(1000 * id - 500));
        mock.set_statistics(RegionId(id), 20_000_000, 0, split_key);
        if index % 4000 == 0 {
            mock.run_for_ms(100);
        }
    }
    mock.run_for_seconds(5);
}

fn main() {
    let mock = &mut MockCluster::start(1, Tuning::default(), 333, REGION_COUNT);
    measure_phase(mock, "setup", |_| {});
    measure_phase(mock, "idle", |mock| mock.run_for_seconds(10));
    measure_phase(mock, "1 million reports", report_regions);
    measure_phase(mock, "failover", |mock| {
        mock.cluster
            .step_member(mock.cluster.get_roles()[0], vec![torpor_placement::Input::HandOver]);
        mock.run_for_seconds(10);
    });
    mock.get_store(4).is_down = true;
    mock.run_for_seconds(3);
    measure_phase(mock, "rebuild a store", |mock| {
        _ = mock.complete_request(OperatorRequest::Remove(NodeId(4)))
    });
    measure_phase(mock, "30 s of filling 3 new stores", |mock| {
        mock.add_stores(1);
        mock.run_for_seconds(30);
    });
    measure_phase(mock, "100 node lists", |mock| {
        (0..100).for_each(|_| _ = mock.send_operator_request(OperatorRequest::ListNodes).unwrap());
    });
}
