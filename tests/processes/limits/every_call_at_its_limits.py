"""Every call at and above each documented limit, with repeated and overlapping arguments.

Alone, a call must give its documented outcome. Eight copies at once may also be overloaded. Each must end within
CALL_TIMEOUT_S, and no store may exceed MAX_STORE_MIB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, build_delete, build_put, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb

CALL_TIMEOUT_S, MAX_STORE_MIB, COPY_COUNT = 60, 1024, 8
MAX_KEY_BYTES, MAX_KEY_COUNT = 4096, 10_000
LONG_KEY, LARGE_KEY, LARGE_VALUE = b"k" * MAX_KEY_BYTES, b"large/00", os.urandom(MIB)


def build_batch(operation, count):
    return pb.BatchRequest(operations=[operation] * count)


def list_read_cases(now):
    identity = pb.TxnIdentity(id=os.urandom(16), first_try_ms=now.time_ms)
    yield "longest key", "Get", pb.GetRequest(key=LONG_KEY), "ok"
    yield "longer key", "Get", pb.GetRequest(key=LONG_KEY + b"k"), "too_large"
    for owner in (None, identity):
        for count, expected in ((31, "ok"), (33, "too_large"), (MAX_KEY_COUNT, "too_large")):
            request = pb.MultiGetRequest(keys=[LARGE_KEY] * count, reserve_for=owner)
            yield f"large row {count} times, reserved: {bool(owner)}", "MultiGet", request, expected
    yield (
        "absent longest keys",
        "MultiGet",
        pb.MultiGetRequest(keys=[b"a" * MAX_KEY_BYTES] * MAX_KEY_COUNT),
        "ok",
    )
    keys = [LARGE_KEY] * 31 + [b"a" * MAX_KEY_BYTES] * (MAX_KEY_COUNT - 31)
    yield "large rows and absent keys", "MultiGet", pb.MultiGetRequest(keys=keys), "too_large"
    for count in (MAX_KEY_COUNT + 1, 499_000, 600_000):
        yield f"{count} keys", "MultiGet", pb.MultiGetRequest(keys=[b"a"] * count), "too_large"
    yield "largest page", "Scan", pb.ScanRequest(prefix=b"large/", limit=MAX_KEY_COUNT), "ok"
    yield "larger page", "Scan", pb.ScanRequest(limit=MAX_KEY_COUNT + 1), "too_large"
    yield "long page token", "Scan", pb.ScanRequest(page_token=b"\xff" * MIB), "invalid_argument"
    yield "longest key", "GetRegion", pb.GetRegionRequest(key=LONG_KEY), "ok"


def list_write_cases(now):
    yield (
        "largest row",
        "Put",
        pb.PutRequest(key=LONG_KEY, value=LARGE_VALUE, origin=b"o" * 256),
        "ok",
    )
    yield "larger value", "Put", pb.PutRequest(key=b"k", value=LARGE_VALUE + b"v"), "too_large"
    yield "longer origin", "Delete", pb.DeleteRequest(key=b"k", origin=b"o" * 257), "too_large"
    yield "oversized message", "Put", pb.PutRequest(key=b"k", value=bytes(65 * MIB)), "too_large"
    puts = [build_put(b"many/%05d" % index, bytes(700)) for index in range(MAX_KEY_COUNT + 1)]
    yield "most keys", "Commit", pb.CommitRequest(mutations=puts[1:]), "ok"
    yield "more keys", "Commit", pb.CommitRequest(mutations=puts), "too_large"
    yield (
        "repeated key",
        "Commit",
        pb.CommitRequest(mutations=[build_delete(b"k")] * MAX_KEY_COUNT),
        "ok",
    )
    conditions = [pb.Condition(key=LARGE_KEY, absent=True)] * MAX_KEY_COUNT
    yield (
        "repeated condition",
        "Commit",
        pb.CommitRequest(conditions=conditions, mutations=puts[:1]),
        "ok",
    )
    ranges = [
        pb.KeyRange(start=b"large/", end=b"large0%d" % index) for index in range(MAX_KEY_COUNT)
    ]
    read_set = pb.ReadSet(read_ts=now.timestamp, ranges=ranges)
    yield (
        "overlapping read ranges",
        "Commit",
        pb.CommitRequest(read_set=read_set, mutations=puts[:1]),
        "ok",
    )
    yield (
        "longest prefix",
        "DeletePrefix",
        pb.DeletePrefixRequest(prefix=b"p" * MAX_KEY_BYTES, request_ts=now.timestamp),
        "ok",
    )


def list_batch_cases(_):
    get = pb.Operation(get=pb.GetRequest(key=b"a"))
    yield "most operations", "Batch", build_batch(pb.Operation(), 500_000), "invalid_argument"
    yield "more fields", "Batch", build_batch(get, 200_000), "too_large"
    for count, expected in ((63, "too_large"), (65, "too_large")):
        put = pb.Operation(put=pb.PutRequest(key=b"k", value=bytes(count * MIB)))
        yield f"operation of {count} MiB", "Batch", build_batch(put, 1), expected
    multi_get = pb.Operation(multi_get=pb.MultiGetRequest(keys=[b"a"] * MAX_KEY_COUNT))
    yield "largest reads", "Batch", build_batch(multi_get, 49), "ok"


def list_feed_cases(now):
    def build_request(**fields):
        return pb.FeedRequest(from_ts=now.timestamp - 1, until_ts=now.timestamp, **fields)

    def build_ranges(count, bound_bytes):
        keys = (b"%05d" % index for index in range(count))
        return [
            pb.KeyRange(start=key.ljust(bound_bytes, b"a"), end=key.ljust(bound_bytes, b"b"))
            for key in keys
        ]

    yield (
        "repeated prefix",
        "Feed",
        build_request(prefixes=[b"large/0"] * MAX_KEY_COUNT, initial_scan=True),
        "ok",
    )
    yield (
        "more ranges",
        "Feed",
        build_request(ranges=build_ranges(MAX_KEY_COUNT + 1, 8)),
        "too_large",
    )
    yield "most origins", "Feed", build_request(skip_origins=[b"o" * 256] * 64), "ok"
    yield "more origins", "Feed", build_request(skip_origins=[b"o"] * 65), "too_large"
    empty_range = pb.KeyRange(start=b"\xff" * MAX_KEY_BYTES, end=b"\xfe" * MAX_KEY_BYTES)
    yield (
        "empty range with long bounds",
        "Feed",
        build_request(ranges=[empty_range]),
        "invalid_argument",
    )
    yield "largest ranges", "Feed", build_request(ranges=build_ranges(MAX_KEY_COUNT, 1600)), "ok"
    for count, expected in ((1000, "ok"), (1001, "too_large")):
        request = pb.CreateFeedRequest(
            name="n" * 64,
            ranges=build_ranges(count, 16),
            shard_count=256,
            shard_by=pb.SHARD_BY_KEY,
            request_ts=now.timestamp,
        )
        yield f"{count} ranges", "CreateFeed", request, expected
    yield "largest feed", "GetFeedStatus", pb.GetFeedStatusRequest(name="n" * 64), "ok"
    yield "largest feed", "ListFeeds", pb.ListFeedsRequest(), "ok"
    yield (
        "long checkpoint",
        "AcknowledgeFeed",
        pb.AcknowledgeFeedRequest(name="n", checkpoint="c" * MIB),
        "invalid_argument",
    )
    yield (
        "long name",
        "SeekFeed",
        pb.SeekFeedRequest(name="n" * MIB, to_now=True, request_ts=now.timestamp),
        "too_large",
    )
    yield (
        "long name",
        "DropFeed",
        pb.DropFeedRequest(name="n" * MIB, request_ts=now.timestamp),
        "too_large",
    )


def get_outcomes(stub, method, request):
    try:
        result = getattr(stub, method)(
            iter([request]) if method == "Batch" else request, timeout=CALL_TIMEOUT_S
        )
        if method == "Batch":
            return {it.error.code or "ok" for response in result for it in response.results}
        if method in ("Feed", "DeletePrefix"):
            for _ in result:
                pass
        return {"ok"}
    except grpc.RpcError as error:
        return {get_error_code(error)}


with Cluster(regions=4, memory="512MB") as cluster, ThreadPoolExecutor(COPY_COUNT) as pool:
    stubs = [cluster.create_stub() for _ in range(COPY_COUNT)]
    for index in range(40):
        stubs[0].Put(
            pb.PutRequest(key=b"large/%02d" % index, value=LARGE_VALUE), timeout=CALL_TIMEOUT_S
        )
    failures = []
    for list_cases in (list_read_cases, list_write_cases, list_batch_cases, list_feed_cases):
        for name, method, request, expected in list_cases(
            stubs[0].GetTimestamp(pb.GetTimestampRequest())
        ):
            start_time = time.time()
            # The copies of the previous case can have left the store congested.
            while (alone := get_outcomes(stubs[0], method, request)) == {
                "overloaded"
            } and time.time() < start_time + 10:
                time.sleep(0.5)
            copies = [pool.submit(get_outcomes, stub, method, request) for stub in stubs]
            together = set().union(*(copy.result() for copy in copies))
            line = f"{method}, {name}: {alone} alone, {together} together"
            print(
                f"{line}, {time.time() - start_time:.1f} s, {cluster.list_store_memory_mib()} MiB"
            )
            if alone != {expected} or not together <= {expected, "overloaded"}:
                failures.append(f"{line}, instead of {expected}")
    peak_mib, stopped_nodes = max(cluster.list_store_memory_mib()), cluster.list_stopped_nodes()
    finish(
        failures or stopped_nodes or peak_mib > MAX_STORE_MIB,
        f"the documented outcomes, within {MAX_STORE_MIB} MiB",
        f"{peak_mib} MiB; stopped nodes {stopped_nodes}; failures {failures}",
    )
