"""Every streaming call with a reader that pauses, beside clients whose requests must all succeed.

First, one connection pauses a few calls of each kind. Its own other calls must succeed too, and the paused calls must
then deliver everything. Second, so many calls pause that they need more than the store's memory. The store must end
some Batch streams with `unavailable`, and serve the other client again. Every Feed call delivers everything.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import (
    BINARY,
    MIB,
    Cluster,
    build_delete,
    build_put,
    finish,
    get_error_code,
    wait_until,
)
from torpor.v1 import torpor_pb2 as pb

TIMEOUT_S, MAX_STORE_MIB = 60, 1024
# Above the 10 s after which a store can end a call.
PAUSE_S = 13
# Without it, grpcio enlarges its window until it holds the whole response.
FIXED_WINDOW = [("grpc.http2.bdp_probe", 0)]
OLD_VALUES = {b"old/%02d" % index: os.urandom(MIB if index % 10 else 300) for index in range(80)}
ROW_KEYS = [b"row/%04d" % index for index in range(1000)]
LARGE_ROW_KEYS = list(OLD_VALUES)[1:4]
# The keys of this transaction have no placeholders.
LARGE_KEYS = [(b"long/%04d" % index).ljust(4000) for index in range(1000)]
GET_COUNT = 1200


def commit_mutations(stub, mutations):
    return stub.Commit(pb.CommitRequest(mutations=mutations), timeout=TIMEOUT_S).commit_ts


def load_data(stub):
    """Returns the timestamp at which OLD_VALUES were deleted."""
    for key, value in OLD_VALUES.items():
        commit_mutations(stub, [build_put(key, value)])
    for start in range(0, len(ROW_KEYS), 100):
        commit_mutations(
            stub, [build_put(key, bytes(10_000)) for key in ROW_KEYS[start : start + 100]]
        )
    commit_mutations(stub, [build_put(b"temporary/%04d" % index, b"v") for index in range(3000)])
    puts = [build_put(key, b"") for key in LARGE_KEYS]
    commit_ts = commit_mutations(stub, puts + [build_delete(key) for key in OLD_VALUES])
    request = pb.CreateFeedRequest(
        name="audit", prefixes=[b"row/"], initial_scan=True, request_ts=commit_ts
    )
    stub.CreateFeed(request, timeout=TIMEOUT_S)
    return commit_ts


def list_events(call):
    return [event for response in call for event in response.events]


def check_rows(call):
    assert [it.row.key for it in list_events(call) if it.HasField("row")] == ROW_KEYS


def check_large_rows(call):
    assert [it.row.key for it in list_events(call) if it.HasField("row")] == LARGE_ROW_KEYS


def check_large_keys(call):
    assert [it.key for event in list_events(call) for it in event.txn.changes] == LARGE_KEYS


def check_old_values(call):
    changes = [change for event in list_events(call) for change in event.txn.changes]
    assert sorted((it.key, it.old_value) for it in changes) == list(OLD_VALUES.items()), (
        "wrong old values"
    )


def check_results(call):
    assert sorted(it.id for response in call for it in response.results) == list(range(GET_COUNT))


def check_deleted_count(call):
    assert list(call)[-1].deleted_count == 3000


def open_scan(stub, until_ts, prefixes=(b"row/",), **fields):
    request = pb.FeedRequest(
        prefixes=prefixes, initial_scan=True, from_ts=until_ts - 1, until_ts=until_ts, **fields
    )
    return stub.Feed(request, timeout=4 * TIMEOUT_S)


def open_replay(stub, until_ts, **fields):
    request = pb.FeedRequest(
        prefixes=[b"old/"], old_values=True, from_ts=until_ts - 1, until_ts=until_ts, **fields
    )
    return stub.Feed(request, timeout=4 * TIMEOUT_S)


def open_batch(stub):
    """The requests and the results both exceed their windows."""
    operations = (
        pb.Operation(id=index, get=pb.GetRequest(key=b"k" * 2000)) for index in range(GET_COUNT)
    )
    return stub.Batch(
        (pb.BatchRequest(operations=[it]) for it in operations), timeout=4 * TIMEOUT_S
    )


def make_requests(stub):
    stub.Put(pb.PutRequest(key=b"photo", value=bytes(200_000)), timeout=TIMEOUT_S)
    assert (
        len(stub.MultiGet(pb.MultiGetRequest(keys=ROW_KEYS[:300]), timeout=TIMEOUT_S).rows) == 300
    )
    check_results(open_batch(stub))


def pause_each_kind(cluster, other, commit_ts):
    stub = cluster.create_stub(options=FIXED_WINDOW)
    paused = [(open_batch(stub), check_results) for _ in range(6)]
    for delivery in pb.Delivery.values():
        paused.append((open_scan(stub, commit_ts, delivery=delivery), check_rows))
        paused.append((open_replay(stub, commit_ts, delivery=delivery), check_old_values))
    paused.append(
        (
            stub.DeletePrefix(pb.DeletePrefixRequest(prefix=b"temporary/", request_ts=commit_ts)),
            check_deleted_count,
        )
    )
    request_ts = stub.GetTimestamp(pb.GetTimestampRequest(), timeout=TIMEOUT_S).timestamp
    named_call = stub.Feed(pb.FeedRequest(name="audit", request_ts=request_ts))
    progress = next(
        it.scan_progress
        for response in named_call
        for it in response.events
        if it.HasField("scan_progress")
    )
    command = [BINARY, "feed", "--from", str(commit_ts - 1), "--initial-scan", "--old-values"]
    cluster.children.append(subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE))
    end_time = time.time() + PAUSE_S
    while time.time() < end_time:
        make_requests(other)
        make_requests(stub)
        stub.AcknowledgeFeed(
            pb.AcknowledgeFeedRequest(name="audit", checkpoint=progress.checkpoint),
            timeout=TIMEOUT_S,
        )
        check_rows(open_scan(other, commit_ts))
        check_old_values(open_replay(other, commit_ts))
    with ThreadPoolExecutor(len(paused)) as pool:
        for result in [pool.submit(check, call) for call, check in paused]:
            result.result()


def get_outcome(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except grpc.RpcError as error:
        return get_error_code(error)


def pause_above_the_budget(cluster, other, commit_ts):
    stubs = [cluster.create_stub(options=FIXED_WINDOW) for _ in range(3)]
    large_keys = pb.FeedRequest(prefixes=[b"long/"], from_ts=commit_ts - 1, until_ts=commit_ts)
    feeds = [(open_scan(stub, commit_ts, LARGE_ROW_KEYS), check_large_rows) for stub in stubs * 40]
    feeds += [
        (stub.Feed(large_keys, timeout=4 * TIMEOUT_S), check_large_keys) for stub in stubs * 15
    ]
    batches = [(open_batch(stub), check_results) for stub in stubs for _ in range(12)]
    time.sleep(3)
    request = pb.MultiGetRequest(keys=ROW_KEYS * 3)
    # On a busy machine, the client needs longer to send enough requests to exhaust the memory.
    assert wait_until(lambda: get_outcome(other.MultiGet, request) == "overloaded", PAUSE_S)
    check_rows(open_scan(other, commit_ts))
    check_large_keys(other.Feed(large_keys, timeout=TIMEOUT_S))
    assert wait_until(lambda: get_outcome(other.MultiGet, request) == "ok", TIMEOUT_S), (
        "a read of 30 MB is refused"
    )
    with ThreadPoolExecutor(len(feeds) + len(batches)) as pool:
        groups = [
            [pool.submit(get_outcome, check, call) for call, check in calls]
            for calls in (feeds, batches)
        ]
        return [{result.result() for result in group} - {"ok"} for group in groups]


with Cluster(memory="512MB") as cluster:
    other = cluster.create_stub()
    commit_ts = load_data(other)
    pause_each_kind(cluster, other, commit_ts)
    errors = pause_above_the_budget(cluster, other, commit_ts)
    peak_mib = max(cluster.list_store_memory_mib())
    finish(
        errors != [set(), {"unavailable"}] or peak_mib > MAX_STORE_MIB,
        f"some Batch streams end with unavailable, and no call otherwise, within {MAX_STORE_MIB} MiB",
        f"errors {errors}, {peak_mib} MiB",
    )
