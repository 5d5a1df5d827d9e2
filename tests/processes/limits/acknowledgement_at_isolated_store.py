"""An acknowledgement at a store that is cut off ends in time for its consumer to keep a lag of 3 s."""

import time

import grpc
from support import Cluster, Partition, finish, get_error_code, pb

with Cluster() as cluster:
    partition = Partition(cluster, cluster.list_nodes("store")[:1])
    stub = cluster.create_stub()
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=30).timestamp
    stub.CreateFeed(pb.CreateFeedRequest(name="billing", request_ts=request_ts), timeout=30)
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=30).timestamp
    call = stub.Feed(pb.FeedRequest(name="billing", request_ts=request_ts))
    checkpoint = next(event.resolved.checkpoint for it in call for event in it.events)
    request = pb.AcknowledgeFeedRequest(name="billing", checkpoint=checkpoint)
    with partition.cut_links():
        start_time, code = time.time(), "success"
        try:
            stub.AcknowledgeFeed(request, timeout=10)
        except grpc.RpcError as error:
            code = get_error_code(error)
        delay_s = time.time() - start_time
    finish(
        code != "unavailable" or delay_s > 2.5,
        "unavailable within 2.5 s",
        f"{code} after {delay_s:.1f} s",
    )
