//! Counts the allocations that the workers of three replicas make for a write of one region.

use std::alloc::{GlobalAlloc, Layout, System};
use std::backtrace::Backtrace;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use torpor_proto::RegionId;
use torpor_proto::txn::Mutation;
use torpor_sim::{Cluster, ClusterConfig, TxnDraft, get_key};

const REGION_COUNT: u64 = 32;
const MEASURED_STEPS: usize = 10;

/// The simulator's engine, and what a worker does once for each batch, round or checkpoint, whatever its number of writes.
const EXCLUDED_CALLERS: [&str; 8] = [
    "torpor_engine::",
    "RecordingEngine",
    "LinkBatches",
    "RecordBuilder",
    "Output::flush",
    "run_round_slice",
    "start_round",
    "checkpoint",
];

thread_local! {
    static IS_RECORDING: Cell<bool> = const { Cell::new(false) };
    static BACKTRACES: RefCell<Vec<Backtrace>> = const { RefCell::new(Vec::new()) };
}

struct RecordingAllocator;

// SAFETY: both methods pass their arguments to `System`. The default `realloc` calls them.
#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
unsafe impl GlobalAlloc for RecordingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if IS_RECORDING.replace(false) {
            BACKTRACES.with_borrow_mut(|backtraces| backtraces.push(Backtrace::force_capture()));
            IS_RECORDING.set(true);
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: RecordingAllocator = RecordingAllocator;

/// Commits a transaction of two rows in each region, all at once.
fn write_to_each_region(cluster: &mut Cluster) {
    let outcomes = cluster.execute(cluster.get_clients()[0], async |session| {
        let commit = |region| {
            let create_put =
                |row| Mutation::Put { key: get_key(RegionId(region), row), value: "value".into() };
            session
                .commit(TxnDraft { mutations: [0, 1].map(create_put).into(), ..Default::default() })
        };
        join_all((1..=REGION_COUNT).map(commit)).await
    });
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    cluster.advance(Duration::from_millis(5));
}

/// Returns the innermost function of Torpor, if a worker has made the allocation for a write.
fn find_caller(backtrace: &Backtrace) -> Option<String> {
    let text = backtrace.to_string();
    // The two symbol manglings differ in the brackets around a type.
    let plain_text = text.replace('>', "");
    let is_excluded = EXCLUDED_CALLERS.iter().any(|caller| plain_text.contains(caller));
    let line = text.lines().find(|line| line.contains("torpor_") && !line.contains("alloc::"))?;
    (text.contains("torpor_store::worker::") && !is_excluded)
        .then(|| line.split_once(": ").map_or(line, |(_, function)| function).into())
}

#[test]
fn write_allocates_one_entry_on_each_replica() {
    let config = ClusterConfig {
        worker_counts: vec![1; 3],
        region_count: REGION_COUNT,
        cache_miss_percent: 0,
        ..Default::default()
    };
    let mut cluster = Cluster::new(config);
    // The queues reach their capacity, and the recent writes are well below theirs.
    (0..70).for_each(|_| write_to_each_region(&mut cluster));
    IS_RECORDING.set(true);
    (0..MEASURED_STEPS).for_each(|_| write_to_each_region(&mut cluster));
    IS_RECORDING.set(false);

    let write_count = (MEASURED_STEPS * REGION_COUNT as usize) as f64;
    let mut counts = BTreeMap::<String, f64>::new();
    for caller in BACKTRACES.take().iter().filter_map(find_caller) {
        *counts.entry(caller).or_default() += 1.0 / write_count;
    }
    let count: f64 = counts.values().sum();
    println!("{count:.2} allocations per write: {counts:#.2?}");
    assert!((2.9..3.5).contains(&count), "a write takes {count:.2} allocations");
}
