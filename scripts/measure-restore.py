#!/usr/bin/env python3
"""Measures a restore of rows that the Remora mix has written, from MinIO on loopback.

Usage: scripts/measure-restore.py DIRECTORY [--gigabytes 1] [--log] [--store-cores 8]

The first run writes the backup into DIRECTORY, and later ones reuse it. With --log, the rows are in
the change log of an empty snapshot. A release without `init --restore` runs `restore`.

It needs target/release/torpor, MinIO (scripts/install-prerequisites.sh --minio), and three times
the size in DIRECTORY. Sizes count keys and values.
"""

import argparse
import contextlib
import json
import os
import resource
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("TORPOR_BINARY", ROOT / "target/release/torpor")).resolve()
MINIO_ADDRESS, BASE_PORT, MEMBER_COUNT = "127.0.0.1:19000", 19400, 3
# Every transaction adds an event, and about nine events share a partition key.
WORKLOAD = """
ranges = {{ min_hot_count = 2, rows_per_hot_range = 10, rows_per_warm_range = {row_count} }}
transactions = {{ warm_fraction = 1.0, mix = {{ append_event = 1 }} }}
reads = {{ weight = 0 }}
"""
WARM_RANGE_COUNT, TXNS_PER_SHIPMENT, TXN_BYTES = 48, 8, 330


def run_torpor(*arguments: object) -> dict[str, Any]:
    command = [*map(str, (BINARY, *arguments)), "--json"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return json.loads(output.splitlines()[-1]) if output else {}


@contextlib.contextmanager
def start_minio(directory: Path, cores: list[int]) -> Iterator[None]:
    for name in [it for it in os.environ if it.startswith("AWS_") or "proxy" in it.lower()]:
        del os.environ[name]
    os.environ |= {"AWS_ENDPOINT_URL": f"http://{MINIO_ADDRESS}", "AWS_REGION": "us-east-1"}
    names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"]
    os.environ |= dict.fromkeys(names, "measurement")
    os.environ |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}
    (directory / "data/backups").mkdir(parents=True, exist_ok=True)
    binary = shutil.which("minio") or ROOT / "target/minio/bin/minio"
    command = [binary, "server", "--address", MINIO_ADDRESS, "--certs-dir", "certs", "data"]
    with start_process(command, directory, cores, "minio") as process:
        while process.poll() is None:
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"http://{MINIO_ADDRESS}/minio/health/cluster")
                break
            time.sleep(0.1)
        yield


@contextlib.contextmanager
def start_process(
    command: list[Any], directory: Path, cores: list[int], name: str
) -> Iterator[subprocess.Popen[bytes]]:
    command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    with (
        (directory / f"{name}.log").open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def write_backup(directory: Path, url: str, options: argparse.Namespace) -> dict[str, Any]:
    """Returns the count of the transactions."""
    txn_count, data_directory = int(options.gigabytes * 1e9 / TXN_BYTES), directory / "source"
    row_count = txn_count // WARM_RANGE_COUNT // TXNS_PER_SHIPMENT
    (directory / "workload.toml").write_text(WORKLOAD.format(row_count=row_count))
    cluster = ("--data-dir", data_directory)
    layout = ("--regions", 1000, "--base-port", 0, "--memory", options.memory)
    endpoints = run_torpor("cluster", "up", "--detach", *layout, *cluster)["endpoints"]
    client = ("--endpoints", ",".join(endpoints), "--timeout", "2m")
    try:
        run_torpor("settings", "--history-retention", "30s", "--retry-window", "30s", *client)
        if options.log:
            run_torpor("backup", url, "--continuous", *client)
        load = ("--rate", options.rate, "--duration", f"{txn_count // options.rate + 1}s")
        report = run_torpor("bench", "--workload", directory / "workload.toml", *load, *client[:2])
        run_torpor("backup", url, *["--stop"] * options.log, *client)
    finally:
        run_torpor("cluster", "down", *cluster)
        shutil.rmtree(data_directory)
    byte_count = run_torpor("restore", url, "--dry-run")["bytes"]
    return {"transactions": report["transactions"], "bytes": byte_count}


def read_usage(processes: list[subprocess.Popen[bytes]]) -> tuple[float, float]:
    """Returns the CPU seconds of the nodes, and those of the finished commands."""
    stats = (Path(f"/proc/{it.pid}/stat").read_text().split() for it in processes)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    node_s = sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")
    return node_s, usage.ru_utime + usage.ru_stime


def read_peak_bytes(process: subprocess.Popen[bytes]) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(status.split("VmHWM:")[1].split()[0])


def measure_restore(
    directory: Path, url: str, cores_by_node: list[list[int]], memory: str
) -> dict[str, float]:
    def format_address(index: int, offset: int = 0) -> str:
        return f"127.0.0.1:{BASE_PORT + 3 * index + offset}"

    endpoints = ("--endpoints", ",".join(map(format_address, range(MEMBER_COUNT))))
    init = ("init", "--stores", len(cores_by_node) - MEMBER_COUNT, "--timeout", "2m", *endpoints)
    help_text = subprocess.run([BINARY, "init", "--help"], capture_output=True, check=True).stdout
    with contextlib.ExitStack() as stack:
        directory.mkdir()
        stack.callback(shutil.rmtree, directory)
        processes = []
        for index, cores in enumerate(cores_by_node):
            role = ["placement"] if index < MEMBER_COUNT else ["store", *endpoints]
            command = [BINARY, *role, "--zone", "abc"[index % 3], "--data-dir", index]
            for offset, flag in enumerate(("--listen", "--peer-listen", "--http-listen")):
                command += [flag, format_address(index, offset)]
            node = start_process([*command, "--memory", memory], directory, cores, str(index))
            processes.append(stack.enter_context(node))
        start_time, initial_usage = time.monotonic(), read_usage(processes)
        if b"--restore" in help_text:
            run_torpor(*init, "--restore", url)
        else:
            run_torpor(*init)
            run_torpor("restore", url, "--timeout", "2m", *endpoints)
        duration_s, (node_s, command_s) = time.monotonic() - start_time, read_usage(processes)
        figures = {"duration_s": duration_s, "node_cpu_s": node_s - initial_usage[0]}
        figures["command_cpu_s"] = command_s - initial_usage[1]
        figures["store_peak_mb"] = max(map(read_peak_bytes, processes)) / 1e6
        for line in (directory / f"{MEMBER_COUNT}.log").read_text().splitlines():
            if "loaded the backup" in line:
                print(line)
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--log", action="store_true")
    parser.add_argument("--stores", type=int, default=3)
    parser.add_argument("--store-cores", type=int, help="by default, all nodes share all cores")
    parser.add_argument("--memory", default="2GB", help="of each store")
    parser.add_argument("--rate", type=int, default=50_000, help="of the writing transactions")
    parser.add_argument("--only-backup", action="store_true")
    options = parser.parse_args()
    directory, cores = options.directory.resolve(), sorted(os.sched_getaffinity(0))
    store_cores = [cores] * options.stores
    if count := options.store_cores:
        store_cores = [cores[count * index :][:count] for index in range(options.stores)]
        cores = cores[count * options.stores :]
    name = f"{'log' if options.log else 'snapshot'}-{options.gigabytes}"
    url, backup_path = f"s3://backups/{name}", directory / f"{name}.json"
    with start_minio(directory, cores):
        if not backup_path.exists():
            backup_path.write_text(json.dumps(write_backup(directory, url, options)))
        if options.only_backup:
            return
        cores_by_node = [cores] * MEMBER_COUNT + store_cores
        figures = measure_restore(directory / "target", url, cores_by_node, options.memory)
    backup, duration_s = json.loads(backup_path.read_text()), figures["duration_s"]
    cpu_s, gigabytes = figures["node_cpu_s"] + figures["command_cpu_s"], backup["bytes"] / 1e9
    figures |= {"gigabytes": gigabytes, "cpu_s_per_gb": cpu_s / gigabytes}
    figures["store_mb_per_s"] = 1000 * gigabytes * 3 / options.stores / duration_s
    if options.log:
        figures["txn_per_s"] = backup["transactions"] / duration_s
        figures["command_us_per_txn"] = 1e6 * figures["command_cpu_s"] / backup["transactions"]
    print(name, json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
