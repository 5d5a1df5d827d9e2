"""Large commits succeed, within --memory 256MB, while Rust consumers slowly receive the same transaction."""

import subprocess
import time

import grpc
from harness import BINARY
from support import MIB, Cluster, build_put, finish, get_error_code, limit_client_link, pb

MAX_STORE_MIB = 256_000_000 // MIB


def commit_values(stub, prefix):
    """Returns the error code, or None."""
    puts = [build_put(prefix + b"%d" % index, b"x" * 1_000_000) for index in range(4)]
    try:
        stub.Commit(pb.CommitRequest(mutations=puts), timeout=30)
    except grpc.RpcError as error:
        return get_error_code(error)
    return None


with Cluster() as cluster:
    stubs = [cluster.create_stub(index) for index in range(3)]
    start_ts = stubs[0].GetTimestamp(pb.GetTimestampRequest()).timestamp
    assert commit_values(stubs[0], b"followed/") is None
    limit_client_link(cluster, "50mbit")
    command = [BINARY, "feed", "--prefix", "followed/", "--from", str(start_ts)]
    for _ in range(40):
        cluster.children.append(
            subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL)
        )
    time.sleep(5)
    error_codes = [commit_values(stub, b"other/") for stub in stubs]
    peaks_mib = cluster.list_store_memory_mib()
    finish(
        any(error_codes) or not all(0 < peak_mib <= MAX_STORE_MIB for peak_mib in peaks_mib),
        f"no error, and at most {MAX_STORE_MIB} MiB",
        f"{error_codes}, and {peaks_mib} MiB",
    )
