"""A named feed's consumer starts, acknowledges and is fenced at a store that is 3 links from the members.

--control keeps the link between stores b and c.
"""

import itertools
import sys
import time

import grpc
from harness import finish, wait_until
from support import RoutedCluster, Store, cut_links, decode_message, get_error_code, try_put


def read_checkpoint(store):
    call = store.open_feed((10, b"billing"), (16, store.get_timestamp()), timeout=20)
    for response in call:
        for event in map(decode_message, response[1]):
            for resolved in map(decode_message, event[2]):
                call.cancel()
                return resolved[2][0]


def acknowledge_checkpoint(store, checkpoint):
    try:
        store.call_method("AcknowledgeFeed", (1, b"billing"), (2, checkpoint))
    except grpc.RpcError as error:
        return get_error_code(error)
    return "acknowledged"


def measure_call(function, *arguments):
    start_time = time.monotonic()
    result = function(*arguments)
    durations_s.append(round(time.monotonic() - start_time, 1))
    return result


with RoutedCluster() as cluster:
    nodes, durations_s = cluster.nodes, []
    store = Store(nodes["store-b"])
    assert wait_until(lambda: try_put(store, b"key") == "committed", 20)
    store.call_method("CreateFeed", (1, b"billing"), (11, store.get_timestamp()))
    members = [nodes[f"placement-{zone}"] for zone in "abc"]
    links = list(itertools.product([nodes["store-a"], nodes["store-b"]], members))
    if "--control" not in sys.argv:
        links.append((nodes["store-b"], nodes["store-c"]))
    cut_links(links)
    time.sleep(4)
    checkpoint = measure_call(read_checkpoint, store)
    results = [measure_call(acknowledge_checkpoint, store, checkpoint)]
    read_checkpoint(Store(nodes["store-c"]))
    results.append(measure_call(acknowledge_checkpoint, store, checkpoint))
    finish(
        results == ["acknowledged", "fenced"] and max(durations_s) <= 3,
        "expected: a checkpoint, then acknowledged and fenced, within 3 s each; "
        f"actual: {results}, {durations_s} s",
    )
