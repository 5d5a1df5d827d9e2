"""A Batch message of 60 MB is served beside two idle Feed calls with 32 MB of ranges. --control has no Feed call."""

import time

import grpc
from support import IS_CONTROL, Cluster, finish, get_error_code, pb

with Cluster() as cluster:
    bounds = [(b"%05d" % index).ljust(1599) for index in range(10_000)]
    ranges = [pb.KeyRange(start=it + b"a", end=it + b"b") for it in bounds]
    stub, calls = cluster.create_stub(), []
    for _ in range(0 if IS_CONTROL else 2):
        calls.append(stub.Feed(pb.FeedRequest(ranges=ranges)))
        next(calls[-1])
    request = pb.BatchRequest(
        operations=[pb.Operation(get=pb.GetRequest(key=b"k" * 4000))] * 15_000
    )
    start_time = time.time()
    try:
        list(cluster.create_stub().Batch(iter([request]), timeout=90))
    except grpc.RpcError as error:
        finish(True, "results", f"{get_error_code(error)} after {time.time() - start_time:.0f} s")
    finish(False, "results", "results")
