"""A gRPC client without generated code, and a cluster whose links can be cut."""

import collections
import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import grpc
from harness import BINARY, enter_network_namespace, wait_until


def encode_varint(number):
    output = b""
    while number > 127:
        output, number = output + bytes([number & 127 | 128]), number >> 7
    return output + bytes([number])


def encode_message(*fields):
    """Encodes (field number, int or bytes) pairs as Protocol Buffers."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value)
        if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields
    )


def decode_message(data):
    """Returns a dictionary from each field number to the list of its values."""
    fields, offset = collections.defaultdict(list), 0

    def read_varint():
        nonlocal offset
        number = shift = 0
        while True:
            byte, offset = data[offset], offset + 1
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    while offset < len(data):
        tag, value = read_varint(), read_varint()
        if tag & 7 == 2:
            value, offset = data[offset : offset + value], offset + value
        fields[tag >> 3].append(value)
    return fields


class Store:
    """A gRPC connection to one store. Field numbers are those of torpor.proto."""

    def __init__(self, node):
        self.channel = grpc.insecure_channel(node["address"], [("grpc.enable_http_proxy", 0)])

    def call_method(self, method, *fields, timeout=10):
        call = self.channel.unary_unary(f"/torpor.v1.Torpor/{method}")
        return decode_message(call(encode_message(*fields), timeout=timeout))

    def open_feed(self, *fields, timeout=30):
        call = self.channel.unary_stream(
            "/torpor.v1.Torpor/Feed", response_deserializer=decode_message
        )
        return call(encode_message(*fields), timeout=timeout)

    def get_timestamp(self):
        return self.call_method("GetTimestamp")[1][0]

    def put_value(self, key, value):
        return self.call_method("Put", (1, key), (2, value))[1][0]


def get_error_code(error):
    return dict(error.trailing_metadata() or ()).get("torpor-error-code", error.code().name)


def run_command(*arguments, stdin=None):
    return subprocess.run(
        list(map(str, arguments)), input=stdin, capture_output=True, text=True, check=True
    ).stdout


class RoutedCluster:
    """Three placement members and three stores, each in a network namespace that this one routes."""

    def __enter__(self):
        enter_network_namespace()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        self.directory, self.processes, self.nodes = Path(tempfile.mkdtemp(prefix="find-")), [], {}
        try:
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            self.endpoints = ",".join(f"10.77.{index}.2:7400" for index in (1, 2, 3))
            for index, (role, zone) in enumerate(
                itertools.product(("placement", "store"), "abc"), 1
            ):
                self.start_node(index, role, zone)
            time.sleep(1)
            self.run_client("init", "--stores", 3, "--timeout", "60s")
            id_by_address = {
                node["address"]: node["id"] for node in self.run_client("status")[0]["stores"]
            }
            for node in self.nodes.values():
                node["id"] = id_by_address.get(node["address"])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_node(self, index, role, zone):
        holder, host = (
            subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE),
            f"10.77.{index}.2",
        )
        self.processes.append(holder)
        wait_until(
            lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5
        )
        prefix = ["nsenter", "-t", str(holder.pid), "-n"]
        run_command(
            "ip",
            "-batch",
            "-",
            stdin=(
                f"link add node{index} type veth peer name eth0 netns {holder.pid}\n"
                f"address add 10.77.{index}.1/24 dev node{index}\nlink set node{index} up\n"
            ),
        )
        run_command(
            *prefix,
            "ip",
            "-batch",
            "-",
            stdin=(
                f"link set lo up\naddress add {host}/24 dev eth0\nlink set eth0 up\nroute add default via 10.77.{index}.1\n"
            ),
        )
        options = f"--zone {zone} --insecure --listen {host}:7400 --peer-listen {host}:7401 --http-listen {host}:7402"
        if role == "store":
            options += f" --endpoints {self.endpoints} --workers 2 --memory 512MB"
        command = [
            *prefix,
            BINARY,
            role,
            "--data-dir",
            self.directory / str(index),
            *options.split(),
        ]
        self.processes.append(
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        )
        self.nodes[f"{role}-{zone}"] = {"host": host, "address": f"{host}:7400", "prefix": prefix}

    def run_client(self, *arguments):
        output = run_command(BINARY, *arguments, "--endpoints", self.endpoints, "--json")
        return [json.loads(line) for line in output.splitlines()]


class LagMonitor:
    """Follows a `Feed` call, and records the largest age of its resolved timestamp."""

    def __init__(self, store, prefix):
        self.resolved_ts, self.max_lag = store.get_timestamp(), 0
        self.call = store.open_feed((1, prefix), timeout=300)
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        with contextlib.suppress(grpc.RpcError):
            for response in self.call:
                for event in map(decode_message, response[1]):
                    for resolved in map(decode_message, event[2]):
                        self.measure_lag()
                        self.resolved_ts = resolved[1][0]

    def measure_lag(self):
        lag = time.time() - (self.resolved_ts >> 18) / 1000
        self.max_lag = max(self.max_lag, lag)
        return lag


def cut_links(node_pairs):
    directions = [direction for pair in node_pairs for direction in (pair, pair[::-1])]
    rules = "".join(
        f"ip saddr {source['host']} ip daddr {target['host']} drop\n"
        for source, target in directions
    )
    run_command(
        "nft",
        "-f",
        "-",
        stdin=f"table ip faults {{\nchain forward {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n",
    )


def try_put(store, key):
    try:
        store.call_method("Put", (1, key), (2, b"1"), timeout=2)
    except grpc.RpcError as error:
        return get_error_code(error)
    return "committed"
