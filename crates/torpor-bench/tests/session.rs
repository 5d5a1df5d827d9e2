//! Whole runs against an in-memory store: a correct one passes, and each injected bug is found.

mod memory_store;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use memory_store::{Fault, MemoryStore, State};
use parking_lot::Mutex;
use torpor_bench::store::Cluster;
use torpor_bench::{Load, Report, RunOptions, Session, ViolationKind, Workload};

const DURATION: Duration = Duration::from_millis(1200);
/// An open loop sends the same operations however slow the machine is.
const LOAD: Load = Load::Open { rate: 20_000.0 };

/// Has few rows, so that transactions conflict and reads meet recent writes.
fn create_options() -> RunOptions {
    let workload =
        Workload::parse("ranges = { rows_per_hot_range = 2, min_hot_count = 4 }").unwrap();
    RunOptions { thread_count: 2, timeout: Duration::from_secs(600), ..RunOptions::new(workload) }
}

async fn run_session(
    state: &Arc<Mutex<State>>,
    options: RunOptions,
    load: Load,
    fault: Fault,
) -> Result<Report> {
    let zones = vec!["a".into(), "b".into()];
    let cluster = Cluster {
        client_config: state.clone(),
        zones,
        region_count: 1,
        metrics_addresses: Vec::new(),
        metrics_credentials: None,
    };
    let mut session = Session::<MemoryStore>::start(cluster, options, Rc::new(|_| {})).await?;
    state.lock().fault = fault;
    let measurements = session.run_load(load, DURATION).await?;
    session.finish(measurements).await
}

#[tokio::test]
async fn repeated_runs_on_one_store_pass() {
    let state = Arc::default();
    for is_preload_reused in [false, true] {
        let options = RunOptions { preload_bytes: 1 << 20, is_preload_reused, ..create_options() };
        let report = run_session(&state, options, LOAD, Fault::None).await.unwrap();
        report.ensure_correct().unwrap();
        assert_eq!(report.figures.errors, 0);
        assert!((report.figures.transactions + report.figures.reads).abs_diff(24_000) < 800);
        assert!(report.findings.rows_read_back > 0);
    }
    assert!(state.lock().versions.keys().all(|key| key.starts_with(b"bench/")));
}

#[tokio::test]
async fn unknown_outcomes_are_errors_but_not_violations() {
    let report =
        run_session(&Arc::default(), create_options(), LOAD, Fault::UnknownOutcomes).await.unwrap();
    report.ensure_correct().unwrap();
    assert!(report.errors_by_code["outcome_unknown"] > 0);
}

#[tokio::test]
async fn injected_bugs_are_violations() {
    for (fault, load, expected) in [
        (Fault::StaleGets, LOAD, ViolationKind::StaleRead),
        (Fault::LostWrites, LOAD, ViolationKind::FeedMissing),
        (Fault::AppliedRefusals, LOAD, ViolationKind::FeedUnexpected),
        (Fault::NoValidation, Load::Closed { concurrency: 512 }, ViolationKind::AccountSum),
    ] {
        let report = run_session(&Arc::default(), create_options(), load, fault).await.unwrap();
        assert!(report.findings.violation_counts.contains_key(&expected), "{fault:?}: {report}");
        assert!(report.ensure_correct().is_err());
    }
}

#[tokio::test]
async fn first_process_reports_the_merged_results() {
    let state = Arc::default();
    let run_process = async |process_index: u16| {
        let run_id = Some("shared".into());
        let thread_count = usize::from(process_index) + 1;
        let options = RunOptions {
            run_id,
            process_index,
            process_count: 2,
            thread_count,
            ..create_options()
        };
        run_session(&state, options, LOAD, Fault::None).await
    };
    let (merged, second) = tokio::try_join!(run_process(0), run_process(1)).unwrap();
    merged.ensure_correct().unwrap();
    assert!((merged.figures.transactions + merged.figures.reads).abs_diff(24_000) < 800);
    assert!((second.figures.transactions + second.figures.reads).abs_diff(12_000) < 600);
    let error = run_process(0).await.unwrap_err();
    assert!(error.to_string().contains("choose another --run-id"), "{error}");
}

#[tokio::test]
async fn processes_with_a_partitioned_feed_find_injected_bugs() {
    for (fault, expected) in [
        (Fault::None, None),
        (Fault::StaleGets, Some(ViolationKind::StaleRead)),
        (Fault::LostWrites, Some(ViolationKind::FeedMissing)),
    ] {
        let state = Arc::default();
        let run_process = async |process_index: u16| {
            let options = RunOptions {
                run_id: Some("shared".into()),
                process_index,
                process_count: 2,
                is_feed_partitioned: true,
                ..create_options()
            };
            run_session(&state, options, LOAD, fault).await
        };
        let (merged, _) = tokio::try_join!(run_process(0), run_process(1)).unwrap();
        match expected {
            Some(kind) => assert!(merged.findings.violation_counts.contains_key(&kind), "{merged}"),
            None => {
                merged.ensure_correct().unwrap();
                assert!(
                    (merged.figures.transactions + merged.figures.reads).abs_diff(24_000) < 800
                );
            }
        }
    }
}
