//! Short scans beside long ones, and foreground requests beside background work. All times are virtual.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use torpor_proto::requester::Priority;
use torpor_proto::txn::Mutation;
use torpor_proto::{Key, KeyRange, NodeId, RegionId};
use torpor_routing::{Network, ReadOptions, Scan};
use torpor_sim::{ClusterConfig, Runtime, Session, TxnDraft, get_key};

use crate::fixture::*;

const ROW_COUNT: usize = 5000;

fn run_priority_script(steps: impl Fn(&mut Script)) {
    let config = ClusterConfig { worker_counts: vec![1; 3], ..ClusterConfig::default() };
    let mut script = Script::new(config);
    script.set_cpu_slowdown(1);
    steps(&mut script);
    script.run_checkers();
}

fn list_keys(region: RegionId, indexes: std::ops::Range<usize>) -> Vec<Key> {
    Vec::from_iter(indexes.map(|index| format!("r{:02}/row/{index:05}", region.0).into()))
}

fn create_scan(region: RegionId, row_limit: u32) -> Scan {
    let range = KeyRange::from_prefix(format!("r{:02}/row/", region.0).as_bytes());
    Scan { range, is_reverse: false, row_limit }
}

fn commit_draft(script: &mut Script, draft: TxnDraft) {
    let client = script.consumer;
    script.execute(client, async |session| session.commit(draft).await).unwrap();
}

/// Writes `ROW_COUNT` rows to `REGION`, and 50 to `NEXT_REGION`.
fn write_rows(script: &mut Script) {
    commit_draft(script, create_draft(&list_keys(REGION, 0..ROW_COUNT), "row"));
    commit_draft(script, create_draft(&list_keys(NEXT_REGION, 0..50), "row"));
}

/// Repeats a put and a short scan in `NEXT_REGION`, at `store`. Returns their latencies so far.
fn start_foreground_client(script: &mut Script, store: NodeId) -> Rc<RefCell<Vec<Duration>>> {
    let latencies = Rc::<RefCell<Vec<_>>>::default();
    let (samples, options) =
        (latencies.clone(), ReadOptions { store: Some(store), ..Default::default() });
    script.start_loop(script.get_clients()[0], async move |session, iteration| {
        let start_time = session.get_router().get_network().now();
        session.put(get_key(NEXT_REGION, 1), iteration.to_string()).await.unwrap();
        let page = session.scan_page(create_scan(NEXT_REGION, 100), options).await.unwrap();
        assert_eq!(page.rows.len(), 50);
        samples.borrow_mut().push(session.get_router().get_network().now() - start_time);
        true
    });
    latencies
}

fn measure_p99(script: &mut Script, latencies: &RefCell<Vec<Duration>>) -> Duration {
    script.advance(SECOND / 2);
    latencies.take();
    script.advance(4 * SECOND);
    let mut latencies = latencies.take();
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

/// Runs `loop_count` loops of `operation` beside a foreground client, whose p99 must at most double.
/// Returns the number of their successes.
fn run_beside_foreground(
    script: &mut Script,
    loop_count: usize,
    operation: impl AsyncFn(&Session<Runtime>, ReadOptions, usize) -> bool + Copy + 'static,
) -> usize {
    let store = script.leader;
    let (latencies, options) = (
        start_foreground_client(script, store),
        ReadOptions { store: Some(store), ..Default::default() },
    );
    let idle_p99 = measure_p99(script, &latencies);
    let loops = Vec::from_iter((0..loop_count).map(|loop_index| {
        script.start_loop(script.get_clients()[1], async move |session, _| {
            operation(session, options, loop_index).await
        })
    }));
    let loaded_p99 = measure_p99(script, &latencies);
    let success_count = loops.iter().map(|it| it.success_count.get()).sum();
    println!("p99 of {idle_p99:?} alone, {loaded_p99:?} beside {success_count} operations");
    assert!(loaded_p99 <= 2 * idle_p99, "the p99 rose from {idle_p99:?} to {loaded_p99:?}");
    success_count
}

#[test]
fn pollers_behind_deleted_rows_delay_no_short_scan() {
    run_priority_script(|script| {
        write_rows(script);
        let deletions = list_keys(REGION, 1..ROW_COUNT - 1).into_iter();
        let mutations = deletions.map(|key| Mutation::Delete { key }).collect();
        commit_draft(script, TxnDraft { mutations, ..Default::default() });
        let poll_count = run_beside_foreground(script, 8, async |session, options, _| {
            let page = session.scan_page(create_scan(REGION, 2), options).await.unwrap();
            let keys = Vec::from_iter(page.rows.into_iter().map(|it| it.row.key));
            let last_keys = list_keys(REGION, ROW_COUNT - 1..ROW_COUNT);
            assert_eq!(keys, [list_keys(REGION, 0..1), last_keys].concat());
            true
        });
        assert!(poll_count >= 200, "{poll_count} polls");
        assert!(script.get_count("long_scans") > 0);
    });
}

async fn scan_in_background(session: &Session<Runtime>, options: ReadOptions) -> Option<usize> {
    let session = session.with_priority(Priority::Background);
    Some(session.scan_page(create_scan(REGION, 10_000), options).await.ok()?.rows.len())
}

#[test]
fn background_scans_have_short_pages_and_a_share_only_beside_foreground_work() {
    run_priority_script(|script| {
        write_rows(script);
        script.advance(3 * SECOND);
        let client = script.consumer;
        let scan =
            async |session: Session<_>| scan_in_background(&session, Default::default()).await;
        assert_eq!(script.execute(client, scan), Some(ROW_COUNT));
        let page_count = run_beside_foreground(script, 48, async |session, options, _| {
            scan_in_background(session, options).await == Some(1000)
        });
        assert!((300..700).contains(&page_count), "{page_count} pages");
    });
}

#[test]
fn background_writes_progress_and_at_most_double_the_foreground_latency() {
    for regions in [[REGION; 2], [REGION, NEXT_REGION]] {
        run_priority_script(|script| {
            write_rows(script);
            let commit_count = run_beside_foreground(script, 48, async move |session, _, index| {
                let create_key = |key_index: usize| {
                    format!("r{:02}/sink/{index:02}/{key_index:03}", regions[key_index / 50].0)
                        .into()
                };
                let draft = create_draft(&Vec::from_iter((0..100).map(create_key)), vec![0; 100]);
                session.with_priority(Priority::Background).commit(draft).await.is_ok()
            });
            assert!((200..700).contains(&commit_count), "{commit_count} commits in {regions:?}");
        });
    }
}
