#!/usr/bin/env python3
"""Restores a large backup amid power losses, and compares replicas, reads and feeds with its rows.

The exit status is 1 after a violation.
"""

import argparse
import collections
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed import BINARY, Testbed, enter_namespaces

MINIO_ADDRESS = "127.0.0.1:9000"
S3_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "restore",
    "AWS_SECRET_ACCESS_KEY": "restore-secret",
    "AWS_ENDPOINT_URL": f"http://{MINIO_ADDRESS}",
    "AWS_REGION": "us-east-1",
}
VALUE_SIZES = [0, 20, 200, 200, 1000, 1000, 5000]
FAULTS = ["power", "power", "all_power", "kill", "sync_kill", "pause", "isolate"]
RESTORE_TIMEOUT_SECONDS = 600
READ_ROW_COUNT = 50


def format_key(index):
    return f"row/{index:08}"


def summarize_row(row):
    return zlib.crc32(row["value"].encode()), row.get("expires_at_ms")


def generate_rows(generator, indexes, has_deadlines):
    for index in indexes:
        size = 300_000 if generator.random() < 0.0005 else generator.choice(VALUE_SIZES)
        row = {"key": format_key(index), "value": generator.randbytes(size // 4).hex() * 2}
        if has_deadlines and generator.random() < 0.1:
            row["expires_at_ms"] = int(time.time() * 1000) + 86_400_000 + index
        yield row


def create_backup(options, directory, location):
    """Takes a full backup and an increment. Returns the summary of each row, by key."""
    generator, expected_rows = random.Random(options.seed), {}

    def run_at_source(*arguments, stdin=None):
        command = [options.source_binary, *map(str, arguments)]
        pipes = {"input": stdin, "stdout": subprocess.DEVNULL}
        subprocess.run(command, cwd=directory, env=S3_ENVIRONMENT, text=True, check=True, **pipes)

    run_at_source("cluster", "up", "--detach", "--memory", "512MB", "--workers", "2")
    try:
        for indexes in (range(options.row_count), range(0, options.row_count, 37)):
            rows = list(generate_rows(generator, indexes, options.source_binary == BINARY))
            expected_rows |= {row["key"]: summarize_row(row) for row in rows}
            (directory / "rows.jsonl").write_text("".join(json.dumps(it) + "\n" for it in rows))
            run_at_source("import", "rows.jsonl", "--timeout", "60s")
            if indexes.step > 1:
                run_at_source("delete", "--yes", "--prefix", prefix := format_key(1000)[:-3])
                expected_rows = {k: v for k, v in expected_rows.items() if prefix not in k}
            run_at_source("backup", location, "--timeout", "60s")
    finally:
        run_at_source("cluster", "down")
        shutil.rmtree(directory / "torpor-data")
    return expected_rows


class RestoreRun:
    def __init__(self, options, testbed):
        self.options, self.testbed = options, testbed
        self.generator = random.Random(options.seed)
        self.is_restoring = True
        self.violations, self.reads, self.counts = [], [], collections.Counter()

    def start_command(self, *arguments):
        command = [BINARY, *map(str, arguments), "--json", "--endpoints", self.testbed.endpoints]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen(command, env=S3_ENVIRONMENT, **pipes)

    def restart_nodes(self):
        for node in self.testbed.nodes:
            node.set_sync_faults()
            if node.process and not node.is_running():
                self.violations.append(f"{node.name} has exited with {node.process.returncode}")
            if not node.is_running():
                node.start_process()

    def inject_fault(self, name, store):
        testbed, generator = self.testbed, self.generator
        if name == "sync_kill":
            store.set_sync_faults(kill_countdown=generator.randint(1, 4), kill_pattern="engine")
            time.sleep(2)
        if name in ("power", "sync_kill"):
            store.cut_power()
        elif name == "all_power":
            for node in testbed.nodes:
                node.send_signal(signal.SIGKILL)
            for node in testbed.nodes:
                node.cut_power()
        elif name == "kill":
            store.kill_process()
        elif name == "pause":
            store.send_signal(signal.SIGSTOP)
        else:
            testbed.set_cuts([(store, node) for node in testbed.nodes if node is not store])
        time.sleep(generator.uniform(0.2, 3))
        store.send_signal(signal.SIGCONT)
        testbed.set_cuts([])
        self.restart_nodes()

    def inject_faults(self):
        while self.is_restoring:
            time.sleep(self.generator.uniform(0.3, 2.5))
            name = self.generator.choice(FAULTS)
            self.counts[name] += 1
            self.inject_fault(name, self.generator.choice(self.testbed.stores))

    def choose_key(self):
        return format_key(self.generator.randrange(self.options.row_count))

    def change_regions(self):
        while self.is_restoring:
            target = ["--to", self.generator.choice(self.testbed.stores).id]
            commands = [["split"], ["merge"], ["transfer-leader", *target], ["move", *target]]
            command = self.generator.choice(commands)
            status, *_ = self.testbed.run_command(*command, self.choose_key(), "--timeout", "2s")
            self.counts[command[0]] += status == 0
            time.sleep(0.3)

    def read_snapshots(self):
        while self.is_restoring:
            index = self.generator.randrange(self.options.row_count)
            keys = [*map(format_key, range(index, index + READ_ROW_COUNT))]
            store = self.generator.choice(self.testbed.stores).id
            flags = ["--store", store, "--timeout", "1s"]
            self.reads += self.testbed.run_command("get", *keys, *flags)[1]
            time.sleep(0.05)

    def read_feed(self, process):
        """Returns the changes up to the last checkpoint, as (commit timestamp, key, summary)."""
        changes, resolved_count = [], 0
        for event in map(json.loads, process.stdout):
            if event["type"] == "resolved":
                resolved_count, self.resolved_ts = len(changes), int(event["ts"])
            for it in event.get("changes", ()):
                summary = None if it["value"] is None else summarize_row(it)
                changes.append((int(event["commit_ts"]), it["key"], summary))
        return changes[:resolved_count]

    def restore_backup(self, location):
        deadline = time.monotonic() + RESTORE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.counts["restore_runs"] += 1
            process = self.start_command("restore", location)
            try:
                _, error = process.communicate(timeout=self.generator.expovariate(1 / 15))
            except subprocess.TimeoutExpired:
                process.kill()
                _, error = process.communicate()
            # A killed run can have completed the restore. The comparisons verify that.
            if process.returncode == 0 or "is not empty" in error:
                return
            if (
                process.returncode > 0
                and "run it again to resume" not in error
                and "[unavailable]" not in error
            ):
                self.violations.append(f"restore: {error}")
                return
        self.violations.append("the restore has not finished")

    def compare_rows(self, source, expected, actual):
        keys = sorted(key for key in {*expected, *actual} if expected.get(key) != actual.get(key))
        if keys:
            self.violations.append(
                f"{source}: {len(keys)} keys differ, from {keys[0]} to {keys[-1]}"
            )

    def check_feeds_and_reads(self, expected_rows, live_changes, replayed_changes):
        if live_changes != replayed_changes:
            self.violations.append("the live feed differs from its replay")
        if live_changes != sorted(live_changes, key=lambda it: it[0]):
            self.violations.append("the feed is not in commit order")
        versions = collections.defaultdict(list)
        for commit_ts, key, summary in live_changes:
            versions[key].append((commit_ts, summary))
        self.compare_rows("the feed", expected_rows, {k: v[-1][1] for k, v in versions.items()})
        for row in self.reads:
            visible = [it for it in versions[row["key"]] if it[0] <= int(row["read_ts"])]
            expected = visible[-1] if visible and visible[-1][1] else None
            is_present = row["value"] is not None
            self.counts["present_reads" if is_present else "absent_reads"] += 1
            if expected != ((int(row["commit_ts"]), summarize_row(row)) if is_present else None):
                self.violations.append(
                    f"a read of {row['key']} at {row['read_ts']} differs from the feed"
                )

    def fetch_timestamp(self):
        return int(self.testbed.run_command("get", "a", "b", "--timeout", "60s")[1][0]["read_ts"])

    def run_checks(self, location, expected_rows):
        feed_arguments = [
            "feed",
            "--prefix",
            "row/",
            "--from",
            self.fetch_timestamp(),
            "--timeout",
            "120s",
        ]
        live_feed = self.start_command(*feed_arguments)
        self.resolved_ts = 0
        with ThreadPoolExecutor() as executor:
            live_changes = executor.submit(self.read_feed, live_feed)
            tasks = [
                *map(
                    executor.submit, [self.inject_faults, self.change_regions, self.read_snapshots]
                )
            ]
            try:
                self.restore_backup(location)
                self.is_restoring = False
                for task in tasks:
                    task.result()
                self.inject_fault("all_power", self.testbed.stores[0])
                end_ts, deadline = self.fetch_timestamp(), time.monotonic() + 120
                while self.resolved_ts < end_ts and time.monotonic() < deadline:
                    time.sleep(0.1)
            finally:
                self.is_restoring = False
                live_feed.terminate()
        replayed_changes = self.read_feed(self.start_command(*feed_arguments, "--until", end_ts))
        self.check_feeds_and_reads(expected_rows, live_changes.result(), replayed_changes)
        scan = self.start_command("scan", "--prefix", "row/", "--timeout", "60s")
        rows = {row["key"]: summarize_row(row) for row in map(json.loads, scan.stdout)}
        self.compare_rows("the scan", expected_rows, rows)
        status, findings, error = self.testbed.run_command(
            "verify", "--rate", "200MB", "--timeout", "60s", limit_s=300
        )
        if status:
            self.violations.append(f"verify: {findings[:3]} {error}")
        self.restart_nodes()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--seed", type=int, default=1)
    add_argument("--stores", type=int, default=3)
    add_argument("--row-count", type=int, default=100_000, help="a row has about 1.2 KB")
    add_argument("--s3", action="store_true", help="uses a bucket; needs `minio` on PATH")
    add_argument("--source-binary", default=BINARY, help="takes the backup, without TTLs if set")
    add_argument("--corrupt", action="store_true", help="expects a wrong row, to test the checks")
    add_argument("--output", type=Path, default=Path("target/power-loss"), help="for the logs")
    return parser.parse_args()


def run_test(options, directory):
    location = "s3://backups/full" if options.s3 else str(directory / "backup")
    expected_rows = create_backup(options, directory, location)
    if options.corrupt:
        expected_rows[format_key(0)] = (0, 1)
    store_options = ["--memory", "512MB", "--workers", "2", "--split-bytes", "10MB"]
    settings = {
        "disk_megabytes": 1024,
        "log_directory": options.output,
        "environment": S3_ENVIRONMENT,
    }
    with Testbed(options.stores, (), store_options, **settings) as testbed:
        run = RestoreRun(options, testbed)
        run.run_checks(location, expected_rows)
    print(*run.violations[:10], dict(run.counts), sep="\n")
    print(f"{len(expected_rows)} rows, {len(run.violations)} violations")
    return not run.violations


if __name__ == "__main__":
    options = parse_options()
    enter_namespaces()
    options.output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        minio = None
        if options.s3:
            os.makedirs(f"{directory}/minio/backups")
            credentials = dict(
                zip(
                    ["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"],
                    S3_ENVIRONMENT.values(),
                    strict=False,
                )
            )
            command = [
                shutil.which("minio"),
                "server",
                "--quiet",
                "--address",
                MINIO_ADDRESS,
                f"{directory}/minio",
            ]
            minio = subprocess.Popen(
                command, env={**credentials, "HOME": directory, "MINIO_UPDATE": "off"}
            )
        try:
            sys.exit(0 if run_test(options, Path(directory)) else 1)
        finally:
            if minio:
                minio.kill()
