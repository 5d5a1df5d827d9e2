"""Each Feed call keeps its ranges (up to 32 MiB) outside the memory budget: 40 calls hold 1.3 GiB with --memory 256MB.

With --control, the bounds of the same 10,000 ranges have 8 bytes.
"""

import contextlib
import threading
import time

import grpc
from support import IS_CONTROL, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

BOUND_BYTES = 8 if IS_CONTROL else 1600

with Cluster() as cluster:
    stub = cluster.create_stub()
    ranges = [
        pb.KeyRange(
            start=(b"%05d" % index).ljust(BOUND_BYTES, b"a"),
            end=(b"%05d" % index).ljust(BOUND_BYTES, b"b"),
        )
        for index in range(10_000)
    ]
    calls = []

    def read_responses(call):
        with contextlib.suppress(grpc.RpcError):
            for _ in call:
                pass

    for _ in range(40):
        with contextlib.suppress(grpc.RpcError):
            call = stub.Feed(pb.FeedRequest(ranges=ranges))
            next(call)
            calls.append(call)
            threading.Thread(target=read_responses, args=(call,), daemon=True).start()
    time.sleep(5)
    resident_mib = cluster.list_store_memory_mib("VmRSS")[0]
    for call in calls:
        call.cancel()
    finish(
        resident_mib > 512,
        "store-1 stays near 256 MB, or refuses calls with overloaded",
        f"{len(calls)} of 40 calls accepted; resident size {resident_mib} MiB",
    )
