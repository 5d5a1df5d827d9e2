#!/usr/bin/env python3
"""Measures where the stores' time goes under the Remora mix, on a local cluster.

Usage: scripts/measure-time-breakdown.py [--stores 9] [--regions 2000000] [--rates 100000,550000]

It needs target/release/torpor, root and `perf`, and prints one JSON object for each phase.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BINARY = os.environ.get("TORPOR_BINARY", ROOT / "target/release/torpor")
WARM_UP_S, DURATION_S = 4, 15
# The first pattern that matches a frame of a CPU sample's stack decides.
CPU_CATEGORIES = {
    "network": r"^(tcp_|ip_|sock_|net_rx|__sys_(send|recv))",
    "disk": r"^(ext4_|xfs_|jbd2_|blk_|vfs_fsync|filemap_)",
    "scheduling": r"^(futex_|do_epoll|ep_|schedule|try_to_wake_up|eventfd_)",
}
BENCH_FIELDS = (
    r"(txn|read|resolved_lag)_p(50|99)_ms|(txn|reads)_per_s|.*cpu_us_per_op|errors.*|viol.*s"
)


def run_command(*arguments: object) -> None:
    subprocess.run([BINARY, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def list_stores(directory: Path) -> list[dict[str, Any]]:
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    return [node for node in nodes if node["role"] == "store"]


def is_ready(store: dict[str, Any]) -> bool:
    with contextlib.suppress(OSError):
        return bool(urllib.request.urlopen(f"http://{store['http_address']}/readyz", timeout=0.2))
    return False


def measure_start(directory: Path, options: list[str]) -> dict[str, Any]:
    """Returns the seconds until each store is ready, and until every region serves."""
    start_time, ready_times = time.monotonic(), {}
    command = [BINARY, "cluster", "up", "--detach", "--data-dir", directory, *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            with contextlib.suppress(OSError, ValueError):
                for store in list_stores(directory):
                    if store["name"] not in ready_times and is_ready(store):
                        ready_times[store["name"]] = round(time.monotonic() - start_time, 2)
            time.sleep(0.05)
    if process.returncode:
        raise RuntimeError(f"`cluster up` has exited with status {process.returncode}")
    return {"ready_s": ready_times, "serving_s": round(time.monotonic() - start_time, 2)}


def read_threads(stores: list[dict[str, Any]]) -> dict[Path, tuple[str, str, str, list[int]]]:
    """Returns each thread's store, kind, state, and nanoseconds on a core and in its queue."""
    threads = {}
    for store in stores:
        for path in Path(f"/proc/{store['pid']}/task").iterdir():
            with contextlib.suppress(OSError):
                name, _, fields = (path / "stat").read_text().partition("(")[2].rpartition(") ")
                times_ns = [int(it) for it in (path / "schedstat").read_text().split()[:2]]
                threads[path] = (store["name"], name.rstrip("-0123456789"), fields[0], times_ns)
    return threads


def classify_cpu_samples(profile: Path, start_s: float) -> dict[str, float]:
    interval = f"{start_s:.3f},{start_s + DURATION_S:.3f}"
    command = ["perf", "script", "-i", profile, "-F", "ip,sym", "--time", interval]
    text = subprocess.check_output(command, text=True)
    counts: Counter[str] = Counter()
    for stack in text.split("\n\n"):
        symbols = "\n".join(line.split(maxsplit=1)[-1] for line in stack.strip().splitlines())
        names = (name for name, it in CPU_CATEGORIES.items() if re.search(it, symbols, re.M))
        counts[next(names, "computing")] += 1
    return {name: round(count / counts.total(), 3) for name, count in counts.items()}


def measure_load(directory: Path, rate: str) -> dict[str, Any]:
    """The times of each kind of thread are averages over the stores, in threads."""
    stores, profile = list_stores(directory), directory / "perf.data"
    command = [BINARY, "bench", "--json", "--rate", rate, "--threads=8", "--timeout=3s"]
    command += [f"--warm-up={WARM_UP_S}s", f"--duration={DURATION_S}s"]
    command += ["--endpoints", ",".join(store["address"] for store in stores)]
    with (directory / "bench.json").open("w") as output:
        bench = subprocess.Popen(command, stdout=output)
    samples = []
    perf = ["perf", "record", "-q", "-g", "-F49", "-kCLOCK_REALTIME", "-o", profile]
    perf += ["-p", ",".join(str(store["pid"]) for store in stores)]
    with subprocess.Popen(perf) as profiler:
        while bench.poll() is None:
            samples.append((time.time(), read_threads(stores)))
            time.sleep(0.1)
        profiler.terminate()
    result = json.loads((directory / "bench.json").read_text())
    start_s = result["start_unix_ms"] / 1000
    samples = [it for it in samples if start_s <= it[0] <= start_s + DURATION_S]
    (first_time, first), (last_time, last) = samples[0], samples[-1]
    by_kind: dict[str, Counter[str]] = defaultdict(Counter)
    cores_by_store: Counter[str] = Counter()
    for path, (store, kind, _, end_ns) in last.items():
        start_ns = first[path][3] if path in first else [0, 0]
        running, queued = ((end_ns[it] - start_ns[it]) / 1e9 for it in (0, 1))
        disk_count = sum(path in it and it[path][2] == "D" for _, it in samples)
        shares = {"count": 1, "running": running / (last_time - first_time)}
        shares |= {"queued": queued / (last_time - first_time), "disk": disk_count / len(samples)}
        by_kind[kind].update({name: it / len(stores) for name, it in shares.items()})
        cores_by_store[store] += shares["running"]
    return {
        "bench": {name: it for name, it in result.items() if re.fullmatch(BENCH_FIELDS, name)},
        "threads": {
            kind: {name: round(it, 2) for name, it in shares.items()}
            for kind, shares in by_kind.items()
            if shares["running"] + shares["disk"] >= 0.01
        },
        "cores_by_store": {name: round(it, 2) for name, it in cores_by_store.items()},
        "cpu_shares": classify_cpu_samples(profile, start_s),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores", default="9")
    parser.add_argument("--regions", default="2000000")
    parser.add_argument("--rates", default="100000,550000")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        data_directory = Path(temporary_directory) / "cluster"
        try:
            sizes = ["--stores", arguments.stores, "--regions", arguments.regions, "--base-port=0"]
            print(json.dumps({"phase": "creation", **measure_start(data_directory, sizes)}))
            for offered_rate in arguments.rates.split(","):
                load = measure_load(data_directory, offered_rate)
                print(json.dumps({"phase": f"load at {offered_rate}", **load}), flush=True)
            run_command("cluster", "down", "--data-dir", data_directory)
            print(json.dumps({"phase": "restart", **measure_start(data_directory, [])}))
        finally:
            run_command("cluster", "down", "--data-dir", data_directory)
