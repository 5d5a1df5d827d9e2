#!/usr/bin/env python3
"""Measures cold gets, a catch-up, a refill, backups and restores on local clusters.

Usage: scripts/measure-storage.py [--gigabytes 1] [--stores 3] [--steps refill,backup,...]

It needs target/release/torpor, MinIO (scripts/install-prerequisites.sh --minio), and six times
the size in TMPDIR. Sizes count keys and values. Rows have 270 bytes, and compress 2:1.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("TORPOR_BINARY", ROOT / "target/release/torpor")
ROW_BYTES = 270
MISSED_PUT_COUNT = 300
COLD_GET_COUNT = 1000
STEPS = "cold_get,catch_up,refill,backup,log,restore"


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def list_stores(self) -> list[dict[str, Any]]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == "store"]

    def control_nodes(self, *arguments: str) -> None:
        command = [BINARY, "cluster", *arguments, "--data-dir", self.directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def build_command(self, *arguments: object) -> list[str]:
        endpoints = ",".join(store["address"] for store in self.list_stores())
        return [*map(str, (BINARY, *arguments)), "--endpoints", endpoints, "--json"]

    def run_command(self, *arguments: object) -> dict[str, Any]:
        command = self.build_command(*arguments, "--timeout", "60s")
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
        return json.loads(output.splitlines()[-1])

    def import_rows(self, row_count: int) -> None:
        command = self.build_command("import", "-", "--format", "csv", "--timeout", "60s")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
            process.stdin.write(b"key,value\n")
            for start in range(0, row_count, 10_000):
                values = os.urandom(64 * 10_000).hex(" ", 64).encode().split()
                rows = zip(range(start, row_count), values, strict=False)
                lines = (b"row/%010d,%s%s\n" % (*row, b"x" * 128) for row in rows)
                process.stdin.write(b"".join(lines))
        assert process.returncode == 0, f"import exited with status {process.returncode}"

    def sum_io(self, counter: str, stores: slice = slice(None)) -> int:
        texts = (Path(f"/proc/{it['pid']}/io").read_text() for it in self.list_stores()[stores])
        return sum(int(text.split(f"\n{counter}: ")[1].split()[0]) for text in texts)

    def sum_cpu_seconds(self) -> float:
        stats = (Path(f"/proc/{it['pid']}/stat").read_text().split() for it in self.list_stores())
        return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")

    def measure_tables(self, store_pattern: str = "store-*", evicts: bool = False) -> int:
        total_bytes = 0
        for path in self.directory.glob(f"{store_pattern}/engine/*.sst"):
            with contextlib.suppress(FileNotFoundError), path.open() as file:
                total_bytes += path.stat().st_size
                if evicts:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return total_bytes

    def wait_until_idle(self) -> None:
        """Then evicts the table files from the page cache."""
        sizes = [-2, -1]
        while len(set(sizes[-4:])) > 1:
            time.sleep(1)
            sizes.append(self.measure_tables())
        self.measure_tables(evicts=True)

    def wait_until_replicated(self) -> None:
        for store in self.list_stores()[:2]:
            command = self.build_command("node", "ok-to-stop", store["id"])
            while subprocess.run(command, capture_output=True).returncode:
                time.sleep(0.25)

    def run_load(self, operation: Callable[[], object]) -> str:
        """Repeats `operation` during the Remora mix."""
        is_done = threading.Event()

        def repeat_operation() -> None:
            while not is_done.is_set():
                operation()

        thread = threading.Thread(target=repeat_operation)
        thread.start()
        try:
            report = self.run_command("bench", "--duration", "8s", "--warm-up", "1s")
        finally:
            is_done.set()
            thread.join()
        fields = ("txn_p99_ms", "read_p99_ms", "resolved_lag_max_ms", "errors")
        return "/".join(f"{report[field]:.3g}" for field in fields)


@contextlib.contextmanager
def start_cluster(directory: Path, options: argparse.Namespace) -> Iterator[Cluster]:
    cluster = Cluster(directory)
    flags = f"--detach --base-port 0 --stores {options.stores} --memory {options.memory}"
    try:
        cluster.control_nodes("up", *flags.split())
        yield cluster
    finally:
        cluster.control_nodes("down")
        shutil.rmtree(directory)


@contextlib.contextmanager
def start_minio(directory: Path) -> Iterator[None]:
    (directory / "data/backups").mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ |= {"AWS_ENDPOINT_URL": f"http://{address}", "MINIO_UPDATE": "off"}
    for name in (
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "MINIO_ROOT_USER",
        "MINIO_ROOT_PASSWORD",
    ):
        os.environ[name] = "measurement"
    binary = shutil.which("minio") or ROOT / "target/minio/bin/minio"
    command = [binary, "server", "--address", address, "--certs-dir", "certs", "data"]
    environment = os.environ | {"MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, cwd=directory, env=environment, **quiet) as process:
        try:
            while process.poll() is None:
                with contextlib.suppress(OSError):
                    urllib.request.urlopen(f"http://{address}/minio/health/cluster")
                    break
                time.sleep(0.1)
            yield
        finally:
            process.kill()


def measure_transfer(cluster: Cluster, byte_count: float, operation: Callable[[], object]) -> str:
    cpu_seconds, start_time = cluster.sum_cpu_seconds(), time.time()
    operation()
    rate = byte_count / 1e6 / (time.time() - start_time)
    cpu_seconds = cluster.sum_cpu_seconds() - cpu_seconds
    return f"{rate:.0f} MB/s, {cpu_seconds / byte_count * 1e9:.1f} CPU-s/GB"


def measure_cold_gets(cluster: Cluster, row_count: int) -> str:
    keys = [f"row/{index:010d}" for index in random.sample(range(row_count), COLD_GET_COUNT)]
    read_bytes = cluster.sum_io("read_bytes", slice(1))
    cluster.run_command("get", "--store", cluster.list_stores()[0]["id"], *keys)
    return f"{(cluster.sum_io('read_bytes', slice(1)) - read_bytes) / COLD_GET_COUNT / 1e3:.1f} KB"


def measure_catch_up(cluster: Cluster, row_count: int) -> str:
    """The scrubber's reads are included."""
    cluster.control_nodes("stop", "store-3")
    for index in range(0, row_count, row_count // MISSED_PUT_COUNT):
        cluster.run_command("put", f"row/{index:010d}", "x" * 100)
    cluster.wait_until_idle()
    read_bytes, start_time = cluster.sum_io("read_bytes", slice(2)), time.time()
    cluster.control_nodes("start", "store-3")
    cluster.wait_until_replicated()
    read_bytes = cluster.sum_io("read_bytes", slice(2)) - read_bytes
    return f"{read_bytes / 1e6:.1f} MB in {time.time() - start_time:.1f} s"


def measure_refill(cluster: Cluster, row_count: int) -> str:
    def empty_store() -> None:
        cluster.control_nodes("stop", "store-3")
        shutil.rmtree(cluster.directory / "store-3")
        cluster.control_nodes("start", "store-3")
        time.sleep(0.5)

    def refill_store() -> None:
        empty_store()
        cluster.wait_until_replicated()

    empty_store()
    result = measure_transfer(cluster, row_count * ROW_BYTES, cluster.wait_until_replicated)
    cluster.wait_until_idle()
    ratio = cluster.sum_io("write_bytes", slice(2, 3)) / cluster.measure_tables("store-3")
    result += f", {ratio:.2f} written; load with restarts {cluster.run_load(refill_store)}"
    cluster.wait_until_idle()
    empty_store()
    start_time, end_times = time.time(), []

    def wait_for_refill() -> None:
        cluster.wait_until_replicated()
        end_times.append(time.time())
        time.sleep(0.1)

    load = cluster.run_load(wait_for_refill)
    return f"{result}; load {load} beside one refill of {end_times[0] - start_time:.1f} s"


def measure_log(cluster: Cluster, location: str) -> str:
    """Samples the age of the last restorable timestamp, which is what a restore would lose."""
    ages = []

    def sample_age() -> None:
        now = time.time()
        summary = cluster.run_command("restore", location, "--dry-run", "--prefix", "absent")
        ages.append(now - (int(summary["ts"]) >> 18) / 1000)
        time.sleep(0.1)

    cluster.run_command("backup", location, "--continuous")
    load = cluster.run_load(sample_age)
    result = f"loses {max(ages):.1f} s; load {load}"
    stores = cluster.list_stores()
    logs = {it["name"]: (cluster.directory / f"{it['name']}.log").read_text() for it in stores}
    starts = [
        (line, name)
        for name, log in logs.items()
        for line in log.splitlines()
        if "writing a change" in line
    ]
    cluster.control_nodes("kill", max(starts)[1])
    deadline = time.time() + 15
    while time.time() < deadline:
        sample_age()
    cluster.control_nodes("start", max(starts)[1])
    cluster.run_command("backup", location, "--stop")
    return f"{result}; {max(ages):.1f} s if the writer is killed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--memory", default="256MB")
    parser.add_argument("--steps", default=STEPS, type=lambda text: text.split(","))
    parser.add_argument("--directory-backup", action="store_true", help="instead of a bucket")
    options = parser.parse_args()
    row_count = int(options.gigabytes * 1e9 / ROW_BYTES)
    byte_count = row_count * ROW_BYTES
    with tempfile.TemporaryDirectory() as name, start_minio(Path(name) / "minio"):
        bucket = Path(name) / "minio/data/backups"
        root = str(Path(name) / "backups") if options.directory_backup else "s3://backups"
        location, durations = f"{root}/first", []

        def repeat_backup() -> None:
            unique_name, start_time = f"repeated-{time.time_ns()}", time.time()
            cluster.run_command("backup", f"{root}/{unique_name}")
            durations.append(time.time() - start_time)
            shutil.rmtree((Path(root) if options.directory_backup else bucket) / unique_name)

        def measure_backup() -> str:
            result = measure_transfer(
                cluster, byte_count, lambda: cluster.run_command("backup", location)
            )
            load = cluster.run_load(repeat_backup)
            return f"{result}; load {load} beside one backup of {durations[0]:.1f} s"

        with start_cluster(Path(name) / "source", options) as cluster:
            cluster.import_rows(row_count)
            cluster.wait_until_idle()
            print(f"{options.gigabytes} GB on {options.stores} stores")
            load = cluster.run_load(lambda: time.sleep(0.1))
            print(f"load (transaction p99/read p99/lag in ms/errors): {load}")
            for step, measure in {
                "cold_get": lambda: measure_cold_gets(cluster, row_count),
                "catch_up": lambda: measure_catch_up(cluster, row_count),
                "refill": lambda: measure_refill(cluster, row_count),
                "backup": measure_backup,
                "log": lambda: measure_log(cluster, location),
            }.items():
                if step in options.steps:
                    cluster.wait_until_idle()
                    print(f"{step}: {measure()}", flush=True)
        if "restore" in options.steps:
            with start_cluster(Path(name) / "target", options) as cluster:
                result = measure_transfer(
                    cluster, byte_count, lambda: cluster.run_command("restore", location)
                )
                ratio = cluster.sum_io("write_bytes") / byte_count / 3
                print(f"restore: {result}, {ratio:.2f} written by each replica", flush=True)


if __name__ == "__main__":
    main()
