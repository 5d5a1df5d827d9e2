"""A store with --memory 256MB stays within it while Feed calls with 32 MB of ranges start and end."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, finish
from torpor.v1 import torpor_pb2 as pb

MAX_STORE_MIB = 256_000_000 // MIB


def read_feed(stub, request):
    with contextlib.suppress(grpc.RpcError):
        list(stub.Feed(request, timeout=30))


with Cluster() as cluster, ThreadPoolExecutor(4) as pool:
    now_ts = cluster.create_stub().GetTimestamp(pb.GetTimestampRequest()).timestamp
    keys = (b"%05d" % index for index in range(10_000))
    ranges = [pb.KeyRange(start=key.ljust(1600, b"a"), end=key.ljust(1600, b"b")) for key in keys]
    request = pb.FeedRequest(ranges=ranges, from_ts=now_ts - 1, until_ts=now_ts)
    list(pool.map(read_feed, [cluster.create_stub() for _ in range(24)], [request] * 24))
    # A store that a memory limit has killed counts as 0.
    peaks_mib = cluster.list_store_memory_mib()
    has_failed = not all(0 < peak_mib <= MAX_STORE_MIB for peak_mib in peaks_mib)
    finish(has_failed, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
