"""A store with --memory 256MB stays within it under the largest Feed, Batch and unary messages at once.

Each kind of call must succeed again once the load has ended.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from harness import wait_until
from support import MIB, Cluster, finish, pb

MAX_STORE_MIB = 256_000_000 // MIB
LOAD_DURATION_S = 8

with Cluster() as cluster, ThreadPoolExecutor(6) as pool:
    stub = cluster.create_stub()
    now_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    keys = [(b"%05d" % index).ljust(3200) for index in range(10_000)]
    ranges = [pb.KeyRange(start=key[:1599] + b"a", end=key[:1599] + b"b") for key in keys]
    gets = [pb.Operation(get=pb.GetRequest(key=key)) for key in keys]
    batch_request = pb.BatchRequest(operations=gets + gets)

    def call_feed(stub, timeout_s, until_ts=0):
        list(
            stub.Feed(
                pb.FeedRequest(ranges=ranges, until_ts=until_ts, from_ts=now_ts - 1),
                timeout=timeout_s,
            )
        )

    def call_batch(stub, timeout_s):
        list(stub.Batch(iter([batch_request]), timeout=timeout_s))

    def call_multi_get(stub, timeout_s):
        stub.MultiGet(pb.MultiGetRequest(keys=keys), timeout=timeout_s)

    def is_served(call, *arguments):
        with contextlib.suppress(grpc.RpcError):
            call(cluster.create_stub(), *arguments)
            return True

    def repeat_call(call):
        deadline = time.time() + LOAD_DURATION_S
        while time.time() < deadline:
            is_served(call, deadline - time.time())

    list(pool.map(repeat_call, [call_feed, call_batch, call_multi_get] * 2))
    # A store that a memory limit has killed counts as 0.
    peaks_mib = cluster.list_store_memory_mib()
    for call in ((call_feed, 30, now_ts), (call_batch, 30), (call_multi_get, 30)):
        assert wait_until(lambda call=call: is_served(*call), 30), f"{call[0].__name__} fails"
    has_failed = not all(0 < peak_mib <= MAX_STORE_MIB for peak_mib in peaks_mib)
    finish(has_failed, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
