"""A Feed call that is refused for the memory of its regions leaves the shard's consumer at another store running."""

import time

import grpc
from support import Cluster, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb

SHARD_COUNT = 64


def start_call(stub, shard_index):
    """Returns `started` at the first event, or the code of an error."""
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    request = pb.FeedRequest(name="billing", shard=shard_index, request_ts=request_ts)
    calls.append(stub.Feed(request, timeout=170))
    try:
        next(response for response in calls[-1] if response.events)
        return "started"
    except grpc.RpcError as error:
        return get_error_code(error)


def read_until(call, timestamp):
    try:
        next(it for it in call if any(event.resolved.ts >= timestamp for event in it.events))
        return "resolved"
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster(regions=20_000, memory="128MB") as cluster:
    arguments = ["--shards", SHARD_COUNT, "--shard-by", "key"]
    cluster.run_command("feed", "create", "billing", *arguments).check_returncode()
    stub, calls = cluster.create_stub(), []
    assert start_call(cluster.create_stub(1), 0) == "started"
    assert any(start_call(stub, index) == "overloaded" for index in range(1, SHARD_COUNT))
    outcome = start_call(stub, 0)
    # A consumer learns of a fence from its next report.
    time.sleep(4)
    end_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    actual = (outcome, read_until(calls[0], end_ts))
expected = ("overloaded", "resolved")
finish(actual != expected, expected, actual)
