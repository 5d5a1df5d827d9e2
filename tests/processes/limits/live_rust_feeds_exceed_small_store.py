"""Stores with --memory 256MB stay within it while Rust consumers follow transactions with 4 MB of keys."""

import subprocess
import time

from harness import BINARY
from support import MIB, Cluster, build_put, finish, pb

MAX_STORE_MIB = 256_000_000 // MIB

with Cluster() as cluster:
    stub = cluster.create_stub()
    cluster.run_command("split", "b").check_returncode()
    for _ in range(40):
        consumer = subprocess.Popen([BINARY, "feed"], env=cluster.env, stdout=subprocess.DEVNULL)
        cluster.children.append(consumer)
    time.sleep(2)
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        stub.Commit(pb.CommitRequest(mutations=puts), timeout=30)
    time.sleep(5)
    peaks_mib = cluster.list_store_memory_mib()
    assert all(peaks_mib), "a store has stopped"
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
