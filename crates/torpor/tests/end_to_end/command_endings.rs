//! Signals and redirected output of the commands that write.

use std::fs::File;
use std::process::Stdio;

use rustix::process::Signal;

use crate::bulk_support::{send_signal, spawn_waiting_import};
use crate::harness::{BINARY, Output, TestCluster, build_binary_command, run_command, wait_until};

#[tokio::test]
async fn export_to_a_descriptor_appends_to_its_file() {
    let cluster = TestCluster::start().await;
    cluster.put("a", "1").await;
    let [path, link] = ["rows", "link"].map(|name| cluster.directory.path().join(name));
    std::os::unix::fs::symlink("/dev/fd/1", &link).unwrap();
    for output in ["/dev/stdout", link.to_str().unwrap(), "/dev/stderr"] {
        std::fs::write(&path, "earlier\n").unwrap();
        let file = Stdio::from(File::options().append(true).open(&path).unwrap());
        let mut command = cluster.build_command(&format!("export --output {output}"));
        let command =
            if output == "/dev/stderr" { command.stderr(file) } else { command.stdout(file) };
        run_command(command, b"").await.assert_success();
        let contents = std::fs::read_to_string(&path).unwrap();
        assert_eq!(contents, "earlier\n{\"key\":\"a\",\"value\":\"1\"}\n", "{output}");
    }
}

#[tokio::test]
async fn import_under_nohup_ignores_a_hangup() {
    let cluster = TestCluster::start().await;
    let endpoints = cluster.local.get_endpoints().join(",");
    let arguments = [BINARY, "import", "-", "--timeout=120s", "--endpoints", &endpoints];
    let child = spawn_waiting_import(&mut build_binary_command("nohup", arguments)).await;
    send_signal(&child, Signal::HUP);
    Output::collect(child).await.assert_success();
}

#[tokio::test]
async fn write_reports_its_outcome_after_a_signal_or_a_failed_output() {
    let cluster = TestCluster::start().await;
    let txn = br#"{"mutations": [{"put": "a", "value": "1"}]}"#;
    for line in ["put a 1", "delete a", "txn"] {
        let full_device = File::options().write(true).open("/dev/full").unwrap();
        let output = run_command(cluster.build_command(line).stdout(full_device), txn).await;
        output.assert_error(&["has committed at", "standard output"]);
    }

    for name in ["store-1", "store-2"] {
        cluster.local.kill_node(name).await.unwrap();
    }
    let child = cluster.build_command("put a 2").spawn().unwrap();
    let process = procfs::process::Process::new(child.id().unwrap() as i32).unwrap();
    let has_handler =
        async || process.status().unwrap().sigcgt & (1 << (Signal::TERM.as_raw() - 1)) != 0;
    wait_until("the command sends its write", has_handler).await;
    send_signal(&child, Signal::INT);
    Output::collect(child).await.assert_error(&["[outcome_unknown]", "signal"]);
}
