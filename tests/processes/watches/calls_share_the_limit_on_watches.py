"""Many small calls get no more watches than the store's limit, and those block no other client."""

import contextlib

from harness import Cluster, finish
from support import MIB, open_stub
from torpor.v1 import torpor_pb2 as pb

CALL_COUNT, PREFIXES_PER_CALL, PREFIX_BYTES = 900, 6, 4000
# A small store has 80 MiB for its watches, and each holds five copies of its prefix.
MAX_WATCH_COUNT = 80 * MIB // (5 * PREFIX_BYTES)


def add_watches(stub, prefixes):
    """Returns the number of accepted watches. Their call stays open."""
    call, kinds = stub.Watch(iter([pb.WatchRequest(add_prefixes=prefixes)]), timeout=200), []
    open_calls.callback(call.cancel)
    while kinds.count("synced") + kinds.count("failed") < len(prefixes):
        kinds += [event.WhichOneof("event") for event in next(call).events]
    return kinds.count("synced")


with (
    Cluster(regions=1, options=["--memory", "512MiB", "--workers", "2"]) as cluster,
    contextlib.ExitStack() as open_calls,
):
    store = cluster.list_nodes("store")[0]
    stub, other_stub = open_stub(store), open_stub(store)
    prefixes = [(b"%d/" % index).ljust(PREFIX_BYTES) for index in range(PREFIXES_PER_CALL)]
    watch_count = sum(add_watches(stub, prefixes) for _ in range(CALL_COUNT))
    request = pb.BatchRequest(operations=[{"put": {"key": b"k", "value": bytes(200_000)}}])
    result = next(other_stub.Batch(iter([request]), timeout=30)).results[0]
    other_count = add_watches(other_stub, [b"hub/"])
    finish(
        0.9 * MAX_WATCH_COUNT < watch_count <= MAX_WATCH_COUNT
        and not result.HasField("error")
        and other_count == 1,
        f"expected: nearly {MAX_WATCH_COUNT} watches, and the other client's put and watch; "
        f"actual: {watch_count}, {result.error.code or 'committed'}, {other_count}",
    )
