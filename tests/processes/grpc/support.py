"""Raw gRPC calls, and a temporary cluster on free ports."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import grpc

BINARY = os.environ["TORPOR_BINARY"]
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.use_local_subchannel_pool", 1),  # One TCP connection for each channel.
    ("grpc.enable_http_proxy", 0),
]


def encode_varint(number):
    output = b""
    while number >= 0x80:
        output, number = output + bytes([number & 0x7F | 0x80]), number >> 7
    return output + bytes([number])


def encode_field(field_number, value):
    """Encodes an int as a varint field, and bytes as a length-delimited field."""
    if isinstance(value, int):
        return encode_varint(field_number << 3) + encode_varint(value)
    return encode_varint(field_number << 3 | 2) + encode_varint(len(value)) + value


def call_unary(channel, method, request, timeout=20):
    return channel.unary_unary(f"/torpor.v1.Torpor/{method}")(request, timeout=timeout)


def open_feed(channel, request, timeout=None):
    return channel.unary_stream("/torpor.v1.Torpor/Feed")(request, timeout=timeout)


def get_timestamp(channel):
    response, timestamp = call_unary(channel, "GetTimestamp", b""), 0
    for index, byte in enumerate(response[1:]):
        timestamp |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return timestamp


def commit_puts(channel, keys, value):
    puts = (encode_field(1, encode_field(1, key) + encode_field(2, value)) for key in keys)
    call_unary(channel, "Commit", b"".join(encode_field(2, put) for put in puts))


def run_with_cluster(cluster_arguments, check):
    """Calls `check(store_addresses)`, which returns whether the bug shows, and the last line."""
    directory = tempfile.mkdtemp(prefix="torpor-find-")

    def run_command(*arguments):
        return subprocess.run(
            [BINARY, "cluster", *arguments, "--data-dir", f"{directory}/data"],
            stdout=subprocess.DEVNULL,
        )

    try:
        run_command("up", "--detach", "--base-port=0", *cluster_arguments).check_returncode()
        nodes = json.loads(Path(directory, "data/cluster.json").read_text())["nodes"]
        has_bug, summary = check([node["address"] for node in nodes if node["role"] == "store"])
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    finally:
        run_command("down")
        shutil.rmtree(directory, ignore_errors=True)
    print(summary)
    sys.exit(int(has_bug))


def open_channel(address):
    return grpc.insecure_channel(address, CHANNEL_OPTIONS)
