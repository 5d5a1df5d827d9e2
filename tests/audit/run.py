#!/usr/bin/env python3
"""Audits the Torpor binary in $TORPOR_BINARY under load and faults.

The exit status is 1 after a violation, and 2 if the audit itself failed.
"""

import argparse
import dataclasses
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from api import admin_messages
from checkers import check_run
from cluster import Cluster
from scenarios import SCENARIOS, FaultInjector, Scenario, change_regions
from self_test import run_self_test

SOURCE_DIRECTORY = Path(__file__).resolve().parent
NAMESPACE_VARIABLE = "AUDIT_IN_NETWORK_NAMESPACE"
BENCH_WORKLOAD = "[ranges]\nmin_hot_count = 100\nrows_per_hot_range = 300\nwritten_fraction = 0.1\n"
SCRIPT_BY_ROLE = {
    "adds": "add_recorder.py",
    "add_feed": "add_recorder.py",
    "watches": "watch_recorder.py",
}
WARM_UP_SECONDS = 8
SILENCE_WINDOW_SECONDS = 3
SILENCE_TIMEOUT_SECONDS = 30


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--scenario", action="append", choices=SCENARIOS, help="default: every scenario")
    add_argument("--seed", type=int, default=1, help="selects the order and duration of faults")
    add_argument("--duration", type=float, help="overrides the seconds of fault injection")
    add_argument("--faults", nargs="+", help="overrides the FaultInjector methods")
    add_argument("--operator-count", type=int, help="overrides the threads that change regions")
    add_argument("--idle-faults", nargs="+", help="overrides the faults after the load")
    add_argument("--region-count", type=int, help="overrides the region count; at least 2000")
    add_argument("--bench-rate", type=int, help="overrides the operations/s of `torpor bench`")
    add_argument("--recorder-rate", type=int, default=1500, help="recorded operations/s")
    add_argument("--contended-client-count", type=int, default=24, help="closed-loop clients")
    add_argument("--output-directory", type=Path, default=Path("target/audit"))
    add_argument("--keep-data", action="store_true", help="keeps the nodes' data directories")
    add_argument("--check", type=Path, metavar="RUN_DIRECTORY", help="checks an existing history")
    add_argument("--self-test", type=Path, metavar="RUN_DIRECTORY", help="checks corrupted copies")
    return parser.parse_args()


def enter_network_namespace():
    """Re-executes this script in a new network namespace, which has no external interface."""
    if not os.environ.get(NAMESPACE_VARIABLE):
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_options = ["--user", "--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *user_options, "--net", sys.executable, *sys.argv])
    if subprocess.check_output(["ip", "route"]).strip():
        raise RuntimeError(f"expected an empty network namespace, found {socket.if_nameindex()}")


def read_cpu_seconds(cluster):
    """Returns the idle time of the permitted cores, and the CPU time of the stores."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    idle_ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    metrics = [store.fetch_metrics() for store in cluster.stores]
    store_seconds = sum(samples.get("process_cpu_seconds_total", 0) for samples in metrics)
    return idle_ticks / os.sysconf("SC_CLK_TCK"), store_seconds


def measure_cpu_usage(cluster, duration):
    idle_before, stores_before = read_cpu_seconds(cluster)
    time.sleep(duration)
    idle_after, stores_after = read_cpu_seconds(cluster)
    core_count = len(os.sched_getaffinity(0))
    cluster.record_event(
        "cpu",
        core_count=core_count,
        busy_percent=round(100 - 100 * (idle_after - idle_before) / duration / core_count),
        store_cores=round((stores_after - stores_before) / duration, 1),
        load_average=round(os.getloadavg()[0]),
    )


def count_region_messages(cluster):
    metrics = [store.fetch_metrics() for store in cluster.stores]
    return sum(samples["torpor_region_messages_total"] for samples in metrics)


def measure_silence(cluster, has_feeds):
    """Records idle intervals until one has no region message."""
    deadline = time.monotonic() + SILENCE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        count_before = count_region_messages(cluster)
        traffic = cluster.measure_store_traffic(SILENCE_WINDOW_SECONDS)
        message_count = count_region_messages(cluster) - count_before
        traffic.update(region_message_count=message_count, has_feeds=has_feeds)
        cluster.record_event("silence", **traffic)
        if not message_count:
            return


def measure_fault_silence(cluster, injector, fault_name):
    """Counts the region messages during a fault, after its elections have had 7 s to finish."""
    injector.inject_fault(fault_name)
    time.sleep(2.5)
    count_before = count_region_messages(cluster)
    # Exceeds the leader return delay of 5 s, so that a repeated leader transfer is counted.
    time.sleep(7)
    message_count = count_region_messages(cluster) - count_before
    cluster.record_event("fault_silence", fault=fault_name, region_message_count=message_count)
    cluster.clear_faults()
    time.sleep(9)


def start_polling(cluster, function):
    def poll_until_finished():
        while cluster.phase != "finished":
            function()
            time.sleep(0.1)

    thread = threading.Thread(target=poll_until_finished, daemon=True)
    thread.start()
    return thread


def record_scenario(binary, scenario, arguments, run_directory):
    cluster = Cluster(binary, run_directory, scenario.node_options, scenario.region_count)
    processes, threads = [], []

    def start_process(name, command):
        with (run_directory / f"{name}.log").open("w") as log_file:
            command = [str(argument) for argument in command]
            processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        return processes[-1]

    def start_recorder(role, rate=0):
        script = SOURCE_DIRECTORY / SCRIPT_BY_ROLE.get(role, "recorder.py")
        return start_process(role, [sys.executable, script, run_directory, role, rate])

    def start_bench():
        workload_file = run_directory / "workload.toml"
        workload_file.write_text(BENCH_WORKLOAD)
        options = (
            f"--endpoints {cluster.endpoints} --allow-remote --verbose --duration 24h --timeout 3s "
            f"--rate {scenario.bench_rate} --ranges {scenario.region_count} --workload"
        )
        return start_process("bench", [binary, "bench", *options.split(), workload_file])

    def update_settings(**fields):
        store = cluster.stores[0]
        request = admin_messages.Settings(**fields, request_ts=store.fetch_timestamp(30))
        store.admin.UpdateSettings(request, timeout=30)

    try:
        cluster.create_nodes(scenario.store_count)
        has_operators = scenario.operator_count > 0
        update_settings(balancing=has_operators, merging=has_operators)
        update_settings(**scenario.settings)
        threads.append(start_polling(cluster, cluster.refresh_readiness))
        threads.append(start_polling(cluster, cluster.refresh_node_ids))
        start_recorder("setup").wait(60)
        bench = start_bench() if scenario.bench_rate else None
        cluster.set_phase("load")
        stream_recorders = [start_recorder(role) for role in ("feeds", "add_feed", "watches")]
        load_recorders = [
            start_recorder("unary", arguments.recorder_rate * 0.25),
            start_recorder("batch", arguments.recorder_rate * 0.75),
            start_recorder("contended", arguments.contended_client_count),
            start_recorder("adds", arguments.recorder_rate * 0.1),
        ]
        for index in range(scenario.operator_count):
            seed = arguments.seed * 100 + index
            threads.append(threading.Thread(target=change_regions, args=(cluster, seed)))
            threads[-1].start()
        time.sleep(WARM_UP_SECONDS / 2)
        measure_cpu_usage(cluster, WARM_UP_SECONDS / 2)
        injector = FaultInjector(cluster, arguments.seed)
        injector.run_faults(scenario.faults, scenario.duration)

        cluster.begin_fault("none", [])
        cluster.set_phase("drain")
        if bench:
            if bench.poll() is not None:
                cluster.record_event("bench_exit", status=bench.returncode)
            bench.kill()
        for recorder in load_recorders:
            recorder.wait(90)
        cluster.clear_faults()
        cluster.wait_until_ready()
        update_settings(balancing=False, merging=False)
        measure_silence(cluster, has_feeds=True)
        for name in scenario.idle_faults:
            measure_fault_silence(cluster, injector, name)

        cluster.set_phase("final")
        cluster.kill_nodes(cluster.nodes)
        cluster.clear_faults()
        cluster.wait_until_ready()
        start_recorder("final").wait(90)
        cluster.set_phase("finished")
        for recorder in stream_recorders:
            recorder.wait(60)
        measure_silence(cluster, has_feeds=False)
    finally:
        cluster.phase = "finished"
        for process in processes:
            process.kill()
            process.wait()
        for thread in threads:
            thread.join()
        cluster.destroy_nodes()
        if not arguments.keep_data:
            shutil.rmtree(run_directory / "data", ignore_errors=True)


def run_audit(arguments):
    """Returns whether every check passed."""
    if arguments.check:
        return check_run(arguments.check)
    if arguments.self_test:
        return run_self_test(arguments.self_test)
    binary = shutil.which(os.environ.get("TORPOR_BINARY", ""))
    if not binary:
        raise RuntimeError("TORPOR_BINARY must be the path of an executable")
    enter_network_namespace()
    overrides = {
        field.name: value
        for field in dataclasses.fields(Scenario)
        if (value := getattr(arguments, field.name, None)) is not None
    }
    results = []
    for name in arguments.scenario or SCENARIOS:
        run_name = f"{time.strftime('%Y%m%d-%H%M%S')}-{name}-{arguments.seed}"
        run_directory = arguments.output_directory.resolve() / run_name
        run_directory.mkdir(parents=True)
        (run_directory / "arguments.txt").write_text(" ".join(sys.argv[1:]) + "\n")
        scenario = dataclasses.replace(SCENARIOS[name], **overrides)
        record_scenario(binary, scenario, arguments, run_directory)
        results.append(check_run(run_directory))
    return all(results)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(0 if run_audit(parse_arguments()) else 1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
