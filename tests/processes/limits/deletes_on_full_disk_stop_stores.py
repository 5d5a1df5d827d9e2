"""Deleting small rows from full disks of 120 MB, with a short retention, must stop no store."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import Cluster, build_delete, build_put, finish, pb

PHASE_TIMEOUT_S, WRITER_COUNT = 60, 6

with Cluster(memory="2GiB", store_disk_size="120M") as cluster:
    stub, batches = cluster.create_stub(), []

    def put_batch():
        keys = [os.urandom(41) for _ in range(2000)]
        mutations = [build_put(key, os.urandom(10)) for key in keys]
        stub.Commit(pb.CommitRequest(mutations=mutations), timeout=3, wait_for_ready=True)
        batches.append(keys)

    def delete_batch():
        stub.Commit(pb.CommitRequest(mutations=map(build_delete, batches[-1])), timeout=3)
        batches.pop()

    def repeat_until_idle(commit_batch, idle_timeout_s):
        start_time = commit_time = time.time()
        while time.time() < min(commit_time + idle_timeout_s, start_time + PHASE_TIMEOUT_S):
            with contextlib.suppress(grpc.RpcError):
                commit_batch()
                commit_time = time.time()
                if not batches:
                    return
            if cluster.list_stopped_nodes():
                return

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda _: repeat_until_idle(put_batch, 5), range(WRITER_COUNT)))
    batch_count = len(batches)
    assert batch_count > 0, "no put has committed"
    if not cluster.list_stopped_nodes():
        cluster.run_command("settings", "--history-retention", "2s").check_returncode()
        repeat_until_idle(delete_batch, 25)
    stopped_nodes = cluster.list_stopped_nodes()
    finish(
        bool(stopped_nodes),
        "no exit",
        f"{stopped_nodes}, {len(batches)} of {batch_count} batches left",
    )
