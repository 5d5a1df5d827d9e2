"""A shard's new consumer starts at a store whose capacity the feed's unread calls hold, and ends the old call.

`GetFeedStatus` needs the memory of the regions too, and replaces nothing.
"""

import grpc
from support import Cluster, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb

SHARD_COUNT = 64


def start_call(shard_index, **fields):
    """Returns `started` at the first event, or the code of an error."""
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    request = pb.FeedRequest(name="billing", shard=shard_index, request_ts=request_ts, **fields)
    calls.append(stub.Feed(request, timeout=170))
    try:
        next(response for response in calls[-1] if response.events)
        return "started"
    except grpc.RpcError as error:
        return get_error_code(error)


def find_error_code(function, argument):
    try:
        function(argument)
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster(regions=20_000, memory="128MB") as cluster:
    stub, actual, status_codes = cluster.create_stub(), {}, {}
    for limit, flags, fields in [
        ("old values", ["--prefix", "invoice/"], {"old_values": True}),
        ("regions", [], {}),
    ]:
        flags += ["--shards", SHARD_COUNT, "--shard-by", "key"]
        cluster.run_command("feed", "create", "billing", *flags).check_returncode()
        calls = []
        assert any(start_call(index, **fields) == "overloaded" for index in range(SHARD_COUNT))
        outcome = start_call(0, **fields)
        actual[limit] = (outcome, outcome == "started" and find_error_code(list, calls[0]))
        status_codes[limit] = find_error_code(
            stub.GetFeedStatus, pb.GetFeedStatusRequest(name="billing")
        )
        for call in calls:
            call.cancel()
        cluster.run_command("feed", "drop", "billing").check_returncode()
expected = dict.fromkeys(actual, ("started", "fenced"))
expected["status"], actual["status"] = {"old values": None, "regions": "overloaded"}, status_codes
finish(actual != expected, expected, actual)
