//! Runs the shell blocks of docs/deployment.md, and then those of a restore. Each machine is a directory and a loopback address.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::Command;

use crate::harness::{BINARY, acquire_cluster_slot, limit_time};
use crate::minio::{Minio, SECRET_KEY};
use crate::security::is_installed;

const PAGE: &str = include_str!("../../../../docs/deployment.md");
const BACKUP_PAGE: &str = include_str!("../../../../docs/backups.md");
const RECOVERY_PAGE: &str = include_str!("../../../../docs/disaster-recovery.md");
/// Kills every node, deletes its data, and opens a new shell.
const DISASTER: &str = r#"
kill -KILL $(cat ../*/pids)
until flock --nonblock ../nodes.lock true; do sleep 0.1; done
rm -r ../*/pids ../*/placement ../*/store
unset TORPOR_TLS_DIR TORPOR_ENDPOINTS
"#;
const PORTS: [u16; 6] = [7400, 7401, 7402, 7500, 7501, 7502];
/// `scp` copies into the directory of a machine, and `torpor` waits as long as a test may.
const PRELUDE: &str = r#"set -eu
scp() { local flags=$1 target=${*: -1}; cp "$flags" "${@:2:$#-2}" "../${target/://}"; }
torpor() {
  case $1 in
    cert) "$BINARY" "$@" ;;
    placement|store) echo $BASHPID >> pids; exec 9> ../nodes.lock; flock --shared 9; exec "$BINARY" "$@" ;;
    *) "$BINARY" "$@" --timeout 100s ;;
  esac
}
"#;

/// Dropping it kills the shell, and the nodes that the shell started.
struct ProcessGroup(Pid);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let _ = kill_process_group(self.0, Signal::KILL);
    }
}

/// Returns the first two numbers of three loopback addresses whose ports are free, and a lock.
fn reserve_network() -> (String, TcpListener) {
    let networks = (1..255).map(|index| format!("127.{}", (std::process::id() + index) % 250 + 1));
    let mut reservations = networks.filter_map(|network| {
        let lock = TcpListener::bind(format!("{network}.1.1:7399")).ok()?;
        let is_free = |zone, port| TcpListener::bind(format!("{network}.{zone}.1:{port}")).is_ok();
        let are_free = (1..=3).all(|zone| PORTS.iter().all(|port| is_free(zone, port)));
        are_free.then_some((network, lock))
    });
    reservations.next().expect("another process listens on port 7400 or 7500 of every address")
}

fn list_blocks(page: &str) -> impl Iterator<Item = &str> {
    page.split("```sh\n").skip(1).map(|text| text.split("```").next().unwrap())
}

/// Returns one script, which runs a block that sets `HOST` once in each machine's directory.
fn build_script<'a>(blocks: impl IntoIterator<Item = &'a str>, network: &str) -> String {
    let mut script = PRELUDE.to_owned();
    for block in blocks {
        if let Some(commands) = block.strip_prefix("HOST=10.0.1.1 ZONE=a") {
            for (index, zone) in (1..).zip(["a", "b", "c"]) {
                script +=
                    &format!("(cd ../10.0.{index}.1; HOST=10.0.{index}.1 ZONE={zone}{commands})\n");
            }
        } else if !block.starts_with("grpcurl") || is_installed("grpcurl") {
            script += &format!("{block}\n");
        }
    }
    script.replace("10.0.", &format!("{network}."))
}

fn read_node_logs(root: &Path, network: &str) -> String {
    let read_log = |name| fs::read_to_string(root.join(format!("{network}.1.1/{name}.log")));
    ["placement", "store"].map(|name| read_log(name).unwrap_or_default()).concat()
}

/// Asserts that `blocks` succeed, and print each of `fragments`.
async fn run_blocks(blocks: Vec<&str>, environment: Vec<(String, String)>, fragments: &[&str]) {
    let _slot = acquire_cluster_slot().await;
    let root = tempfile::tempdir().unwrap();
    let (network, _lock) = reserve_network();
    for name in (1..=3).map(|zone| format!("{network}.{zone}.1")).chain(["workstation".into()]) {
        fs::create_dir(root.path().join(name)).unwrap();
    }
    let output_path = root.path().join("output");
    let output_file = File::create(&output_path).unwrap();
    let mut command = Command::new("bash");
    command
        .args(["-c", &build_script(blocks, &network)])
        .current_dir(root.path().join("workstation"));
    command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
    command.env("BINARY", BINARY).env("TORPOR_MEMORY", "64MB").envs(environment).process_group(0);
    let mut shell =
        command.stdout(output_file.try_clone().unwrap()).stderr(output_file).spawn().unwrap();
    let _group = ProcessGroup(Pid::from_raw(shell.id().unwrap() as i32).unwrap());
    let status = limit_time(shell.wait()).await.unwrap();
    let output = fs::read_to_string(output_path).unwrap();
    assert!(status.success(), "{output}\n{}", read_node_logs(root.path(), &network));
    for expected in fragments {
        assert!(output.contains(expected), "{expected:?} is not in {output}");
    }
}

#[tokio::test]
async fn commands_create_and_use_a_secured_cluster() {
    let fragments = ["Created cluster", "loaded", "[permission_denied]", "torpor_serving 1"];
    run_blocks(list_blocks(PAGE).collect(), Vec::new(), &fragments).await;
}

#[tokio::test]
async fn commands_restore_a_lost_cluster_from_its_continuous_backup() {
    let (minio, mut blocks) = (Minio::start().await, Vec::from_iter(list_blocks(PAGE).take(3)));
    let start_nodes = blocks[1];
    let start_backup = list_blocks(BACKUP_PAGE).next().unwrap().lines().next().unwrap();
    let procedure = RECOVERY_PAGE.split_once("## Restoring a backup").unwrap().1;
    blocks.extend([
        start_backup,
        "torpor feed create billing; torpor put shipment/18 in-the-log",
        // This waits for the log.
        start_backup,
        DISASTER,
        start_nodes,
        list_blocks(procedure).next().unwrap(),
        "echo rows $(torpor get shipment/17) $(torpor get shipment/18)",
        r#"end_ts=$(torpor put end 1 --json | tr -dc 0-9)
           torpor feed --name billing --until $end_ts --json"#,
    ]);
    let fragments = ["Restored the backup", "rows loaded in-the-log", r#""value":"in-the-log""#];
    run_blocks(blocks, minio.get_environment(SECRET_KEY), &fragments).await;
}
