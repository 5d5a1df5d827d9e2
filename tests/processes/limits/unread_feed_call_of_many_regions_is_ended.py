"""Paused Feed calls outlast their pause, although each has read ahead a large transaction of every region.

--control has only one call, so that the store lacks no memory.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import IS_CONTROL, Cluster, build_put, finish, pb

with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    cluster.run_command("split", "b").check_returncode()
    commit_timestamps = []
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        commit_timestamps.append(
            stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts
        )
    request = pb.FeedRequest(from_ts=commit_timestamps[0] - 1, until_ts=commit_timestamps[-1])
    time.sleep(3.5)
    calls = [stub.Feed(request, timeout=120) for _ in range(1 if IS_CONTROL else 40)]
    time.sleep(15)
    try:
        with ThreadPoolExecutor(len(calls)) as pool:
            list(pool.map(lambda call: sum(1 for _ in call), calls))
    except grpc.RpcError as error:
        finish(True, "complete calls", error.details())
    finish(False, "complete calls", "complete calls")
