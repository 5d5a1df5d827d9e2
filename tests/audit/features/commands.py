"""Runs `torpor watch`, the sinks, backups and restores, and kills or pauses them and their servers."""

import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

from api import CHANNEL_OPTIONS, grpc, messages, services
from cluster import run_command

from features.records import (
    GROUP_PREFIXES,
    REFERENCE_FEED,
    HistoryFile,
    decode_json_change,
    decode_json_row,
    is_audited,
)

LOG_URL = "s3://backups/log"
INCREMENT_URL = "s3://backups/increments"
COMMAND_TIMEOUT_SECONDS = 180
RESTORE_MARKER_KEY = b"\xff\xfftorpor/restore"
TRANSIENT_ERROR = re.compile(
    r"\[(unavailable|overloaded|outcome_unknown|conflict)]|cannot \w+ s3://.*([Cc]onnection|timed out)"
)
TARGET_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7403,127.0.0.1:7406"
EXPIRY_WAIT_SECONDS = 5


class Commands:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.history = HistoryFile(cluster.output_directory, "commands")
        self.endpoints = ",".join(node.address for node in cluster.nodes)
        self.processes = []
        # The first and the last timestamp that each location has confirmed.
        self.bounds_by_location = {}

    def start_process(self, name, command, **options):
        with (self.cluster.output_directory / f"{name}.log").open("a") as log_file:
            options = {"stdout": log_file, "stderr": log_file, "text": True} | options
            process = subprocess.Popen([*map(str, command)], **options)
        self.processes.append(process)
        return process

    def start_command(self, name, line, endpoints=None, **options):
        arguments = [*line.split(), "--json", "--endpoints", endpoints or self.endpoints]
        return self.start_process(name, [self.cluster.binary, *arguments], **options)

    def kill_processes(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def sleep_under_load(self, min_seconds, max_seconds):
        """Returns whether the load is still running."""
        deadline = time.monotonic() + self.generator.uniform(min_seconds, max_seconds)
        while self.cluster.phase == "load" and time.monotonic() < deadline:
            time.sleep(0.05)
        return self.cluster.phase == "load"

    def interrupt_process(self, process):
        """Kills `process`, or pauses it so that it resumes beside or after its successor."""
        if self.generator.random() < 0.5:
            process.kill()
        else:
            process.send_signal(signal.SIGSTOP)
            delay = self.generator.expovariate(0.7)
            threading.Timer(delay, process.send_signal, [signal.SIGCONT]).start()

    def complete_command(self, line, endpoints=None, kill_count=0):
        """Interrupts the first `kill_count` runs, and repeats the command until it succeeds.

        Returns its JSON lines, or None after it has reported a violation.
        """
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        predecessors = []
        for index in itertools.count():
            process = self.start_command("commands", line, endpoints, **pipes)
            timeout = (
                self.generator.expovariate(1.5) if index < kill_count else COMMAND_TIMEOUT_SECONDS
            )
            try:
                output, error = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                if index >= kill_count:
                    self.history.report_violation("command_timeout", line=line)
                    return None
                self.interrupt_process(process)
                predecessors.append(process)
                continue
            # A predecessor that has resumed must have done its work, or its harm, before the check.
            for predecessor in predecessors:
                predecessor.wait(COMMAND_TIMEOUT_SECONDS)
            status, error = process.returncode, error[-600:]
            self.history.write_record("command", line=line, status=status, error=error)
            if status == 0:
                return [*map(json.loads, output.splitlines())]
            # An earlier run has completed the restore. The caller's comparison verifies that.
            if index and line.startswith("restore") and "is not empty" in error:
                return []
            # Of two concurrent runs, either one can be refused.
            is_transient = predecessors or TRANSIENT_ERROR.search(error)
            if not is_transient or time.monotonic() > deadline:
                self.history.report_violation("command_failed", line=line, error=error)
                return None
            predecessors = []
            time.sleep(0.3)

    def record_watch(self, stream, prefixes):
        process = self.start_command(stream, f"watch {' '.join(prefixes)}", stdout=subprocess.PIPE)
        for prefix in prefixes:
            self.history.write_record("watch", stream=stream, prefix=prefix, event="add")
        for event in map(json.loads, process.stdout):
            fields = {"stream": stream, "prefix": event["prefix"], "event": event["type"]}
            if event["type"] == "row":
                fields["row"] = decode_json_row(event)
            elif event["type"] == "synced":
                fields["ts"] = int(event["ts"])
            elif event["type"] == "txn":
                fields |= {
                    "ts": int(event["commit_ts"]),
                    "continued": event.get("continued", False),
                }
                fields["changes"] = [*map(decode_json_change, event["changes"])]
            self.history.write_record("watch", **fields)
        if process.wait() != -signal.SIGKILL:
            self.history.report_violation("watch_exit", stream=stream, status=process.returncode)

    def run_sink(self, brokers, topic, shard):
        """Replaces the sink after a SIGKILL, or while it is paused. A paused one resumes later."""
        line = f"feed sink {topic} kafka://{brokers}/{topic} --shard {shard} --format {topic}"
        name = f"sink-{topic}-{shard}"
        process = self.start_command(name, f"{line} --timeout 90s")
        while self.sleep_under_load(4, 20):
            if process.poll() is not None:
                self.history.report_violation("sink_exit", sink=name, status=process.returncode)
            process.send_signal(self.generator.choice([signal.SIGKILL, signal.SIGSTOP]))
            previous_process = process
            process = self.start_command(name, f"{line} --timeout 90s")
            self.sleep_under_load(0.2, 3)
            previous_process.send_signal(signal.SIGCONT)

    def pause_process(self, process):
        process.send_signal(signal.SIGSTOP)
        self.sleep_under_load(1, 7)
        process.send_signal(signal.SIGCONT)

    def pause_server(self, process):
        while self.sleep_under_load(10, 30):
            self.pause_process(process)

    def restart_server(self, name, command):
        process = self.start_process(name, command)
        while self.sleep_under_load(10, 30):
            if self.generator.random() < 0.5:
                self.pause_process(process)
            else:
                process.kill()
                self.sleep_under_load(1, 7)
                process = self.start_process(name, command)

    def take_backup(self, location, options="", kill_count=0):
        if output := self.complete_command(f"backup {location} {options}", kill_count=kill_count):
            self.record_backup(location, output)

    def record_backup(self, location, output):
        timestamp = int(output[-1]["ts"])
        first_ts, _ = self.bounds_by_location.get(location, (timestamp, None))
        self.bounds_by_location[location] = (first_ts, timestamp)

    def run_log_backup(self):
        """Starts the change log amid the faults, and then restores its prefixes beside the load."""
        self.sleep_under_load(5, 15)
        self.take_backup(LOG_URL, "--continuous", kill_count=2)
        while self.sleep_under_load(2, 6):
            if self.generator.random() < 0.1:
                self.take_backup(LOG_URL, "--stop")
                self.sleep_under_load(0, 1)
                self.take_backup(LOG_URL, "--continuous", kill_count=1)
            if output := self.complete_command(f"restore {LOG_URL} --dry-run"):
                self.record_backup(LOG_URL, output)
                self.restore_prefix(LOG_URL)

    def run_incremental_backups(self, location):
        while self.sleep_under_load(3, 12):
            self.take_backup(location, "--keep-history 1h", self.generator.randrange(3))

    def choose_timestamp(self, location):
        first_ts, last_ts = self.bounds_by_location[location]
        return self.generator.choice([last_ts, *[self.generator.randint(first_ts, last_ts)] * 2])

    def export_rows(self, options, endpoints=None):
        output = self.complete_command(f"export {options}", endpoints)
        return [*map(decode_json_row, output or [])]

    def restore_prefix(self, location, timestamp=None):
        timestamp = timestamp or self.choose_timestamp(location)
        prefix = self.generator.choice(["audit/", "audit/r/0", *GROUP_PREFIXES[:2]])
        target_prefix = f"copy/{os.urandom(4).hex()}/"
        line = (
            f"restore {location} --at {timestamp} --prefix {prefix} --into-prefix {target_prefix}"
        )
        if self.complete_command(line, kill_count=self.generator.randrange(3)) is None:
            return
        rows = self.export_rows(f"--prefix {target_prefix}")
        rows = [[key.replace(target_prefix, prefix), *fields] for key, *fields in rows]
        fields = {"ts": timestamp, "prefix": prefix, "expired_before_ms": time.time() * 1000}
        self.history.write_record("restore", location=location, rows=rows, **fields)

    def control_target(self, *arguments):
        data_directory = self.cluster.output_directory / "data" / "target"
        run_command(self.cluster.binary, "cluster", *arguments, "--data-dir", data_directory)

    def restart_target_node(self):
        time.sleep(self.generator.uniform(0.5, 3))
        name = f"{self.generator.choice(['store', 'placement'])}-{self.generator.randint(1, 3)}"
        self.control_target("kill", name)
        time.sleep(1)
        self.control_target("start", name)

    def restore_cluster(self, location, timestamp, checkpoints):
        """Restores into a new cluster, while the command and one of that cluster's nodes are killed."""
        self.control_target("up", "--detach", "--memory", "512MB", "--workers", "2")
        try:
            # The restored history retention can be shorter than this check.
            self.complete_command("feed create hold", TARGET_ENDPOINTS)
            with grpc.insecure_channel("127.0.0.1:7400", CHANNEL_OPTIONS) as channel:
                client = services.TorporStub(channel)
                start_ts = client.GetTimestamp(messages.GetTimestampRequest(), timeout=30).timestamp
                (thread := threading.Thread(target=self.restart_target_node)).start()
                line = f"restore {location} --at {timestamp}"
                output = self.complete_command(line, TARGET_ENDPOINTS, kill_count=2)
                thread.join()
                if output is not None:
                    end_ts = find_restore_end(client, start_ts)
                    fields = {"location": location, "ts": timestamp}
                    feed_state = output[-1]["feeds"][REFERENCE_FEED] if output else "unknown"
                    self.record_restored_cluster(fields, end_ts, feed_state, checkpoints)
        finally:
            self.control_target("down")
            shutil.rmtree(self.cluster.output_directory / "data" / "target")

    def record_restored_cluster(self, fields, end_ts, feed_state, checkpoints):
        expiry_deadline = time.monotonic() + EXPIRY_WAIT_SECONDS
        rows = [
            row
            for row in self.export_rows(f"--at {end_ts}", TARGET_ENDPOINTS)
            if is_audited(row[0])
        ]
        self.history.write_record("restore", rows=rows, prefix="", expired_before_ms=0, **fields)
        line = f"feed --name {REFERENCE_FEED} --old-values --until {end_ts}"
        starts = [(None, line)]
        # A checkpoint of the old cluster is refused if it precedes a restart of every node.
        starts += [(ts, f"{line} --from {text}") for ts, text in checkpoints if ts <= fields["ts"]][
            -1:
        ]
        for from_ts, line in starts:
            process = self.start_command("commands", line, TARGET_ENDPOINTS, stdout=subprocess.PIPE)
            events = map(json.loads, process.communicate(timeout=60)[0].splitlines())
            changes = [
                [*map(decode_json_change, it["changes"])] for it in events if "changes" in it
            ]
            result = {"from_ts": from_ts, "transactions": changes, "status": process.returncode}
            self.history.write_record("restored_feed", state=feed_state, **fields, **result)
        time.sleep(max(0, expiry_deadline - time.monotonic()))
        overdue_ms = (time.time() - EXPIRY_WAIT_SECONDS) * 1000
        rows = self.export_rows("--prefix audit/", TARGET_ENDPOINTS)
        later_fields = {**fields, "prefix": "audit/", "expired_before_ms": time.time() * 1000}
        self.history.write_record("restore", rows=rows, is_repetition=True, **later_fields)
        for key, _, deadline, _ in rows:
            if deadline and deadline < overdue_ms:
                self.history.report_violation("restored_key_never_expired", key=key, **fields)


def find_restore_end(client, start_ts):
    """Returns the timestamp at which the restore deleted its marker. No key expires before it."""
    request = messages.FeedRequest(prefixes=[RESTORE_MARKER_KEY], from_ts=start_ts)
    for response in client.Feed(request, timeout=60, wait_for_ready=True):
        for event in response.events:
            if event.HasField("txn") and not event.txn.changes[0].HasField("value"):
                return event.txn.commit_ts
    raise RuntimeError("the feed of the restore's marker has ended")
