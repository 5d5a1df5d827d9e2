"""A `Feed` call with a `request_ts` 100 ms in the future does not fence the next consumer."""

import sys

import grpc
import torpor
from harness import Cluster, finish
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

OFFSET_MS = 0 if "--control" in sys.argv else 100
ATTEMPT_COUNT = 20

with Cluster(regions=1) as cluster:
    address = cluster.list_nodes("store")[0]["address"]
    client = torpor.Client(address)
    channel = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])
    stub = torpor_pb2_grpc.TorporStub(channel)
    fenced_count = 0
    for index in range(ATTEMPT_COUNT):
        name = f"feed-{index}"
        client.create_feed(name)
        current_ts = stub.GetTimestamp(torpor_pb2.GetTimestampRequest()).timestamp
        request = torpor_pb2.FeedRequest(name=name, request_ts=current_ts + (OFFSET_MS << 18))
        call = stub.Feed(request)
        try:
            next(call)
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.INVALID_ARGUMENT, error
        call.cancel()
        with client.consume_feed(name) as successor:
            try:
                next(successor)
            except torpor.FencedError:
                fenced_count += 1
    finish(
        fenced_count == 0,
        f"expected 0 fenced successors, actual {fenced_count} of {ATTEMPT_COUNT}",
    )
