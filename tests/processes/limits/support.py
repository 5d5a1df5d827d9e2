"""Shared by the scripts in this directory: a local cluster in a private network namespace, and gRPC stubs."""

import contextlib
import fcntl
import itertools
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from grpc_caller import create_stub
from harness import BINARY, wait_until
from torpor import Client
from torpor.v1 import torpor_pb2 as pb
from torpor.v1 import torpor_pb2_grpc as pb_grpc

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
# The watchdog ends the run when the nodes together exceed this resident size.
MAX_TOTAL_RSS_BYTES = 14 << 30
FAILING_SYNC_SOURCE = r"""
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call_number, int descriptor) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && !fnmatch(PATH_PATTERN, path, 0)
        && !access(FLAG_PATH, F_OK)) {
        errno = ERROR_NUMBER;
        return -1;
    }
    return syscall(call_number, descriptor);
}
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
"""


def enter_namespaces():
    """Re-executes the script with a private loopback interface and a private mount table."""
    if not os.environ.get("STRESS_IN_NAMESPACE"):
        environment = {**os.environ, "STRESS_IN_NAMESPACE": "1"}
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", sys.executable, "-u", *sys.argv], environment
        )
    set_interface_flags, up_loopback_running = 0x8914, 0x49
    with socket.socket() as control:
        fcntl.ioctl(
            control, set_interface_flags, struct.pack("16sH22x", b"lo", up_loopback_running)
        )


def finish(has_bug, expected, actual):
    print(f"expected: {expected}; actual: {actual}", flush=True)
    sys.exit(1 if has_bug else 0)


def read_status_bytes(pid, field):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith(field + ":"):
                return int(line.split()[1]) << 10
    return 0


def get_error_code(error):
    return dict(error.trailing_metadata() or ()).get("torpor-error-code", error.code().name)


def build_put(key, value):
    return pb.Mutation(put=pb.Mutation.Put(key=key, value=value))


def build_delete(key):
    return pb.Mutation(delete=pb.Mutation.Delete(key=key))


def limit_client_link(cluster, rate):
    """Shapes only what the nodes' client ports send."""
    limit_ports([("sport", node["address"]) for node in cluster.list_nodes()], rate)


def limit_peer_links(cluster, rate):
    """Both directions of all stores' peer ports share `rate`."""
    stores = cluster.list_nodes("store")
    limit_ports(
        [(field, it["peer_address"]) for it in stores for field in ("sport", "dport")], rate
    )


def limit_ports(matches, rate):
    """Shapes the packets with any (port field, address) of `matches`, with a queue of 100 ms."""
    commands = [
        "ip link set lo mtu 1500 gso_max_size 3000",
        "tc qdisc add dev lo root handle 1: htb default 9",
        "tc class add dev lo parent 1: classid 1:9 htb rate 20gbit quantum 60000",
        "tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500",
        f"tc qdisc add dev lo parent 1:1 tbf rate {rate} burst 32k latency 100ms",
    ]
    commands += [
        f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {address.split(':')[1]} "
        "0xffff flowid 1:1"
        for field, address in matches
    ]
    subprocess.run(" && ".join(commands), shell=True, check=True)


class Cluster:
    def __init__(self, regions=1, memory="256MB", options=(), config=None, store_disk_size=None):
        self.options = ["--regions", str(regions), "--memory", memory, "--workers", "2", *options]
        self.config, self.store_disk_size, self.mounts, self.children = (
            config,
            store_disk_size,
            [],
            [],
        )

    def __enter__(self):
        enter_namespaces()
        self.directory = Path(tempfile.mkdtemp(prefix="stress-"))
        self.data_dir = self.directory / "cluster"
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            if self.config:
                (self.directory / "node.toml").write_text(self.config)
                self.options += ["--config", str(self.directory / "node.toml")]
            self._start_nodes()
            if self.store_disk_size:
                self._move_stores_to_small_disks()
        except BaseException:
            self.__exit__()
            raise
        self.endpoints = self.read_manifest()["endpoints"]
        self.env = {**os.environ, "TORPOR_ENDPOINTS": ",".join(self.endpoints)}
        threading.Thread(target=self._enforce_memory_limit, daemon=True).start()
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
        self.kill_nodes()
        time.sleep(0.3)
        for path in self.mounts:
            subprocess.run(["umount", "-l", path])
        shutil.rmtree(self.directory, ignore_errors=True)

    def _start_nodes(self):
        subprocess.run(
            [BINARY, "cluster", "up", "--detach", "--data-dir", self.data_dir, *self.options],
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def _move_stores_to_small_disks(self):
        """Gives each store its own tmpfs of `store_disk_size`, while the cluster is stopped."""
        subprocess.run(
            [BINARY, "cluster", "down", "--data-dir", self.data_dir],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        for node in self.list_nodes("store"):
            path, original = Path(node["data_dir"]), self.directory / node["name"]
            path.rename(original)
            path.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={self.store_disk_size}", "tmpfs", path],
                check=True,
            )
            self.mounts.append(path)
            subprocess.run(["cp", "-a", f"{original}/.", path], check=True)
        self._start_nodes()

    def move_to_small_disk(self, node, name, size):
        """Restarts `node` with the entry `name` of its data directory on a tmpfs of `size`."""
        self.control_node("stop", node["name"])
        path, original = Path(node["data_dir"], name), self.directory / node["name"]
        path.rename(original)
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mounts.append(path)
        subprocess.run(["cp", "-a", f"{original}/.", path], check=True)
        self.control_node("start", node["name"]).check_returncode()

    def preload_library(self, source, *options):
        """Compiles the C `source` for the nodes that start from now on. Returns its FLAG_PATH."""
        library, flag_path = self.directory / "preload.so", self.directory / "preload_flag"
        options = [*options, f'-DFLAG_PATH="{flag_path}"']
        command = ["gcc", "-shared", "-fPIC", *options, "-o", library, "-xc", "-"]
        subprocess.run(command, input=source, text=True, check=True)
        self.env["LD_PRELOAD"] = str(library)
        return flag_path

    def fail_engine_syncs(self, path_pattern, error_number):
        """Fails the first store's syncs of `path_pattern`, and writes until a flush has failed.

        Returns a file whose removal ends the fault.
        """
        options = [f"-DERROR_NUMBER={error_number}", f'-DPATH_PATTERN="{path_pattern}"']
        flag_path = self.preload_library(FAILING_SYNC_SOURCE, *options)
        store = self.list_nodes("store")[0]
        self.move_to_small_disk(store, "engine", "200M")

        def is_store_ready():
            with contextlib.suppress(OSError):
                return urllib.request.urlopen(f"http://{store['http_address']}/readyz")

        assert wait_until(is_store_ready, 60), "the store has not started"
        flag_path.touch()

        def write_and_check_failure():
            value = os.urandom(250_000).hex()
            result = self.run_command("put", value[:8], "--value-file", "-", stdin=value)
            return "disk_full" in result.stderr or self.list_stopped_nodes()

        assert wait_until(write_and_check_failure, 60), "no flush has failed"
        return flag_path

    def fill_disks(self, mounts=None):
        """Takes the last byte of `mounts`, or of each small disk, as another program would."""
        for path in self.mounts if mounts is None else mounts:
            with contextlib.suppress(OSError), open(path / "filler", "ab", buffering=0) as file:
                while True:
                    file.write(bytes(MIB))

    def write_large_rows(self, row_count):
        """Writes rows of 1 MB, and shortens the history retention."""
        self.run_command("settings", "--history-retention", "2s").check_returncode()
        stub = self.create_stub()
        for index in range(row_count):
            request = pb.PutRequest(key=b"large/%d" % index, value=os.urandom(1_000_000))

            def put_row(request=request):
                with contextlib.suppress(grpc.RpcError):
                    return bool(stub.Put(request, timeout=10, wait_for_ready=True))

            assert wait_until(put_row, 60), f"row {index} was refused"

    def delete_large_rows(self, timeout_s):
        """Returns whether the deletion commits, and a put succeeds afterwards."""
        commands = (("delete", "--prefix", "large/", "--yes"), ("put", "key", "value"))
        return bool(
            wait_until(
                lambda: all(self.run_command(*it).returncode == 0 for it in commands), timeout_s
            )
        )

    def _enforce_memory_limit(self):
        with contextlib.suppress(FileNotFoundError):
            while (
                sum(read_status_bytes(node["pid"], "VmRSS") for node in self.list_nodes())
                < MAX_TOTAL_RSS_BYTES
            ):
                time.sleep(0.05)
            print("the nodes reached MAX_TOTAL_RSS_BYTES; killing them", flush=True)
            self.kill_nodes()

    def kill_nodes(self):
        with contextlib.suppress(FileNotFoundError):
            for node in self.list_nodes():
                if self.is_running(node):
                    os.kill(node["pid"], signal.SIGKILL)

    def read_manifest(self):
        return json.loads((self.data_dir / "cluster.json").read_text())

    def list_nodes(self, role=None):
        return [node for node in self.read_manifest()["nodes"] if role in (None, node["role"])]

    def is_running(self, node):
        try:
            if command_line := Path(f"/proc/{node['pid']}/cmdline").read_text():
                return str(self.directory) in command_line
            # A starting node executes itself again, and has no command line for a moment.
            status = Path(f"/proc/{node['pid']}/status").read_text()
            return "VmSize" in status
        except (FileNotFoundError, ProcessLookupError):
            return False

    def list_stopped_nodes(self):
        return [node["name"] for node in self.list_nodes() if not self.is_running(node)]

    def list_store_memory_mib(self, field="VmHWM"):
        return [read_status_bytes(node["pid"], field) // MIB for node in self.list_nodes("store")]

    def count_elections(self):
        return self.sum_store_counter("torpor_elections_total")

    def sum_store_counter(self, name):
        pages = (
            urllib.request.urlopen(f"http://{node['http_address']}/metrics").read().decode()
            for node in self.list_nodes("store")
        )
        return sum(
            int(float(line.split()[-1]))
            for page in pages
            for line in page.splitlines()
            if line.startswith(name)
        )

    def list_log_lines(self, *patterns):
        paths = sorted(self.data_dir.glob("*.log"))
        return [
            f"{path.name}: {line[:400]}"
            for path in paths
            for line in path.read_text(errors="replace").splitlines()
            if any(pattern in line for pattern in patterns)
        ]

    def run_command(self, *arguments, stdin=None, timeout_s=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            env=self.env,
            input=stdin,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_s,
        )

    def control_node(self, action, name):
        return self.run_command("cluster", action, name, "--data-dir", self.data_dir)

    def open_channel(self, store_index=0, tls_dir=None, options=()):
        """Each channel has its own connection."""
        options = [
            ("grpc.max_receive_message_length", 64 * MIB),
            ("grpc.max_send_message_length", -1),
            ("grpc.use_local_subchannel_pool", 1),
            *options,
        ]
        if tls_dir is None:
            return grpc.insecure_channel(self.endpoints[store_index], options)
        authority, key, certificate = (
            (Path(tls_dir) / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")
        )
        credentials = grpc.ssl_channel_credentials(authority, key, certificate)
        return grpc.secure_channel(self.endpoints[store_index], credentials, options)

    def create_stub(self, store_index=0, tls_dir=None, options=()):
        return pb_grpc.TorporStub(self.open_channel(store_index, tls_dir, options))


class LagMonitor:
    """Measures the resolved lag of `torpor feed` against this machine's clock."""

    def __init__(self, cluster, *arguments):
        self.resolved_ts, self.max_lag_s = 0, 0.0
        self.process = subprocess.Popen(
            [BINARY, "feed", "--json", *arguments], env=cluster.env, stdout=subprocess.PIPE
        )
        cluster.children.append(self.process)
        threading.Thread(target=self._read_lines, daemon=True).start()
        assert wait_until(lambda: self.resolved_ts, 30), "the feed published no resolved timestamp"

    def get_lag_s(self):
        return time.time() - (self.resolved_ts >> 18) / 1000

    def take_max_lag_s(self):
        result, self.max_lag_s = max(self.max_lag_s, self.get_lag_s()), 0.0
        return round(result, 2)

    def _read_lines(self):
        for line in self.process.stdout:
            if b'"resolved"' in line[:40]:
                if self.resolved_ts:
                    self.max_lag_s = max(self.max_lag_s, self.get_lag_s())
                self.resolved_ts = int(json.loads(line)["ts"])


class Partition:
    """Cuts `stores` from the other nodes. Clients reach every node throughout."""

    # nftables recognizes the sockets of a process by its group ID.
    MINORITY_GROUP_ID, MAJORITY_GROUP_ID = 4300, 4301

    def __init__(self, cluster, stores):
        """Restarts every store under the group ID of its side."""
        self.cluster, self.names = cluster, [store["name"] for store in stores]
        for store in cluster.list_nodes("store"):
            is_cut = store["name"] in self.names
            cluster.control_node("stop", store["name"])
            subprocess.run(
                [BINARY, "cluster", "start", store["name"], "--data-dir", cluster.data_dir],
                group=self.MINORITY_GROUP_ID if is_cut else self.MAJORITY_GROUP_ID,
                check=True,
                capture_output=True,
            )
        time.sleep(3)

    @contextlib.contextmanager
    def cut_links(self, role=None):
        """With the `role` "store", the placement members reach both sides."""

        def list_ports(is_cut, *fields):
            nodes = (
                it for it in self.cluster.list_nodes(role) if (it["name"] in self.names) == is_cut
            )
            return ", ".join(node[field].rsplit(":", 1)[1] for node in nodes for field in fields)

        minority = f"meta skgid {self.MINORITY_GROUP_ID}"
        majority = (
            f"meta skgid {self.MAJORITY_GROUP_ID if role else f'!= {self.MINORITY_GROUP_ID}'}"
        )
        rules = f"""table inet partition {{ chain output {{
            type filter hook output priority 0;
            {minority} tcp dport {{ {list_ports(False, "peer_address", "address")} }} drop
            {majority} tcp dport {{ {list_ports(True, "peer_address")} }} drop
        }}
        }}"""
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
        yield
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)


class FeedCallMonitor:
    """Measures the resolved lag of `Feed` calls, the first of which goes to the first of `stores`."""

    def __init__(self, stores):
        self.stubs, self.is_closed = [create_stub(store["address"]) for store in stores], False
        self.request = pb.FeedRequest(prefixes=[b"charge/"])
        assert wait_until(self._start_first_call, 30), "the first store serves no feed"
        threading.Thread(target=self._follow_feed, daemon=True).start()

    def _start_first_call(self):
        self.call = self.stubs[0].Feed(self.request)
        with contextlib.suppress(grpc.RpcError):
            return any(self._record_checkpoint(response) for response in self.call)

    def _record_checkpoint(self, response):
        events = [event.resolved for event in response.events if event.HasField("resolved")]
        for event in events:
            self.resolved_ts, self.request.from_checkpoint = event.ts, event.checkpoint
        return bool(events)

    def measure_max_lag_s(self, writer_store, duration_s):
        try:
            return measure_max_lag_s(lambda: self.resolved_ts, writer_store, duration_s)
        finally:
            self.is_closed = True
            self.call.cancel()

    def _follow_feed(self):
        for next_index in itertools.count(1):
            with contextlib.suppress(grpc.RpcError):
                for response in self.call:
                    self._record_checkpoint(response)
            time.sleep(0.005)
            if self.is_closed:
                return
            self.call = self.stubs[next_index % len(self.stubs)].Feed(self.request)


def measure_max_lag_s(get_resolved_ts, writer_store, duration_s):
    """Meanwhile, puts at `writer_store` must commit."""
    writer, max_lag_s, end_time = Client([writer_store["address"]]), 0, time.time() + duration_s

    def write_charges():
        while time.time() < end_time:
            writer.put("charge/acme/1", "1")
            time.sleep(0.05)

    with ThreadPoolExecutor() as pool:
        writes = pool.submit(write_charges)
        while time.time() < end_time:
            max_lag_s = max(max_lag_s, time.time() - (get_resolved_ts() >> 18) / 1000)
            time.sleep(0.02)
        writes.result()
    return round(max_lag_s, 2)
