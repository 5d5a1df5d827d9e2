"""A store with --memory 256MB stays within it while many calls replay transactions with 4 MB of keys in two regions."""

import time

from support import MIB, Cluster, build_put, finish, pb

MAX_STORE_MIB = 256_000_000 // MIB

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    cluster.run_command("split", "b").check_returncode()
    start_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        stub.Commit(pb.CommitRequest(mutations=puts), timeout=30)
    time.sleep(3.5)
    calls = [stub.Feed(pb.FeedRequest(from_ts=start_ts), timeout=60) for _ in range(40)]
    time.sleep(8)
    peaks_mib = cluster.list_store_memory_mib()
    assert all(peaks_mib), "a store has stopped"
    has_failed = not all(0 < peak_mib <= MAX_STORE_MIB for peak_mib in peaks_mib)
    finish(has_failed, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
