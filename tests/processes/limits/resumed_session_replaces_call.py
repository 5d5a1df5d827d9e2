"""A call that resumes a session ends the earlier one, so one consumer holds one reserved subscription."""

import time

import grpc
from support import Cluster, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb


def read_until(call, timestamp):
    try:
        next(it for it in call if any(event.resolved.ts >= timestamp for event in it.events))
        return "resolved"
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster() as cluster:
    arguments = ["--shards", 2, "--shard-by", "key"]
    cluster.run_command("feed", "create", "billing", *arguments).check_returncode()
    stub = cluster.create_stub()
    session = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    calls = []
    for fields in [
        {"shard": 0, "request_ts": session},
        {"shard": 1, "request_ts": session},
        {"shard": 0, "session": session},
    ]:
        calls.append(stub.Feed(pb.FeedRequest(name="billing", **fields), timeout=120))
        next(calls[-1])
    time.sleep(1)
    end_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    outcomes = [read_until(call, end_ts) for call in calls]
expected = ["unavailable", "resolved", "resolved"]
finish(outcomes != expected, expected, outcomes)
