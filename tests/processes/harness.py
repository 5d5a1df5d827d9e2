"""Drives a local cluster through the `torpor` command, and measures it from /proc."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from google.protobuf.wrappers_pb2 import UInt64Value

BINARY = os.environ.get("TORPOR_BINARY", str(Path("target/release/torpor").resolve()))


def finish(passed, figure):
    print(figure)
    sys.exit(0 if passed else 1)


def require_binary():
    if not os.access(BINARY, os.X_OK):
        finish(False, "no target/release/torpor: run `make build` first")


def enter_network_namespace():
    """Re-executes the script with a private loopback, so that its byte counters see only this cluster."""
    require_binary()
    if not os.environ.get("TEST_IN_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.argv],
            {**os.environ, "TEST_IN_NAMESPACE": "1"},
        )
    set_interface_flags, up_loopback_running = 0x8914, 0x49
    with socket.socket() as control:
        fcntl.ioctl(
            control, set_interface_flags, struct.pack("16sH22x", b"lo", up_loopback_running)
        )


def read_loopback_counters():
    """Returns (bytes, packets) received on the loopback interface."""
    for line in Path("/proc/net/dev").read_text().splitlines():
        if line.strip().startswith("lo:"):
            fields = line.split(":")[1].split()
            return int(fields[0]), int(fields[1])
    raise RuntimeError("no loopback interface")


def encode_integer_fields(values_by_number):
    """Encodes a message of the `Admin` service whose fields are numbered below 16, and positive."""
    return b"".join(
        bytes([number << 3]) + UInt64Value(value=value).SerializeToString()[1:]
        for number, value in values_by_number.items()
    )


def format_key(range_index, suffix):
    return f"bench/{range_index:010d}/{suffix}"


class Cluster:
    def __init__(self, stores=3, regions=1000, options=()):
        self.stores, self.regions, self.options = stores, regions, options

    def __enter__(self):
        enter_network_namespace()
        self.directory = Path(tempfile.mkdtemp(prefix="torpor-test-"))
        self.data_dir = self.directory / "cluster"
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the script timed out"))
        started_at = time.time()
        try:
            with open(self.directory / "up.log", "w") as log:
                subprocess.run(
                    [
                        BINARY,
                        "cluster",
                        "up",
                        "--detach",
                        "--stores",
                        str(self.stores),
                        "--regions",
                        str(self.regions),
                        "--data-dir",
                        str(self.data_dir),
                        *self.options,
                    ],
                    stdout=log,
                    stderr=log,
                    check=True,
                )
        except BaseException:
            print((self.directory / "up.log").read_text()[-2000:])
            self.__exit__()
            raise
        self.startup_s = time.time() - started_at
        self.env = {**os.environ, "TORPOR_ENDPOINTS": ",".join(self.read_manifest()["endpoints"])}
        return self

    def __exit__(self, *_):
        with contextlib.suppress(FileNotFoundError):
            for node in self.list_nodes():
                with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                    if str(self.directory) in Path(f"/proc/{node['pid']}/cmdline").read_text():
                        os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def read_manifest(self):
        return json.loads((self.data_dir / "cluster.json").read_text())

    def list_nodes(self, role=None):
        return [node for node in self.read_manifest()["nodes"] if role in (None, node["role"])]

    def run_command(self, *arguments, stdin=None, check=True):
        """Returns the command's JSON lines, or None if it failed and `check` is false."""
        result = subprocess.run(
            [BINARY, *map(str, arguments), "--json"],
            env=self.env,
            input=stdin,
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            if check:
                raise RuntimeError(f"torpor {arguments[0]}: {result.stderr.strip()[-160:]}")
            return None
        return [json.loads(line) for line in result.stdout.splitlines() if line.strip()]

    def control_node(self, action, node, check=True):
        subprocess.run(
            [BINARY, "cluster", action, node["name"], "--data-dir", str(self.data_dir)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            check=check,
        )

    def start_node(self, node):
        self.control_node("start", node)

    def start_bench(self, duration_s, rate, *options, workload=None):
        """`workload` is the text of a workload file."""
        if workload:
            (self.directory / "workload.toml").write_text(workload)
            options = (*options, "--workload", self.directory / "workload.toml")
        return subprocess.Popen(
            [
                BINARY,
                "bench",
                "--duration",
                f"{duration_s}s",
                "--rate",
                str(rate),
                "--json",
                *map(str, options),
            ],
            env=self.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    def pin_stores(self):
        """Gives each store one core, and this process and its children the remaining cores."""
        cores, stores = sorted(os.sched_getaffinity(0)), self.list_nodes("store")
        for core, store in zip(cores, stores, strict=False):
            subprocess.run(
                ["taskset", "-apc", str(core), str(store["pid"])], capture_output=True, check=True
            )
        os.sched_setaffinity(0, cores[len(stores) :])

    def count_elections(self):
        pages = (
            urllib.request.urlopen(f"http://{node['http_address']}/metrics").read().decode()
            for node in self.list_nodes("store")
        )
        return sum(
            int(float(line.split()[-1]))
            for page in pages
            for line in page.splitlines()
            if line.startswith("torpor_elections_total")
        )

    def read_cpu_seconds(self):
        ticks = 0
        for node in self.list_nodes():
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def read_store_memory_bytes(self):
        pages = sum(
            int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
            for node in self.list_nodes("store")
        )
        return pages * os.sysconf("SC_PAGE_SIZE")

    def measure_idle_cost(self, duration_s):
        """Returns (cores, bytes per second, packets per second) for the whole cluster."""
        before = (self.read_cpu_seconds(), *read_loopback_counters())
        time.sleep(duration_s)
        after = (self.read_cpu_seconds(), *read_loopback_counters())
        return tuple((end - start) / duration_s for start, end in zip(before, after, strict=False))


def read_bench_report(process):
    output = process.communicate()[0]
    if not output.strip():
        raise RuntimeError(f"torpor bench printed nothing and exited {process.returncode}")
    return json.loads(output)


class Feed:
    """Reads `torpor feed`, and measures lag and ordering violations against this machine's clock."""

    def __init__(self, cluster, *arguments):
        self.command, self.env = [BINARY, "feed", "--json", *arguments], cluster.env
        self.resolved_ts, self.commit_ts, self.max_lag_s, self.violations, self.changes = (
            0,
            0,
            0.0,
            [],
            [],
        )

    def __enter__(self):
        self.process = subprocess.Popen(
            self.command, env=self.env, stdout=subprocess.PIPE, text=True
        )
        threading.Thread(target=self._read_lines, daemon=True).start()
        if not wait_until(lambda: self.resolved_ts and self.get_lag_s() < 3, 60):
            self.process.kill()
            raise RuntimeError("the feed published no recent resolved timestamp within 60 s")
        self.max_lag_s = 0.0
        return self

    def __exit__(self, *_):
        self.max_lag_s = max(self.max_lag_s, self.get_lag_s())
        self.process.kill()

    def get_lag_s(self):
        return time.time() - (self.resolved_ts >> 18) / 1000

    def _read_lines(self):
        for line in self.process.stdout:
            event = json.loads(line)
            if event["type"] == "resolved":
                if int(event["ts"]) < self.resolved_ts:
                    self.violations.append("resolved timestamp moved backward")
                if self.resolved_ts:
                    self.max_lag_s = max(self.max_lag_s, self.get_lag_s())
                self.resolved_ts = int(event["ts"])
                if self.get_lag_s() < -0.3:
                    self.violations.append("resolved timestamp is ahead of the clock")
            elif event["type"] == "txn":
                if int(event["commit_ts"]) <= self.resolved_ts:
                    self.violations.append("commit at or below a published resolved timestamp")
                if int(event["commit_ts"]) <= self.commit_ts:
                    self.violations.append("transactions out of commit order")
                self.commit_ts = int(event["commit_ts"])
                self.changes += [
                    (change.get("key"), change.get("value")) for change in event["changes"]
                ]


def wait_until(predicate, timeout_s):
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False
