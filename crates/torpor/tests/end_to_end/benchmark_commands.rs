//! `torpor bench`, its scenarios and `torpor demo`.

use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use torpor_local::LocalCluster;

use crate::harness::{
    Output, TestCluster, acquire_cluster_slot, build_command, limit_time, run_command,
};

const LIGHT_LOAD: &str = "--duration 2s --rate 400";

/// Returns a command that creates its small temporary cluster in `directory`.
fn build_scenario_command(line: &str, directory: &Path) -> Command {
    let mut command = build_command(line.split_whitespace());
    command.args(["--regions=100", "--memory=64MB", "--workers=1", "--temp-dir"]).arg(directory);
    command.current_dir(directory);
    command
}

async fn run_scenario(line: &str) -> Output {
    let (_slot, directory) = (acquire_cluster_slot().await, tempfile::tempdir().unwrap());
    let output = run_command(&mut build_scenario_command(line, directory.path()), b"").await;
    assert_eq!(directory.path().read_dir().unwrap().count(), 0, "{output:?}");
    output
}

#[track_caller]
fn assert_positive(report: &Value, fields: &[&str]) {
    for field in fields {
        assert!(report[field].as_f64().is_some_and(|value| value > 0.0), "{field} in {report}");
    }
}

#[tokio::test]
async fn bench_repeats_beside_foreign_keys_and_shares_a_run() {
    let cluster = TestCluster::start().await;
    cluster.put("bench/0000000001", "foreign").await;
    let report = cluster.run_json_object(&format!("bench {LIGHT_LOAD} --preload 1KB")).await;
    assert_positive(&report, &["txn_per_s", "txn_p50_ms", "txn_p99_ms", "feed_events"]);
    assert_positive(&report, &["reads_per_s", "read_p50_ms", "read_p99_ms", "local_read_fraction"]);
    assert_positive(&report, &["resolved_lag_p99_ms", "resolved_lag_max_ms", "rows_read_back"]);
    assert_positive(&report, &["client_socket_writes_per_s", "server_socket_writes_per_s"]);
    assert_eq!((&report["violations"], &report["errors"]), (&0.into(), &0.into()));
    assert_eq!(report["timeline"].as_array().unwrap().len(), 2);

    let [first_line, second_line] = [0, 1].map(|index| {
        format!("bench {LIGHT_LOAD} --run-id x --processes 2 --process-index {index}")
    });
    let (merged, second) =
        tokio::join!(cluster.run_json_object(&first_line), cluster.run_json_object(&second_line));
    assert!(merged["reads"].as_u64() > second["reads"].as_u64(), "{merged}");
    assert_eq!(cluster.run_json_object("get bench/0000000001").await["value"], "foreign");
}

#[tokio::test]
async fn bench_refuses_bad_options_before_it_connects() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("typo.toml"), "[reads]\nskwe = 1\n").unwrap();
    for (line, expected) in [
        ("--workload typo.toml", "unknown field `skwe`"),
        ("--workload absent.toml", "cannot read workload file absent.toml"),
        ("--rate 0", "rate is 0"),
        ("--duration 0s", "from 1ms"),
        ("--run-id x --processes 2 --process-index 2", "--process-index is 2"),
    ] {
        let mut command = build_command(["bench"].into_iter().chain(line.split_whitespace()));
        run_command(command.current_dir(&directory), b"").await.assert_error(&[expected]);
    }
}

#[tokio::test]
async fn demo_shows_the_promises_that_do_not_depend_on_speed() {
    let output = run_scenario("demo --duration 4s --rate 400 --json").await;
    let report: Value =
        serde_json::from_str(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let promises = report["promises"].as_array().unwrap();
    assert_eq!((promises.len(), &report["violations"]), (5, &0.into()));
    for promise in promises {
        // P4 is a bound on wall time, which an overloaded test machine can exceed.
        assert!(promise["holds"] == true || promise["promise"] == "P4", "{promise}");
    }
    assert_eq!(output.is_success, promises.iter().all(|promise| promise["holds"] == true));
}

#[tokio::test]
async fn interrupted_demo_leaves_no_process_and_no_file() {
    let (_slot, directory) = (acquire_cluster_slot().await, tempfile::tempdir().unwrap());
    let mut demo =
        build_scenario_command("demo --duration 1h --rate 100", directory.path()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
    while !limit_time(lines.next_line()).await.unwrap().unwrap().starts_with("Running") {}
    let cluster_directory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let cluster = LocalCluster::open(&cluster_directory).unwrap();

    kill_process(Pid::from_raw(demo.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    assert!(!limit_time(demo.wait()).await.unwrap().success());
    assert!(!cluster_directory.exists());
    for node in cluster.get_nodes() {
        let command_line = std::fs::read(format!("/proc/{}/cmdline", node.pid)).unwrap_or_default();
        assert!(command_line.is_empty(), "{} still runs", node.name);
    }
}

#[tokio::test]
async fn failover_scenario_reports_each_step() {
    let line = "bench scenario failover --restart --in-turn --node store-2,placement-leader \
                --rate 400 --warm-up 1s --fault-duration 2s --recovery 2s";
    let report = run_scenario(line).await.parse_json_object();
    assert_eq!(report["violations"], 0);
    assert_eq!(report["steps"][0]["nodes"][0], "store-2");
    assert!(report["steps"][1]["nodes"][0].as_str().unwrap().starts_with("placement-"));
    assert_positive(&report, &["resolved_lag_max_ms", "reads_per_s"]);
}

#[tokio::test]
async fn isolation_scenario_reports_the_unaffected_regions() {
    let line = "bench scenario failover --fault isolate --probes --rate 200 --warm-up 1s \
                --fault-duration 8s --recovery 2s";
    let report = run_scenario(line).await.parse_json_object();
    assert_eq!(report["violations"], 0);
    // Without the fault, the two other stores lead two thirds of the regions.
    let leader_count = report["impact"]["fault"]["surviving_leaders_max"].as_u64().unwrap();
    assert!(leader_count >= report["regions"].as_u64().unwrap(), "{report}");
    assert_positive(&report, &["resolved_lag_max_ms"]);
    assert_positive(&report["impact"], &["watched_regions"]);
    assert_positive(&report["impact"]["fault"]["gets"], &["requests"]);
}

#[tokio::test]
async fn operation_scenarios_finish_without_violations() {
    for (line, fields) in [
        ("grow --stores 3 --insert 2MB", &["inserted_bytes", "regions"][..]),
        ("remove --stores 4", &["lost_replicas", "repair_s", "repaired_bytes"]),
        ("drain --stores 4", &["drained_s", "moved_bytes"]),
        ("expand --stores 3 --add 1", &["moved_bytes", "minimum_bytes"]),
        ("restart --pause 0s", &["transactions"]),
        ("overwrite --duration 2s", &["transactions"]),
        ("cold --preload 1MB --duration 1s --cold-rate 100", &["store_peak_resident_bytes"]),
        ("feed-outage --stores 4 --history 2MB", &["retained_bytes", "move_s"]),
        ("feed-resume --preload 1MB", &["backlog_txns", "live_rate_multiple"]),
    ] {
        let line = format!("bench scenario {line} --warm-up 1s --rate 400");
        let report = run_scenario(&line).await.parse_json_object();
        assert_positive(&report, fields);
        assert_positive(&report["during"], &["txn_p99_ms", "read_p99_ms"]);
        assert_eq!(report["violations"], 0, "{line}");
    }
}

#[tokio::test]
async fn feed_throughput_scenario_replays_the_backlog_both_ways() {
    let line = "bench scenario feed-throughput --warm-up 2s --rate 400";
    let report = run_scenario(line).await.parse_json_object();
    assert_positive(&report["rust_client"], &["txn_per_s"]);
    assert_positive(&report["grpc"], &["txn_per_s"]);
}
