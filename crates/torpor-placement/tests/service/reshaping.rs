//! Splits and merges, also together with moves, failovers and very late reports.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use torpor_placement::{Counter, MEMBER_IDS, Tuning};
use torpor_proto::operator::{OperatorRequest, Setting};
use torpor_proto::{NodeId, RegionId};

use crate::mock_stores::{MockCluster, make_key};

const MB: u64 = 1_000_000;

fn make_tuning(merge_delay_seconds: u64) -> Tuning {
    let mut tuning = Tuning {
        checkpoint_log_bytes: 16 << 10,
        log_tail_bytes: 8 << 10,
        chunk_bytes: 4096,
        ..Tuning::default()
    };
    tuning.scheduling.merge_delay = Duration::from_secs(merge_delay_seconds);
    tuning
}

fn request_split(mock: &mut MockCluster, key_index: u64, size_bytes: u64) {
    let key = make_key(key_index);
    mock.set_statistics(mock.find_region(&key).descriptor.id, size_bytes, 0, Some(key));
}

fn split_region(mock: &mut MockCluster, key_index: u64, size_bytes: u64) {
    while mock.find_region(&make_key(key_index)).descriptor.range.start != make_key(key_index) {
        request_split(mock, key_index, size_bytes);
        mock.run_for_ms(200);
    }
}

fn set_all_sizes(mock: &mut MockCluster, size_bytes: u64) {
    for id in Vec::from_iter(mock.regions.keys().copied()) {
        mock.set_statistics(id, size_bytes, 0, None);
    }
}

fn set_merging(mock: &mut MockCluster, is_enabled: bool) {
    let request = OperatorRequest::UpdateSettings(vec![Setting::Merging(is_enabled)]);
    mock.send_operator_request(request).unwrap();
}

#[test]
fn emptied_regions_merge_up_to_the_fixed_boundaries_also_after_a_failover() {
    let mut mock = MockCluster::start(1, make_tuning(10), 3, 3);
    (1..300)
        .filter(|index| index % 100 != 0)
        .for_each(|index| split_region(&mut mock, 10 * index, 41 * MB));
    mock.complete_request(OperatorRequest::Split(make_key(1505)));
    mock.complete_request(OperatorRequest::Split(make_key(2500)));
    set_all_sizes(&mut mock, 6 * MB);
    mock.run_for_seconds(60);
    assert_eq!(mock.regions.len(), 301);

    set_merging(&mut mock, false);
    set_all_sizes(&mut mock, 1000);
    mock.run_for_seconds(60);
    assert_eq!(mock.regions.len(), 301);
    MEMBER_IDS.into_iter().for_each(|member| mock.cluster.restart_member(member));
    mock.run_for_seconds(2);
    set_merging(&mut mock, true);
    let (started_at, moved_count) = (mock.cluster.now, mock.moved_replica_count);
    mock.rollback_probability = 0.1;
    mock.run_for_seconds(200);
    println!(
        "296 merges in {:?} with {} moves",
        mock.changed_at - started_at,
        mock.moved_replica_count - moved_count
    );
    let end_keys =
        Vec::from_iter(mock.list_routes(MEMBER_IDS[0]).into_iter().map(|it| it.range.end));
    assert_eq!(end_keys[..end_keys.len() - 1], [1000, 1505, 2000, 2500].map(make_key));
    mock.assert_directory_is_current();
}

#[test]
fn region_does_not_merge_soon_after_a_split_or_while_it_is_hot() {
    let mut mock = MockCluster::start(1, make_tuning(30), 1, 1);
    split_region(&mut mock, 10, MB);
    mock.run_for_seconds(25);
    assert_eq!(mock.regions.len(), 2);
    mock.set_statistics(RegionId(1), MB, 500, None);
    mock.run_for_seconds(100);
    mock.set_statistics(RegionId(1), MB, 0, None);
    mock.run_for_seconds(20);
    assert_eq!(mock.regions.len(), 2);
    mock.run_for_seconds(15);
    assert_eq!(mock.regions.len(), 1);
}

fn inject_fault(mock: &mut MockCluster) {
    let member = *MEMBER_IDS.choose(&mut mock.cluster.rng).unwrap();
    let store = mock.stores.values_mut().choose(&mut mock.cluster.rng).unwrap();
    match mock.cluster.rng.random_range(0..9) {
        0 => mock.cluster.crash_member(member),
        1 => mock.cluster.pause_member(member),
        2 => mock.cluster.isolate_member(member),
        3 => store.is_down = true,
        4 => store.report.is_disk_full = true,
        5 => mock.max_report_delay_ms = *[40, 500, 5000].choose(&mut mock.cluster.rng).unwrap(),
        6 => repair_all_faults(mock),
        _ => crate::random_faults::repair_faults(&mut mock.cluster),
    }
}

fn repair_all_faults(mock: &mut MockCluster) {
    crate::random_faults::repair_faults(&mut mock.cluster);
    mock.stores.values_mut().for_each(|store| (store.is_down, store.report) = Default::default());
}

/// The mock stores check every command and every answer to a report.
fn run_seed(seed: u64) -> [u64; 6] {
    let mut mock = MockCluster::start(seed, make_tuning(3), 3, 1 + seed % 3 * 100);
    let timeout = Setting::StoreDownTimeout(Duration::from_secs(4));
    mock.send_operator_request(OperatorRequest::UpdateSettings(vec![timeout])).unwrap();
    mock.begin_request(OperatorRequest::Drain(NodeId(4)));
    mock.rollback_probability = 0.2;
    for _ in 0..1200 {
        if mock.cluster.rng.random_bool(0.06) {
            inject_fault(&mut mock);
        }
        let key_index = mock.cluster.rng.random_range(1..20_000);
        let size_bytes = *[MB, 41 * MB].choose(&mut mock.cluster.rng).unwrap();
        request_split(&mut mock, key_index, size_bytes);
        mock.run_for_ms(100);
    }
    repair_all_faults(&mut mock);
    mock.run_for_seconds(30);
    mock.run_until_idle();
    mock.assert_directory_is_current();
    assert!(mock.moves.is_empty() && mock.count_replicas(4) == 0);
    [
        Counter::SplitsOrdered,
        Counter::MergesOrdered,
        Counter::MovesCanceled,
        Counter::LeaderChangesOrdered,
        Counter::OperationsExpired,
        Counter::SnapshotsInstalled,
    ]
    .map(|counter| mock.cluster.sum_counter(counter))
}

#[test]
fn directory_converges_under_random_changes_and_faults() {
    let mut totals = [0; 6];
    for seed in 0..crate::random_faults::get_seed_count() / 10 {
        let counts = std::panic::catch_unwind(|| run_seed(seed));
        let counts = counts.unwrap_or_else(|_| panic!("seed {seed} failed"));
        totals = std::array::from_fn(|index| totals[index] + counts[index]);
    }
    println!("{totals:?}");
    assert!(totals.iter().all(|count| *count > 0), "{totals:?}");
}
