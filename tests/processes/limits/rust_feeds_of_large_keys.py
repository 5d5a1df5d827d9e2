"""Stores with --memory 256MB stay within it while Rust consumers replay transactions with 4 MB of keys.

Each consumer must get every change.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY
from support import MIB, Cluster, build_put, finish, pb

MAX_STORE_MIB = 256_000_000 // MIB
CONSUMER_COUNT, CHANGE_COUNT = 60, 3000


def count_changes(process):
    return sum(line.count(b'"key":') for line in process.stdout)


with ThreadPoolExecutor(CONSUMER_COUNT) as pool, Cluster() as cluster:
    stub = cluster.create_stub()
    cluster.run_command("split", "b").check_returncode()
    start_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        end_ts = stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts
    time.sleep(3.5)
    command = [BINARY, "feed", "--json", "--from", str(start_ts), "--until", str(end_ts)]
    for _ in range(CONSUMER_COUNT):
        cluster.children.append(subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE))
    change_counts = set(pool.map(count_changes, cluster.children, timeout=120))
    peaks_mib = cluster.list_store_memory_mib()
    assert change_counts == {CHANGE_COUNT}, f"change_counts is {change_counts}"
    assert all(peaks_mib), "a store has stopped"
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
