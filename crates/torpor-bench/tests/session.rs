//! Whole runs against an in-memory store: a correct one passes, and each injected bug is found.

mod memory_store;

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use futures::future::{join_all, pending};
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

fn create_group_options(process_index: u16, process_count: u16) -> RunOptions {
    RunOptions { run_id: Some("shared".into()), process_index, process_count, ..create_options() }
}

async fn run_session(
    state: &Arc<Mutex<State>>,
    options: RunOptions,
    load: Load,
    fault: Fault,
) -> Result<Report> {
    let use_session = async |session: &mut Session<MemoryStore>| {
        state.lock().fault = fault;
        let measurements = session.run_load(load, DURATION).await?;
        session.finish(measurements).await
    };
    run_process(state, options, use_session).await
}

async fn run_process<T>(
    state: &Arc<Mutex<State>>,
    options: RunOptions,
    use_session: impl AsyncFnOnce(&mut Session<MemoryStore>) -> Result<T>,
) -> Result<T> {
    let zones = vec!["a".into(), "b".into()];
    let cluster = Cluster {
        client_config: state.clone(),
        zones,
        region_count: 1,
        metrics_addresses: Vec::new(),
        metrics_credentials: None,
    };
    Session::run(cluster, options, Rc::new(|_| {}), use_session).await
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
        let thread_count = usize::from(process_index) + 1;
        let options = RunOptions { thread_count, ..create_group_options(process_index, 2) };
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
            let options =
                RunOptions { is_feed_partitioned: true, ..create_group_options(process_index, 2) };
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

#[tokio::test]
async fn no_process_starts_its_load_before_the_last_one_is_ready() {
    let state = Arc::default();
    let run_after_delay = async |process_index: u16| {
        let use_session = async |session: &mut Session<MemoryStore>| {
            tokio::time::sleep(DURATION * process_index.into()).await;
            let ready_unix_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
            Ok((ready_unix_ms, session.run_load(LOAD, DURATION / 10).await?.start_unix_ms))
        };
        run_process(&state, create_group_options(process_index, 3), use_session).await.unwrap()
    };
    let times = join_all([0, 1, 2].map(run_after_delay)).await;
    let last_ready_unix_ms = times.iter().map(|(ready_unix_ms, _)| *ready_unix_ms).max().unwrap();
    assert!(
        times.iter().all(|(_, start_unix_ms)| *start_unix_ms >= last_ready_unix_ms),
        "{times:?}"
    );
}

#[tokio::test]
async fn error_of_one_process_ends_the_load_of_all() {
    let state = Arc::default();
    let run_until_failure = async |process_index: u16| {
        let use_session = async |session: &mut Session<MemoryStore>| -> Result<()> {
            let load = session.run_load(Load::Open { rate: 300.0 }, Duration::from_secs(3600));
            if process_index != 1 {
                return load.await.map(drop);
            }
            let _ = tokio::time::timeout(2 * DURATION, load).await;
            bail!("injected error")
        };
        let result = run_process(&state, create_group_options(process_index, 3), use_session).await;
        result.unwrap_err().to_string()
    };
    let expected = "process 1 has ended the run: injected error";
    assert_eq!(
        join_all([0, 1, 2].map(run_until_failure)).await,
        [expected, "injected error", expected]
    );
}

#[tokio::test]
async fn killed_process_ends_the_others() {
    for killed_index in [0, 2] {
        let state = Arc::default();
        let run_until_failure = async |process_index: u16| {
            let heartbeat_interval = Duration::from_millis(10);
            let options =
                RunOptions { heartbeat_interval, ..create_group_options(process_index, 3) };
            let (ready_sender, ready_receiver) = tokio::sync::oneshot::channel();
            let use_session = async |_: &mut Session<MemoryStore>| -> Result<()> {
                ready_sender.send(()).unwrap_or_default();
                pending().await
            };
            tokio::select! {
                result = run_process(&state, options, use_session) => result.err(),
                Ok(()) = ready_receiver, if process_index == killed_index => None,
            }
        };
        let errors = join_all([0, 1, 2].map(run_until_failure)).await;
        let messages = Vec::from_iter(errors.iter().flatten().map(ToString::to_string));
        let expected = format!("process {killed_index} has sent no heartbeat");
        assert!(
            messages.len() == 2 && messages.iter().all(|it| it.contains(&expected)),
            "{messages:?}"
        );
    }
}

#[tokio::test]
async fn different_settings_end_every_process() {
    let state = Arc::default();
    let run_with_own_preload = async |process_index: u16| {
        let preload_bytes = u64::from(process_index / 2) << 20;
        let options = RunOptions { preload_bytes, ..create_group_options(process_index, 3) };
        run_session(&state, options, LOAD, Fault::None).await.unwrap_err().to_string()
    };
    for message in join_all([0, 1, 2].map(run_with_own_preload)).await {
        assert!(message.contains("give all processes the same"), "{message}");
    }
}
