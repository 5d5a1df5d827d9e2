"""Feed calls that pause within large transactions, at a store short of memory, deliver what a prompt call does.

The transactions span two regions, and have old values, deletions and TTLs. One kind of call reads several, in one region.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, build_delete, build_put, finish, pb

CALLS_PER_KIND, PAUSE_S = 8, 12


def build_mutation(index):
    key = (b"%04d" % index).ljust(3000)
    if random.random() < 0.1:
        return build_delete(key)
    mutation = build_put(key, random.randbytes(random.choice([0, 100, 300, 2000])))
    if random.random() < 0.1:
        mutation.put.ttl_ms = 3_600_000
    return mutation


def hash_changes(call):
    """Ignores how per-region delivery orders the regions."""
    txns = (it.txn for response in call for it in response.events if it.HasField("txn"))
    return sorted(
        (txn.commit_ts, txn.continued, len(txn.changes), hash(txn.SerializeToString()))
        for txn in txns
    )


def commit_txn(stub):
    request = pb.CommitRequest(mutations=map(build_mutation, range(1000)))
    return stub.Commit(request, timeout=30).commit_ts


def open_shards(stub, name, until_ts):
    fields = {"name": name, "until_ts": until_ts, "request_ts": until_ts}
    return [stub.Feed(pb.FeedRequest(shard=index, **fields), timeout=120) for index in range(2)]


with Cluster() as cluster:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    cluster.run_command("split", "0500").check_returncode()
    first_ts, _ = commit_txn(stub), commit_txn(stub)
    for name in ("prompt", "paused"):
        arguments = ("feed", "create", name, "--shards", 2, "--shard-by", "key")
        cluster.run_command(*arguments).check_returncode()
    last_ts = commit_txn(stub)
    ranges = [pb.KeyRange(start=b"0100", end=b"0400"), pb.KeyRange(start=b"0450")]
    requests = [
        pb.FeedRequest(**{"from_ts": last_ts - 1, "until_ts": last_ts, **options})
        for options in (
            {"old_values": True},
            {"ranges": ranges},
            {"ranges": ranges[:1], "from_ts": first_ts - 1},
            {"max_txn_bytes": 1_500_000},
            {"delivery": pb.DELIVERY_PER_REGION},
        )
    ]
    time.sleep(3.5)
    expected = [hash_changes(call) for call in open_shards(stub, "prompt", last_ts)]
    expected += [hash_changes(stub.Feed(it, timeout=60)) for it in requests] * CALLS_PER_KIND
    assert all(expected), expected
    calls = open_shards(stub, "paused", last_ts)
    calls += [stub.Feed(request, timeout=120) for request in requests * CALLS_PER_KIND]
    time.sleep(PAUSE_S)
    with ThreadPoolExecutor(len(calls)) as pool:
        actual = list(pool.map(hash_changes, calls))
    different_count = sum(left != right for left, right in zip(actual, expected, strict=True))
    finish(different_count > 0, "equal changes", f"{different_count} calls differ")
