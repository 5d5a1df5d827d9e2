"""A store with --memory 256MB stays near it under every kind of very large call at once.

Small writes and a live feed continue meanwhile. The limit is a fifth higher than the budget, because the
pages that the allocator keeps depend on timing.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, build_put, finish, pb

MAX_STORE_MIB, DURATION_S = 256_000_000 * 6 // 5 // MIB, 12


def repeat_call(call):
    """Returns how often it has succeeded."""
    stub, success_count = cluster.create_stub(), 0
    while time.time() < end_time:
        with contextlib.suppress(grpc.RpcError):
            call(stub)
            success_count += 1
    return success_count


with Cluster() as cluster, ThreadPoolExecutor(16) as pool:
    stub, large_keys = cluster.create_stub(), [b"large/%d" % index for index in range(20)]
    for key in large_keys:
        stub.Put(pb.PutRequest(key=key, value=bytes(MIB)), timeout=30)
    puts = [build_put((b"key/%d" % index).ljust(4000), b"") for index in range(1000)]
    commit_ts = stub.Commit(pb.CommitRequest(mutations=puts), timeout=30).commit_ts
    keys = (b"%05d" % index for index in range(10_000))
    ranges = [pb.KeyRange(start=key.ljust(1600, b"a"), end=key.ljust(1600, b"b")) for key in keys]
    replay = pb.FeedRequest(from_ts=commit_ts - 1, until_ts=commit_ts)
    wide_feed = pb.FeedRequest(ranges=ranges, from_ts=commit_ts - 1, until_ts=commit_ts)
    batch = pb.BatchRequest(operations=[pb.Operation(get=pb.GetRequest(key=bytes(MIB)))] * 57)
    time.sleep(3.5)

    live_feed = stub.Feed(pb.FeedRequest(prefixes=[b"small"], from_ts=commit_ts), timeout=120)
    paused_stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    paused_calls = [paused_stub.Feed(replay) for _ in range(20)]
    end_time = time.time() + DURATION_S
    calls = [
        lambda stub: list(stub.Feed(wide_feed, timeout=DURATION_S)),
        lambda stub: list(stub.Batch(iter([batch]), timeout=DURATION_S)),
        lambda stub: stub.MultiGet(pb.MultiGetRequest(keys=large_keys), timeout=DURATION_S),
    ]
    success_counts = pool.map(repeat_call, calls * 3)
    changes = (
        it for response in live_feed for event in response.events for it in event.txn.changes
    )
    write_count = 0
    while time.time() < end_time:
        write_count += 1
        stub.Put(pb.PutRequest(key=b"small", value=b"%d" % write_count), timeout=30)
        assert next(changes).value == b"%d" % write_count
    print(f"{write_count} small writes; successful large calls: {list(success_counts)}")
    peaks_mib = cluster.list_store_memory_mib()
    finish(max(peaks_mib) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
