#!/usr/bin/env python3
"""Audits adds, expiry, watches, the Kafka sink and backups of $TORPOR_BINARY under load and faults.

The exit status is 1 after a violation, and 2 if the audit itself failed.
"""

import argparse
import dataclasses
import os
import shutil
import signal
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import keyspace
import scenarios
from cluster import Cluster, wait_until
from features.checkers import check_run
from features.commands import INCREMENT_URL, LOG_URL, Commands
from features.records import GROUP_PREFIXES, REFERENCE_FEED, SHARD_COUNTS_BY_FORMAT, is_audited
from features.self_test import run_self_test
from history import load_records
from run import (
    BENCH_WORKLOAD,
    SOURCE_DIRECTORY,
    enter_network_namespace,
    measure_cpu_usage,
    start_polling,
)
from scenarios import FaultInjector, Scenario, change_regions

# This namespace's own address on the link to the first node. Partitions do not affect it.
MINIO_ADDRESS = "10.77.1.1:9000"
# The longest TTL is 15 s. A restart can add the duration of an outage.
EXPIRY_TIMEOUT_SECONDS = 60
DELIVERY_SECONDS = 10
SHARED_SETTINGS = {"bench_rate": 2000, "duration": 80}
SCENARIOS = {
    "crashes": Scenario([*scenarios.PROCESS_FAULTS, "flap_links"], **SHARED_SETTINGS),
    "partitions": Scenario(scenarios.PARTITION_FAULTS, **SHARED_SETTINGS),
    "long-outages": Scenario(["pause_each_store", "isolate_each_zone"], **SHARED_SETTINGS),
    "old-disks": Scenario(scenarios.SCENARIOS["old-disks"].faults, **SHARED_SETTINGS),
    "overlapping-faults": Scenario(
        ["overlap_faults"] * 3 + ["remove_isolated_store", "kill_every_node"],
        settings={"history-retention": "5s"},
        **scenarios.REGION_CHANGE_SETTINGS | SHARED_SETTINGS,
    ),
}


class OutageInjector(FaultInjector):
    """Its faults outlast the 10 s after which another store continues a change log."""

    def pause_each_store(self, _victim):
        for store in self.generator.sample(self.cluster.stores, 3):
            self.cluster.pause_nodes([store])
            self.sleep_between(12, 16)
            self.cluster.restore_nodes([store])
            self.sleep_between(2, 3)

    def isolate_each_zone(self, _victim):
        """The isolated stores still reach MinIO."""
        for store in self.cluster.stores[:3]:
            self.isolate_zone(store)
            time.sleep(8)
            self.cluster.set_packet_loss({})
            self.sleep_between(2, 3)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--scenario", action="append", choices=SCENARIOS, help="default: every scenario")
    add_argument("--seed", type=int, default=1, help="selects the order and duration of faults")
    add_argument("--duration", type=float, help="overrides the seconds of fault injection")
    add_argument("--faults", nargs="+", help="overrides the FaultInjector methods")
    add_argument("--store-count", type=int, help="overrides the store count")
    add_argument("--bench-rate", type=int, help="overrides the operations/s of `torpor bench`")
    add_argument("--recorder-rate", type=int, default=300, help="recorded operations/s")
    add_argument("--output-directory", type=Path, default=Path("target/audit"))
    add_argument("--keep-data", action="store_true", help="keeps the nodes' data and the backups")
    add_argument("--check", type=Path, metavar="RUN_DIRECTORY", help="checks an existing history")
    add_argument("--self-test", type=Path, metavar="RUN_DIRECTORY", help="checks corrupted copies")
    return parser.parse_args()


def configure_object_storage():
    """Gives every child process the endpoint and the credentials of this run's MinIO, and no other."""
    for name in [name for name in os.environ if name.startswith(("AWS_", "MINIO_"))]:
        del os.environ[name]
    os.environ.update(
        dict.fromkeys(["AWS_ACCESS_KEY_ID", "MINIO_ROOT_USER"], "audit"),
        **dict.fromkeys(["AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_PASSWORD"], os.urandom(8).hex()),
        **dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER"], "off"),
        AWS_ENDPOINT_URL=f"http://{MINIO_ADDRESS}",
        AWS_REGION="us-east-1",
    )


class FeatureRun:
    def __init__(self, cluster, scenario, arguments, executor):
        self.cluster, self.scenario, self.arguments = cluster, scenario, arguments
        self.executor = executor
        self.directory = cluster.output_directory
        self.commands = Commands(cluster, arguments.seed)
        self.locations = [LOG_URL, INCREMENT_URL, str(self.directory / "data" / "backup")]

    def start_module(self, module, role, *arguments):
        command = [sys.executable, "-m", f"features.{module}", self.directory, role, *arguments]
        return self.commands.start_process(role, command, cwd=SOURCE_DIRECTORY)

    def configure_cluster(self):
        switch = "on" if self.scenario.operator_count else "off"
        settings = {"balancing": switch, "merging": switch, **self.scenario.settings}
        flags = " ".join(f"--{name} {value}" for name, value in settings.items())
        self.commands.complete_command(f"settings {flags}")
        prefixes = " ".join(f"--prefix {prefix}" for prefix in keyspace.FEED_PREFIXES)
        for name, shard_count in {REFERENCE_FEED: 1, **SHARD_COUNTS_BY_FORMAT}.items():
            line = f"feed create {name} {prefixes} --shards {shard_count} --shard-by key"
            self.commands.complete_command(line)

    def list_tasks(self):
        """Yields each function that runs until the load ends, with its arguments."""
        commands, brokers = self.commands, (self.directory / "brokers.txt").read_text()
        bucket_directory = self.directory / "data" / "minio" / "backups"
        bucket_directory.mkdir(parents=True)
        command = ["minio", "server", "--address", MINIO_ADDRESS, bucket_directory.parent]
        yield commands.restart_server, "minio", command
        yield commands.pause_server, self.broker_process
        yield (commands.run_log_backup,)
        yield from ((commands.run_incremental_backups, it) for it in self.locations[1:])
        for topic, shard_count in SHARD_COUNTS_BY_FORMAT.items():
            yield from ((commands.run_sink, brokers, topic, shard) for shard in range(shard_count))
        for index in range(self.scenario.operator_count):
            yield change_regions, self.cluster, self.arguments.seed * 100 + index

    def start_bench(self):
        (self.directory / "workload.toml").write_text(BENCH_WORKLOAD)
        line = (
            f"bench --allow-remote --duration 1h --timeout 3s --rate {self.scenario.bench_rate} "
            f"--ranges {self.scenario.region_count} --workload {self.directory / 'workload.toml'}"
        )
        return self.commands.start_command("bench", line)

    def run_faults(self):
        cluster, commands = self.cluster, self.commands
        self.broker_process = self.start_module("kafka", "brokers")
        wait_until((self.directory / "brokers.txt").exists, 60, "the Kafka brokers")
        cluster.set_phase("load")
        self.observers = [
            self.start_module("recorder", "feed", 0),
            self.start_module("recorder", "watches", 1),
            self.start_module("kafka", "consumer"),
        ]
        self.watch_futures = [
            self.executor.submit(commands.record_watch, f"command-{index}", prefixes)
            for index, prefixes in enumerate([GROUP_PREFIXES[:2], ["audit/c/", "audit/r/1"]])
        ]
        bench = self.start_bench()
        load = self.start_module("recorder", "load", self.arguments.recorder_rate)
        futures = [self.executor.submit(*task) for task in self.list_tasks()]
        measure_cpu_usage(cluster, 8)
        injector = OutageInjector(cluster, self.arguments.seed)
        injector.run_faults(self.scenario.faults, self.scenario.duration)
        cluster.begin_fault("none", [])
        cluster.set_phase("drain")
        bench.kill()
        cluster.wait_until_ready()
        if load.wait(120):
            raise RuntimeError("the load has failed; see load.log")
        for future in futures:
            future.result()

    def export_rows(self, options=""):
        return [row for row in self.commands.export_rows(options) if is_audited(row[0])]

    def record_end(self):
        """Waits for the last expiry, and then gives the consumers time to deliver it."""
        commands, deadline = self.commands, time.monotonic() + EXPIRY_TIMEOUT_SECONDS
        while any(row[2] for row in self.export_rows()) and time.monotonic() < deadline:
            time.sleep(3)
        end_ts = self.cluster.stores[0].fetch_timestamp(30)
        commands.history.write_record("final_rows", rows=self.export_rows(f"--at {end_ts}"))
        deadline = time.monotonic() + DELIVERY_SECONDS
        commands.take_backup(LOG_URL, "--stop")
        for location in self.locations:
            commands.restore_prefix(location)
        time.sleep(max(0, deadline - time.monotonic()))
        commands.history.write_record("end", ts=end_ts)
        for process in [*self.observers, self.broker_process]:
            if process.poll() is not None:
                raise RuntimeError(f"{process.args} has exited with {process.returncode}")

    def restore_clusters(self):
        self.cluster.set_phase("finished")
        self.observers[-1].kill()
        for process in self.observers:
            process.wait(30)
        self.cluster.kill_nodes(self.cluster.nodes)
        batches = load_records(self.directory)["feed"]
        checkpoints = [(batch["ts"], batch["checkpoint"]) for batch in batches[::5]]
        commit_timestamps = [txn[0] for batch in batches for txn in batch["transactions"]]
        generator = self.commands.generator
        for location in (LOG_URL, generator.choice(self.locations[1:])):
            first_ts, last_ts = self.commands.bounds_by_location[location]
            candidates = [ts for ts in commit_timestamps if first_ts < ts <= last_ts] or [last_ts]
            # A transaction lies exactly at the timestamp, or just above it.
            timestamp = max(first_ts, generator.choice(candidates) - generator.randrange(2))
            self.commands.restore_cluster(location, timestamp, checkpoints)


def record_scenario(binary, scenario, arguments, run_directory):
    cluster = Cluster(binary, run_directory, scenario.node_options, scenario.region_count)
    executor, run = ThreadPoolExecutor(32), None
    try:
        cluster.create_nodes(scenario.store_count)
        start_polling(cluster, cluster.refresh_readiness)
        start_polling(cluster, cluster.refresh_node_ids)
        run = FeatureRun(cluster, scenario, arguments, executor)
        run.configure_cluster()
        run.run_faults()
        run.record_end()
        run.restore_clusters()
    finally:
        cluster.phase = "finished"
        if run:
            run.commands.kill_processes()
        cluster.destroy_nodes()
        if not arguments.keep_data:
            shutil.rmtree(run_directory / "data", ignore_errors=True)
    for future in run.watch_futures:
        future.result()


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
    configure_object_storage()
    overrides = {
        field.name: value
        for field in dataclasses.fields(Scenario)
        if (value := getattr(arguments, field.name, None)) is not None
    }
    results = []
    for name in arguments.scenario or SCENARIOS:
        run_name = f"{time.strftime('%Y%m%d-%H%M%S')}-features-{name}-{arguments.seed}"
        run_directory = arguments.output_directory.resolve() / run_name
        run_directory.mkdir(parents=True)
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
