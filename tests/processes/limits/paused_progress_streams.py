"""Paused readers of DeletePrefix, DrainNode and VerifyReplicas delay no other call, and finish when they resume."""

import json
import time

from google.protobuf.wrappers_pb2 import BoolValue
from harness import encode_integer_fields, format_key
from support import Cluster, build_put, finish, pb

REGION_COUNT, TIMEOUT_S = 100, 120
# Above the 10 s after which a store can end a call.
PAUSE_S = 12
# A few progress messages fill it.
SMALL_WINDOW = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 16)]

with Cluster(regions=REGION_COUNT, options=["--stores", "6"]) as cluster:
    stub = cluster.create_stub()
    keys = [format_key(index, "row").encode() for index in range(REGION_COUNT)]
    puts = [build_put(key, b"value") for key in keys]
    commit_ts = stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts
    store_id = json.loads(cluster.run_command("status", "--json").stdout)["stores"][-1]["id"]
    # The Python package has no stubs for this service. Field 1 of both responses is `complete`.
    channel = cluster.open_channel(options=SMALL_WINDOW)
    admin_calls = [
        channel.unary_stream(f"/torpor.v1.Admin/{name}", None, BoolValue.FromString)(
            request, timeout=TIMEOUT_S
        )
        for name, request in (
            ("VerifyReplicas", b""),
            ("DrainNode", encode_integer_fields({1: store_id, 3: commit_ts})),
        )
    ]
    deletion = cluster.create_stub(options=SMALL_WINDOW).DeletePrefix(
        pb.DeletePrefixRequest(prefix=b"bench/", request_ts=commit_ts), timeout=TIMEOUT_S
    )
    end_time = time.time() + PAUSE_S
    while time.time() < end_time:
        stub.Put(pb.PutRequest(key=b"other", value=bytes(200_000)), timeout=5)
        rows = stub.Scan(pb.ScanRequest(prefix=b"bench/"), timeout=5).rows
        time.sleep(0.2)
    assert rows, "the window has not paused the deletion"
    actual = [list(deletion)[-1].deleted_count, *(list(call)[-1].value for call in admin_calls)]
    expected = [REGION_COUNT, True, True]
    finish(actual != expected, expected, actual)
