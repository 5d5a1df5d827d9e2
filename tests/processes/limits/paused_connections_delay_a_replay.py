"""A replay finishes promptly, although each of many connections has a paused one with 4 MB of keys."""

import time

import grpc
from support import Cluster, build_put, finish, pb

with Cluster() as cluster:
    stub = cluster.create_stub()
    puts = [build_put((b"%d" % index).ljust(4000), b"") for index in range(1000)]
    commit_ts = stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts
    request = pb.FeedRequest(from_ts=commit_ts - 1, until_ts=commit_ts)
    time.sleep(3.5)
    paused_stubs = [cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)]) for _ in range(30)]
    paused_calls = [paused_stub.Feed(request) for paused_stub in paused_stubs]
    time.sleep(2)
    start_time = time.time()
    try:
        list(stub.Feed(request, timeout=60))
    except grpc.RpcError as error:
        # Each further group of paused calls ahead of this one adds 10 s.
        if error.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
            raise
    delay_s = time.time() - start_time
    finish(delay_s > 3, "the replay within 3 s", f"{delay_s:.1f} s")
