"""A replay finishes promptly, although each paused one has read ahead a large transaction of every region.

--control has no paused call.
"""

import time

import grpc
from support import IS_CONTROL, Cluster, build_put, finish, pb

MAX_DELAY_S = 3

with Cluster() as cluster:
    stub = cluster.create_stub()
    cluster.run_command("split", "b").check_returncode()
    timestamps = []
    for prefix in (b"a", b"a", b"b"):
        puts = [build_put((prefix + b"%d" % index).ljust(4000), b"") for index in range(1000)]
        timestamps.append(stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts)
    request = pb.FeedRequest(from_ts=timestamps[0] - 1, until_ts=timestamps[-1])
    time.sleep(3.5)
    paused_stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    paused_calls = [paused_stub.Feed(request) for _ in range(0 if IS_CONTROL else 40)]
    time.sleep(2)
    expected, start_time = f"the replay within {MAX_DELAY_S} s", time.time()
    try:
        list(stub.Feed(request, timeout=2 * MAX_DELAY_S))
    except grpc.RpcError as error:
        finish(True, expected, f"{error.code().name}: {error.details()}")
    delay_s = time.time() - start_time
    finish(delay_s > MAX_DELAY_S, expected, f"{delay_s:.1f} s")
