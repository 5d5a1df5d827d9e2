"""Shared by the recovery scripts: a gRPC client without generated code, metrics, and store processes with delayed syncs.

Needs the Python package `grpcio`, gcc for `SlowStore`, and `harness.py` on PYTHONPATH.
"""

import contextlib
import os
import random
import subprocess
import sys
import threading
import time
import urllib.request

from harness import enter_network_namespace, format_key, wait_until

enter_network_namespace()
os.environ["GRPC_VERBOSITY"] = "NONE"
# After the namespace, since its threads must start there.
import grpc  # noqa: E402


def exit_after_exception(*exception):
    """Exits with 2, since 1 means that the bug has shown."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_after_exception

SLOW_SYNC_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void delay_call(const char *name, int descriptor) {
    if (strcmp(name, getenv("SLOW_SYNC_CALL"))) return;
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_match = readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("SLOW_SYNC_PATTERN"));
    if (is_match && access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_SYNC_MS")));
}
int fdatasync(int descriptor) {
    delay_call("fdatasync", descriptor);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
    delay_call("pread", descriptor);
    return pread64(descriptor, buffer, length, offset);
}
"""


def encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + encode_varint(number >> 7)
    )


def encode_field(field_number, value):
    if isinstance(value, int):
        return encode_varint(field_number << 3) + encode_varint(value)
    value = value.encode() if isinstance(value, str) else value
    return encode_varint(field_number << 3 | 2) + encode_varint(len(value)) + value


def decode_fields(message):
    """Returns the last value of each varint or length-delimited field."""
    fields, offset = {}, 0

    def read_varint():
        nonlocal offset
        number = shift = 0
        while True:
            byte, offset = message[offset], offset + 1
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    while offset < len(message):
        tag, value = read_varint(), read_varint()
        if tag & 7 == 2:
            value, offset = message[offset : offset + value], offset + value
        fields[tag >> 3] = value
    return fields


class Client:
    """Calls the public API of one store."""

    def __init__(self, node):
        options = [
            ("grpc.enable_http_proxy", 0),
            ("grpc.initial_reconnect_backoff_ms", 100),
            ("grpc.max_reconnect_backoff_ms", 100),
            ("grpc.max_receive_message_length", 64 << 20),
        ]
        self.channel = grpc.insecure_channel(node["address"], options)

    def commit_changes(self, changes, timeout_s=10):
        """`changes` maps each key to its value, or to None for a delete."""
        mutations = (
            encode_field(2, encode_field(1, key))
            if value is None
            else encode_field(1, encode_field(1, key) + encode_field(2, value))
            for key, value in changes.items()
        )
        request = b"".join(encode_field(2, mutation) for mutation in mutations)
        reply = self.channel.unary_unary("/torpor.v1.Torpor/Commit")(
            request, timeout=timeout_s, wait_for_ready=True
        )
        assert decode_fields(reply).get(1) == 1, "the commit has not committed"

    def get_value(self, key, store_id=0, timeout_s=10):
        request = encode_field(1, key) + encode_field(2, encode_field(3, store_id))
        reply = self.channel.unary_unary("/torpor.v1.Torpor/Get")(
            request, timeout=timeout_s, wait_for_ready=True
        )
        return decode_fields(decode_fields(reply)[1]).get(2)

    def split_region(self, key, timeout_s=10):
        """Returns whether the split completed."""
        with contextlib.suppress(grpc.RpcError):
            get_timestamp = self.channel.unary_unary("/torpor.v1.Torpor/GetTimestamp")
            request_ts = decode_fields(get_timestamp(b"", timeout=timeout_s))[1]
            return bool(
                list(
                    self.channel.unary_stream("/torpor.v1.Admin/SplitRegion")(
                        encode_field(1, key) + encode_field(2, request_ts), timeout=timeout_s
                    )
                )
            )
        return False


def get_worker_index(region_id, worker_count):
    """Is `StoreConfig::get_worker_index`."""
    return ((int(region_id) * 0x9E3779B97F4A7C15 % 2**64) >> 32) * worker_count >> 32


def read_metric(node, name):
    page = (
        urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=10).read().decode()
    )
    return sum(float(line.split()[-1]) for line in page.splitlines() if line.startswith(name))


def is_ready(node):
    with contextlib.suppress(OSError):
        return (
            urllib.request.urlopen(f"http://{node['http_address']}/readyz", timeout=2).status == 200
        )


@contextlib.contextmanager
def run_threads(steps):
    """Calls each of `steps` in a loop on its own thread, with the number of the call."""
    is_finished = threading.Event()

    def run_loop(step):
        for number in range(10**6):
            if is_finished.is_set():
                return
            try:
                step(number)
            except grpc.RpcError:
                time.sleep(0.05)

    threads = [threading.Thread(target=run_loop, args=(step,), daemon=True) for step in steps]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


class StoreProcess:
    """Runs a store of `cluster` as a child process. While `flag_path` exists, each `call` on a path with `path_pattern` is delayed."""

    def __init__(self, cluster, node, sync_delay_ms=0, path_pattern="/", call="fdatasync"):
        self.node, self.process, self.environment = node, None, dict(os.environ)
        self.log_path, self.flag_path = (
            cluster.directory / f"{node['name']}.log",
            cluster.directory / f"{node['name']}.slow",
        )
        if sync_delay_ms:
            library = cluster.directory / "slow_sync.so"
            if not library.exists():
                subprocess.run(
                    ["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-"],
                    input=SLOW_SYNC_SOURCE,
                    text=True,
                    check=True,
                )
            self.environment.update(
                LD_PRELOAD=str(library),
                SLOW_SYNC_CALL=call,
                SLOW_SYNC_FLAG=str(self.flag_path),
                SLOW_SYNC_MS=str(sync_delay_ms),
                SLOW_SYNC_PATTERN=path_pattern,
            )
        cluster.control_node("kill", node)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_process()

    def start_process(self):
        self.flag_path.unlink(missing_ok=True)
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                self.node["command"], env=self.environment, stdout=log, stderr=log
            )

    def wait_for_start(self, timeout_s=30):
        """Returns None once the store is ready, or its last log line if it has exited."""
        assert wait_until(
            lambda: self.process.poll() is not None or is_ready(self.node), timeout_s
        ), "the store neither serves nor exits"
        return None if self.process.poll() is None else self.log_path.read_text().splitlines()[-1]

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()


def list_ranges_by_worker(cluster, worker_count):
    """Returns, for each worker, the indexes of the pre-split ranges whose regions it owns."""
    ranges_by_worker = [[] for _ in range(worker_count)]
    for index in range(1, cluster.regions):
        region = cluster.run_command("region", format_key(index, "a"))[0]
        ranges_by_worker[get_worker_index(region["region"], worker_count)].append(index)
    return ranges_by_worker


def create_split_step(client, range_index, max_pause_s=0.05):
    """Returns a step that splits the first region of a range, at descending keys."""

    def split_region(_):
        time.sleep(random.random() * max_pause_s)  # Otherwise the threads split in phase.
        client.split_region(
            format_key(range_index, f"s{10**13 - int(time.time() * 1000)}"),
            timeout_s=2,
        )

    return split_region
