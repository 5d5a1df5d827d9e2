"""While nothing reads a store's standard error, each audited call is either refused or logged later."""

import os
import subprocess
import threading

import grpc
from harness import Cluster, finish, wait_until
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

# Above the lines that the pipe and the node's queue hold.
MAX_CALL_COUNT = 12_000


def call_store(index):
    """Returns False if the store refuses to run the call. The feed does not exist."""
    try:
        stub.DropFeed(torpor_pb2.DropFeedRequest(name=f"feed-{index}"), timeout=60)
    except grpc.RpcError as error:
        return "audit log" not in error.details()
    return True


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    store = cluster.list_nodes("store")[0]
    cluster.control_node("stop", store)
    read_descriptor, write_descriptor = os.pipe()
    process = subprocess.Popen(store["command"], stdout=subprocess.DEVNULL, stderr=write_descriptor)
    try:
        assert wait_until(
            lambda: cluster.run_command("get", "a", "--store", store["id"], check=False), 60
        )
        stub = torpor_pb2_grpc.TorporStub(grpc.insecure_channel(store["address"]))
        call_count = next(
            (it for it in range(MAX_CALL_COUNT) if not call_store(it)), MAX_CALL_COUNT
        )
        cluster.run_command("put", "a", "1")
        lines = []
        threading.Thread(
            target=lambda: lines.extend(os.fdopen(read_descriptor)), daemon=True
        ).start()
        wait_until(lambda: sum(" audit " in it and "feed-" in it for it in lines) >= call_count, 60)
        line_count = sum(" audit " in it and "feed-" in it for it in lines)
        is_resumed = wait_until(lambda: call_store(MAX_CALL_COUNT), 60)
    finally:
        process.kill()
finish(
    line_count == call_count < MAX_CALL_COUNT and is_resumed,
    f"expected: a line for each of {call_count} calls, and then a refusal; actual: {line_count} lines, {is_resumed=}",
)
