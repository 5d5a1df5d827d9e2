"""Deletions of long, absent keys must stop no store, also with log/ or engine/ on a small volume of its own."""

import contextlib
import os
import shutil
import time

import grpc
from support import MIB, Cluster, build_delete, finish, get_error_code, pb

with Cluster() as cluster:
    for node, name in zip(cluster.list_nodes("store"), (".", "log", "engine"), strict=True):
        cluster.move_to_small_disk(node, name, "600M" if name == "." else "300M")
    stub = cluster.create_stub()
    stub.Put(pb.PutRequest(key=b"kept", value=b"1"), timeout=30, wait_for_ready=True)

    refusal_count, deadline = 0, time.time() + 300
    while refusal_count < 30 and time.time() < deadline and not cluster.list_stopped_nodes():
        deletions = [build_delete(os.urandom(4000)) for _ in range(500)]
        try:
            stub.Commit(pb.CommitRequest(mutations=deletions), timeout=10)
            refusal_count = 0
        except grpc.RpcError as error:
            refusal_count += get_error_code(error) == "disk_full"
            time.sleep(0.1)
    value = None
    with contextlib.suppress(grpc.RpcError):
        value = stub.Get(pb.GetRequest(key=b"kept"), timeout=30).row.value
    free_mib = [shutil.disk_usage(path).free // MIB for path in cluster.mounts]
    actual = (cluster.list_stopped_nodes(), refusal_count, value)
    finish(
        actual != ([], 30, b"1"),
        "no exit, 30 refusals and a read",
        f"{actual}, {free_mib} MiB free",
    )
