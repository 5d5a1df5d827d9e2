"""A store refuses the Feed calls whose regions do not fit in its memory, and keeps a share for named feeds."""

import grpc
from support import Cluster, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb

# Each call takes over 2 MB, and the unnamed ones may hold a quarter of the 256 MB.
REGION_COUNT, MAX_CALL_COUNT = 20_000, 32


def wait_for_resolved_event(call):
    try:
        next(it for it in call if any(event.HasField("resolved") for event in it.events))
        return "resolved"
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster(regions=REGION_COUNT) as cluster:
    cluster.run_command("feed", "create", "billing").check_returncode()
    stub, calls, outcome = cluster.create_stub(), [], "resolved"
    while outcome == "resolved" and len(calls) <= MAX_CALL_COUNT:
        calls.append(stub.Feed(pb.FeedRequest(), timeout=170))
        outcome = wait_for_resolved_event(calls[-1])
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=60).timestamp
    request = pb.FeedRequest(name="billing", request_ts=request_ts)
    named_outcome = wait_for_resolved_event(stub.Feed(request, timeout=60))
finish(
    (outcome, named_outcome) != ("overloaded", "resolved") or len(calls) < MAX_CALL_COUNT // 2,
    f"one of the calls {MAX_CALL_COUNT // 2} to {MAX_CALL_COUNT + 1} is overloaded, and a named feed starts",
    f"call {len(calls)}: {outcome}; the named feed: {named_outcome}",
)
