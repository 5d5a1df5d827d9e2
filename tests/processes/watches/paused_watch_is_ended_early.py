"""A call with less than 64 MiB of unread changes gets all of them once its client reads again.

Trigger: five such calls together exceed the store's memory for changes. With --control, there is only one.
"""

import sys

import grpc
from harness import Cluster, finish
from support import MIB, open_stub
from torpor.v1 import torpor_pb2 as pb

CALL_COUNT, CHANGE_COUNT = 1 if "--control" in sys.argv else 5, 25


def read_events(call, last_kind, last_count):
    """Returns the name of the status code."""
    kinds = []
    try:
        while kinds.count(last_kind) < last_count:
            kinds += [event.WhichOneof("event") for event in next(call).events]
    except grpc.RpcError as error:
        return error.code().name
    return "OK"


with Cluster(regions=1, options=["--memory", "512MiB", "--workers", "2"]) as cluster:
    store = cluster.list_nodes("store")[0]
    keys, calls = [b"hub/%d/routes" % index for index in range(CALL_COUNT)], []
    for key in keys:
        paused_stub = open_stub(store, options=[("grpc.http2.bdp_probe", 0)])
        calls.append(paused_stub.Watch(iter([pb.WatchRequest(add_prefixes=[key])]), timeout=120))
        assert read_events(calls[-1], "synced", 1) == "OK"
    stub = open_stub(store)
    for key in keys * CHANGE_COUNT:
        stub.Put(pb.PutRequest(key=key, value=bytes(MIB)), timeout=30)
    codes = {read_events(call, "txn", CHANGE_COUNT) for call in calls}
    assert codes <= {"OK", "RESOURCE_EXHAUSTED", "UNAVAILABLE"}, codes
    finish(codes == {"OK"}, f"expected: {CHANGE_COUNT} changes for each call; actual: {codes}")
