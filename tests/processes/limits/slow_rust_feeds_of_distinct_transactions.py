"""Stores with --memory 256MB stay within it while each slow Rust consumer receives another transaction of 6 MB.

With --control, all receive the same one.
"""

import contextlib
import subprocess
import time

import grpc
from harness import BINARY, wait_until
from support import IS_CONTROL, MIB, Cluster, build_put, finish, limit_client_link, pb

MAX_STORE_MIB = 256_000_000 // MIB
CONSUMER_COUNT = 40


def try_commit(stub, puts, commit_timestamps):
    with contextlib.suppress(grpc.RpcError):
        response = stub.Commit(pb.CommitRequest(mutations=puts), timeout=30)
        commit_timestamps.append(response.commit_ts)
        return True


with Cluster() as cluster:
    stub = cluster.create_stub()
    commit_timestamps = []
    for txn_index in range(CONSUMER_COUNT):
        puts = [build_put(b"%d/%d" % (txn_index, index), b"x" * 1_000_000) for index in range(6)]
        assert wait_until(lambda puts=puts: try_commit(stub, puts, commit_timestamps), 60)
        time.sleep(0.1)
    limit_client_link(cluster, "50mbit")
    for commit_ts in commit_timestamps:
        start_ts = (commit_timestamps[0] if IS_CONTROL else commit_ts) - 1
        command = [BINARY, "feed", "--from", str(start_ts)]
        cluster.children.append(
            subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL)
        )
    time.sleep(8)
    peaks_mib = cluster.list_store_memory_mib()
    assert all(peaks_mib), "a store has stopped"
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
