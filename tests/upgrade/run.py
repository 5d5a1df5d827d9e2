"""Upgrades a cluster under the Remora mix, goes back, upgrades again, and finalizes with crashes.

TORPOR_BINARY is the previous release, and also runs the workload. TORPOR_NEXT_BINARY is built with
the feature `test-next-version`, and sends and stores encodings that the first cannot decode. With
--released, the two are consecutive releases instead, which have none of those test-only encodings.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torpor
from harness import BINARY, Cluster, finish, read_bench_report, wait_until

NEXT_BINARY = os.environ["TORPOR_NEXT_BINARY"]
STORE_COUNT, REGION_COUNT = 6, 300
RATE = int(os.environ.get("UPGRADE_TEST_RATE", "1100"))
DURATION_S = int(os.environ.get("UPGRADE_TEST_SECONDS", "180"))
MAX_LAG_MS = 1000
STEP_TIMEOUT_S = 60
MARKERS = {b"next-version-entry", b"next-version-record"}
started_at = time.time()


def log_step(message):
    print(f"{time.time() - started_at:6.1f} s  {message}", flush=True)


def fetch_page(node, path):
    """Returns None unless the node answers with status 200."""
    try:
        with urllib.request.urlopen(f"http://{node['http_address']}{path}", timeout=3) as response:
            return response.read().decode()
    except OSError:
        return None


def sum_metric(nodes, name):
    pages = (fetch_page(node, "/metrics") for node in nodes)
    pattern = re.compile(rf"^torpor_{name} (\S+)$", re.MULTILINE)
    return sum(float(value) for page in pages for value in pattern.findall(page))


def find_markers(stores):
    """Returns the next version's markers that are in the logs of `stores`."""
    found = set()
    for path in (path for store in stores for path in Path(store["data_dir"], "log").iterdir()):
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            continue
        found |= {marker for marker in MARKERS if marker in content}
    return found


def start_node(cluster, node, binary):
    manifest = cluster.read_manifest()
    next(entry for entry in manifest["nodes"] if entry["id"] == node["id"])["command"][0] = binary
    (cluster.data_dir / "cluster.json").write_text(json.dumps(manifest))
    cluster.start_node(node)


def wait_for_readiness(node):
    assert wait_until(lambda: fetch_page(node, "/readyz"), STEP_TIMEOUT_S), node["name"]


def wait_until_ok_to_stop(cluster, nodes):
    arguments = ("node", "ok-to-stop", *(node["id"] for node in nodes))
    assert wait_until(lambda: cluster.run_command(*arguments, check=False), STEP_TIMEOUT_S)


def restart_nodes(cluster, nodes, binary):
    """Follows the manual's procedure for each node in turn."""
    for node in nodes:
        wait_until_ok_to_stop(cluster, [node])
        assert sum_metric([node], "peer_malformed_frames_total") == 0, node["name"]
        cluster.control_node("stop", node)
        start_node(cluster, node, binary)
        wait_for_readiness(node)
        log_step(f"{node['name']} runs {Path(binary).name}")


def wait_for_phase(cluster, expected_phase):
    def has_phase():
        return cluster.run_command("upgrade", "status")[0]["phase"] == expected_phase

    assert wait_until(has_phase, STEP_TIMEOUT_S), cluster.run_command("upgrade", "status")
    return cluster.run_command("upgrade", "status")[0]


def assert_refused(command, expected_message, environment=None):
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=30)
    assert result.returncode != 0 and expected_message in result.stderr, result.stderr


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def assert_downgrade_is_refused(node):
    files = read_files(node["data_dir"])
    assert_refused([BINARY, *node["command"][1:]], "cannot be undone any more")
    assert read_files(node["data_dir"]) == files


def check_successor_feed(cluster):
    """The next release's client continues a feed from a later checkpoint of its predecessor."""
    command, checkpoints = [NEXT_BINARY, "feed", "--json"], []
    cluster.run_command("feed", "create", "first")
    with subprocess.Popen(
        [*command, "--name", "first"], env=cluster.env, stdout=subprocess.PIPE
    ) as consumer:
        try:
            lines = (line for line in map(json.loads, consumer.stdout) if "checkpoint" in line)
            next(lines)
            for _ in range(2):
                until_ts = cluster.run_command("put", "successor", "1")[0]["commit_ts"]
                line = next(line for line in lines if int(line["ts"]) >= int(until_ts))
                checkpoints.append(line["checkpoint"])
        finally:
            consumer.kill()
    for arguments in (
        ("create", "second", "--from", checkpoints[0]),
        ("--name", "second", "--from", checkpoints[1], "--until", line["ts"]),
    ):
        subprocess.run([NEXT_BINARY, "feed", *map(str, arguments)], env=cluster.env, check=True)
    for name in ("first", "second"):
        cluster.run_command("feed", "drop", name)


def upgrade_and_go_back(cluster):
    nodes, stores = cluster.list_nodes(), cluster.list_nodes("store")
    restart_nodes(cluster, nodes[:-1], NEXT_BINARY)
    wait_for_phase(cluster, "mixed")
    expected_message = f"first restart node {nodes[-1]['id']} with"
    wait_until_ok_to_stop(cluster, nodes[-1:])
    assert_refused([BINARY, "upgrade", "finalize"], expected_message, cluster.env)
    restart_nodes(cluster, nodes[-1:], NEXT_BINARY)
    wait_for_phase(cluster, "ready")
    assert not find_markers(stores) and sum_metric(stores, "next_version_checks_total") == 0
    restart_nodes(cluster, nodes, BINARY)
    wait_for_phase(cluster, "current")


def finalize_with_crashes(cluster):
    """A store that is killed before it prepares keeps the finalization between its steps."""
    version = wait_for_phase(cluster, "ready")["active_version"]
    members, stores = cluster.list_nodes("placement"), cluster.list_nodes("store")
    leader_id = next(row["id"] for row in cluster.run_command("node", "list") if row.get("leader"))
    leader = next(member for member in members if member["id"] == leader_id)
    store = next(store for store in stores if store["zone"] == leader["zone"])
    wait_until_ok_to_stop(cluster, [leader, store])
    # The finalization needs a report of the store. Its write of the version then blocks at the FIFO.
    fifo_path = Path(store["data_dir"], "identity.tmp")
    os.mkfifo(fifo_path)
    command = [NEXT_BINARY, "upgrade", "finalize", "--timeout", "4s"]
    expected_message = f"waiting for node {store['id']} to prepare"
    with ThreadPoolExecutor() as executor:
        refusal_check = executor.submit(assert_refused, command, expected_message, cluster.env)
        wait_for_phase(cluster, "finalizing")
        os.kill(store["pid"], signal.SIGKILL)
        refusal_check.result()
    fifo_path.unlink()
    os.kill(leader["pid"], signal.SIGKILL)
    log_step(f"killed {store['name']} and {leader['name']} during the finalization")
    status = wait_for_phase(cluster, "finalizing")
    assert (status["active_version"], status["prepared_version"]) == (version, version + 1)
    assert not find_markers(stores)
    assert_downgrade_is_refused(leader)

    # The store's own directory has not been prepared, so its peers refuse it.
    start_node(cluster, store, BINARY)
    refusal = "the dialer supports protocol versions"
    log_path = Path(f"{store['data_dir']}.log")
    assert wait_until(lambda: refusal in log_path.read_text(), STEP_TIMEOUT_S)
    assert fetch_page(store, "/readyz") is None
    cluster.control_node("kill", store)
    for node in (leader, store):
        start_node(cluster, node, NEXT_BINARY)
    for node in (leader, store):
        wait_for_readiness(node)
    assert wait_for_phase(cluster, "current")["active_version"] == version + 1
    log_step(f"version {version + 1} is active")


def check_finalized_cluster(cluster):
    stores = cluster.list_nodes("store")
    if "--released" not in sys.argv:
        assert wait_until(lambda: all(find_markers([store]) == MARKERS for store in stores), 30)
        assert all(sum_metric([store], "next_version_checks_total") > 0 for store in stores)
    listeners = ["--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    arguments = ["--zone", stores[0]["zone"], "--data-dir", cluster.directory / "new", *listeners]
    assert_refused([BINARY, "store", *arguments], "cannot be undone any more", cluster.env)
    # The store replays the new records, and the previous release's client connects again.
    wait_until_ok_to_stop(cluster, stores[:1])
    cluster.control_node("kill", stores[0])
    assert_downgrade_is_refused(stores[0])
    start_node(cluster, stores[0], NEXT_BINARY)
    wait_for_readiness(stores[0])
    with torpor.Client([store["address"] for store in stores]) as client:
        client.put("python", "previous release")
    assert cluster.run_command("get", "python")[0]["value"] == "previous release"
    assert sum_metric(cluster.list_nodes(), "peer_malformed_frames_total") == 0


options = ["--memory", "256MB", "--workers", "1"]
with Cluster(stores=STORE_COUNT, regions=REGION_COUNT, options=options) as cluster:
    check_successor_feed(cluster)
    bench = cluster.start_bench(DURATION_S, RATE, "--ranges", REGION_COUNT)
    try:
        # Reads begin after the preload.
        stores = cluster.list_nodes("store")
        read_metric = r'request_duration_seconds_count\{kind="read"\}'
        assert wait_until(lambda: sum_metric(stores, read_metric) > RATE, STEP_TIMEOUT_S)
        log_step("the workload runs")
        upgrade_and_go_back(cluster)
        restart_nodes(cluster, cluster.list_nodes(), NEXT_BINARY)
        finalize_with_crashes(cluster)
        check_finalized_cluster(cluster)
        assert bench.poll() is None, "the workload ended early; raise UPGRADE_TEST_SECONDS"
        log_step("waiting for the end of the workload")
        report = read_bench_report(bench)
    finally:
        bench.kill()
    cluster.run_command("verify")
names = ("txn_per_s", "reads_per_s", "txn_p99_ms", "read_p99_ms", "resolved_lag_p99_ms")
print({name: report[name] for name in names})
errors, violations, lag_ms = (report[it] for it in ("errors", "violations", "resolved_lag_max_ms"))
finish(
    errors == violations == 0 and lag_ms < MAX_LAG_MS,
    f"expected no error, no violation and a lag below {MAX_LAG_MS} ms; actual {errors} errors, "
    f"{violations} violations and {lag_ms} ms",
)
