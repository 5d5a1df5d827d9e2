#!/usr/bin/env python3
"""Measures the Remora mix alone and beside each batch job, on a new local cluster.

Prints one JSON line for each job. Run it as root, with the Python of `make python-stubs`.
"""

import argparse
import collections
import json
import multiprocessing
import os
import random
import subprocess
import threading
import time

import grpc
from harness import BINARY, Cluster, enter_network_namespace, read_bench_report
from torpor.v1 import torpor_pb2

ROW_COUNT, VALUE_BYTES, CONNECTION_COUNT = 400_000, 256, 48
CHANNEL_OPTIONS = [
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", 64 << 20),
]
# The job runs on the last core, as if on another machine.
CORES = sorted(os.sched_getaffinity(0))
JOB_CORES = CORES[-1:]
FIGURES = ["read_p50_ms", "read_p99_ms", "txn_p50_ms", "txn_p99_ms", "txn_per_s", "errors"]


def draw_key():
    return f"data/{random.randrange(ROW_COUNT):09d}".encode()


def create_commit(key_count, value_bytes, prefixes=("load",)):
    mutations = [
        {
            "put": {
                "key": f"{prefixes[index % len(prefixes)]}/{random.getrandbits(64):x}".encode(),
                "value": os.urandom(value_bytes),
            }
        }
        for index in range(key_count)
    ]
    return torpor_pb2.CommitRequest(mutations=mutations)


# Each has its method, and a function that creates a request.
GRPC_JOBS = {
    "scans": ("Scan", lambda: torpor_pb2.ScanRequest(start=draw_key(), end=b"data0", limit=10_000)),
    "gets": ("Get", lambda: torpor_pb2.GetRequest(key=draw_key())),
    "puts": ("Commit", lambda: create_commit(1, VALUE_BYTES)),
    "batches": ("Commit", lambda: create_commit(1000, VALUE_BYTES)),
    "cross-region": ("Commit", lambda: create_commit(100, VALUE_BYTES, ("a", "load"))),
    "large-values": ("Commit", lambda: create_commit(4, 1_000_000)),
}
# Each has its arguments, given a new path and the file of all rows.
COMMAND_JOBS = {
    "export": lambda path, _: ["export", "--prefix", "data/", "--output", f"{path}.jsonl"],
    "backup": lambda path, _: ["backup", path],
    "restore": lambda path, rows_path: [
        *("restore", rows_path.with_name("backup")),
        *("--prefix", "data/", "--into-prefix", f"{path.name}/"),
    ],
    "import": lambda _, rows_path: ["import", rows_path],
}


def run_grpc_job(name, addresses, priority, stop_event, results):
    os.sched_setaffinity(0, JOB_CORES)
    (method, create_request), totals = GRPC_JOBS[name], collections.Counter()

    def call_repeatedly(address):
        channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        call = channel.unary_unary(f"/torpor.v1.Torpor/{method}")
        request = create_request().SerializeToString()
        while not stop_event.is_set():
            if method != "Commit":
                request = create_request().SerializeToString()
            try:
                response = call(request, timeout=10, metadata=[("torpor-priority", priority)])
                totals.update(calls=1, bytes=len(request) + len(response))
            except grpc.RpcError:
                totals.update(failures=1)
                time.sleep(0.1)

    for index in range(CONNECTION_COUNT):
        address = addresses[index % len(addresses)]
        threading.Thread(target=call_repeatedly, args=(address,), daemon=True).start()
    stop_event.wait()
    results.put(dict(totals))


def run_command_job(name, cluster, flags, stop_event, results):
    """Repeats the command. A run that the stop interrupts does not count."""
    os.sched_setaffinity(0, JOB_CORES)
    durations_s = []
    while not stop_event.is_set():
        path, start_time = cluster.directory / f"output-{time.time_ns()}", time.time()
        arguments = COMMAND_JOBS[name](path, cluster.directory / "rows.jsonl")
        process = subprocess.Popen(
            [BINARY, *arguments, *flags],
            env=cluster.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        while process.poll() is None:
            if stop_event.wait(0.02):
                process.terminate()
                process.wait()
        if process.returncode == 0:
            durations_s.append(round(time.time() - start_time, 1))
        subprocess.run(["rm", "-rf", path, f"{path}.jsonl"], check=True)
    results.put({"durations_s": durations_s})


def measure_job(cluster, name, options):
    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    addresses = [node["address"] for node in cluster.list_nodes("store")]
    # The stores then limit a background job from its start, while the mix is still connecting.
    cluster.run_command("put", "foreground", "")
    bench = cluster.start_bench(options.duration, options.rate, "--ranges", 100)
    start_time, job = time.time(), None
    if name in GRPC_JOBS:
        arguments = (name, addresses, options.priority or "foreground", stop_event, results)
        job = multiprocessing.Process(target=run_grpc_job, args=arguments)
    elif name in COMMAND_JOBS:
        flags = ["--priority", options.priority] if options.priority else []
        job = threading.Thread(
            target=run_command_job, args=(name, cluster, flags, stop_event, results)
        )
    if job:
        job.start()
    report = read_bench_report(bench)
    stop_event.set()
    line = {"job": name, **{figure: report[figure] for figure in FIGURES}}
    if job:
        line |= {"elapsed_s": round(time.time() - start_time), **results.get()}
        job.join()
    print(json.dumps(line), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="+", choices=["none", *GRPC_JOBS, *COMMAND_JOBS])
    parser.add_argument("--priority", choices=["foreground", "background"])
    parser.add_argument("--rate", type=int, default=1000, help="of the mix, per second")
    parser.add_argument("--duration", type=int, default=10, help="of each job, in seconds")
    options = parser.parse_args()
    enter_network_namespace()
    os.sched_setaffinity(0, CORES[:-1])
    with Cluster(regions=100, options=["--memory", "1GB", "--workers", "1"]) as cluster:
        with open(cluster.directory / "rows.jsonl", "w") as rows:
            for index in range(ROW_COUNT):
                value = os.urandom(VALUE_BYTES // 4).hex() * 2
                print(json.dumps({"key": f"data/{index:09d}", "value": value}), file=rows)
        start_time = time.time()
        cluster.run_command("import", rows.name)
        print(json.dumps({"import_alone_s": round(time.time() - start_time, 1)}), flush=True)
        cluster.run_command("backup", cluster.directory / "backup")
        for name in options.jobs:
            time.sleep(3)
            measure_job(cluster, name, options)


if __name__ == "__main__":
    main()
