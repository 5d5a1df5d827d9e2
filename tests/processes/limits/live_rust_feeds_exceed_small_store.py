"""Stores with --memory 256MB stay within it while Rust consumers follow transactions with 4 MB of keys."""

import subprocess
import time

import grpc
from harness import BINARY, wait_until
from support import MIB, Cluster, build_put, finish, pb

MAX_STORE_MIB = 256_000_000 // MIB


def try_commit(stub, puts):
    """A store refuses requests while its unsent frames fill the clients' budget."""
    try:
        return bool(stub.Commit(pb.CommitRequest(mutations=puts), timeout=30))
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.RESOURCE_EXHAUSTED:
            raise
        print(error.details())
        return False


with Cluster() as cluster:
    stub = cluster.create_stub()
    cluster.run_command("split", "b").check_returncode()
    for _ in range(40):
        consumer = subprocess.Popen([BINARY, "feed"], env=cluster.env, stdout=subprocess.DEVNULL)
        cluster.children.append(consumer)
    time.sleep(2)
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        assert wait_until(lambda puts=puts: try_commit(stub, puts), 30), "the commit was refused"
    time.sleep(5)
    peaks_mib = cluster.list_store_memory_mib()
    assert all(peaks_mib), "a store has stopped"
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
