"""An initial scan starts promptly, although paused ones hold all of the store's memory for feed events."""

import time

from support import Cluster, build_put, finish
from torpor.v1 import torpor_pb2 as pb

with Cluster() as cluster:
    stub, paused_stub = (
        cluster.create_stub(),
        cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)]),
    )
    puts = [build_put(b"row/%03d" % index, bytes(10_000)) for index in range(500)]
    stub.Commit(pb.CommitRequest(mutations=puts), timeout=30)
    paused_calls = [paused_stub.Feed(pb.FeedRequest(initial_scan=True)) for _ in range(45)]
    time.sleep(2)
    start_time = time.time()
    call = stub.Feed(pb.FeedRequest(initial_scan=True), timeout=60)
    events = list(next(call).events)
    delay_s = time.time() - start_time
    while not any(event.scan_progress.complete for event in events):
        events += next(call).events
    keys = [event.row.key for event in events if event.HasField("row")]
    assert keys == [mutation.put.key for mutation in puts], "the shortened pages have other rows"
    finish(delay_s > 3, "the first rows within 3 s", f"{delay_s:.1f} s")
