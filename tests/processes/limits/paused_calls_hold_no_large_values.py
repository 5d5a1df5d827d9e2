"""Paused scans and replays of values of 1 MiB delay no other, and deliver the same bytes when they resume."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, build_put, finish, pb

KEYS = [b"a", b"b", b"c"]
CALL_COUNT_PER_KIND = 50


def read_values(call):
    events = [event for response in call for event in response.events]
    rows = [it.row.value for it in events if it.HasField("row")]
    return rows + [(it.value, it.old_value) for event in events for it in event.txn.changes]


def resume_call(call, expected):
    """Returns False for a call that paused before memory was scarce, and was ended after 10 s."""
    try:
        assert read_values(call) == expected, "a resumed call has other values"
    except grpc.RpcError as error:
        assert "has read nothing" in error.details(), error
        return False
    return True


with Cluster() as cluster, ThreadPoolExecutor(32) as pool:
    stub = cluster.create_stub()
    old_values, values = ([os.urandom(MIB) for _ in KEYS] for _ in range(2))
    for generation in (old_values, values):
        mutations = map(build_put, KEYS, generation)
        commit_ts = stub.Commit(pb.CommitRequest(mutations=mutations), timeout=30).commit_ts
    put_ts = stub.Put(pb.PutRequest(key=KEYS[0], value=old_values[1]), timeout=30).commit_ts
    changes = [*zip(values, old_values, strict=True), (old_values[1], values[0])]
    interval = {"from_ts": commit_ts - 1, "until_ts": put_ts}
    kinds = [
        (
            pb.FeedRequest(initial_scan=True, from_ts=commit_ts, until_ts=put_ts),
            [*values, (old_values[1], b"")],
        ),
        (pb.FeedRequest(**interval), [(value, b"") for value, _ in changes]),
        (
            pb.FeedRequest(delivery=pb.DELIVERY_PER_REGION, **interval),
            [(value, b"") for value, _ in changes],
        ),
    ]
    # The replays must be over 3 s behind.
    time.sleep(3.5)
    paused_stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    paused = [(paused_stub.Feed(it), expected) for it, expected in kinds * CALL_COUNT_PER_KIND]
    time.sleep(3)
    start_time = time.time()
    for request, expected in [*kinds, (pb.FeedRequest(old_values=True, **interval), changes)]:
        assert read_values(stub.Feed(request, timeout=120)) == expected, "other values"
    duration_s = time.time() - start_time
    print(f"peak: {max(cluster.list_store_memory_mib())} MiB")
    resumed_count = sum(pool.map(resume_call, *zip(*paused, strict=True)))
    finish(
        duration_s > 3 or resumed_count < len(paused) / 2,
        "four calls in under 3 s, and most paused calls resume",
        f"{duration_s:.1f} s, and {resumed_count} of {len(paused)}",
    )
