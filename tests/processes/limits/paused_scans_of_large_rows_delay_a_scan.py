"""An initial scan starts promptly, although each of many paused ones holds a row of 1 MiB."""

import time

from support import MIB, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

with Cluster() as cluster:
    stub, request = cluster.create_stub(), pb.FeedRequest(initial_scan=True)
    paused_stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    stub.Put(pb.PutRequest(key=b"row", value=bytes(MIB)), timeout=30)
    paused_calls = [paused_stub.Feed(request) for _ in range(60)]
    time.sleep(2)
    start_time = time.time()
    next(stub.Feed(request, timeout=60))
    delay_s = time.time() - start_time
    finish(delay_s > 3, "the first rows within 3 s", f"{delay_s:.1f} s")
