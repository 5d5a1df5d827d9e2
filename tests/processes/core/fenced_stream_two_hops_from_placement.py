"""A fenced consumer's stream ends at a store that is 3 links from the placement members.

--control keeps the link between stores b and c. --auto-ack sets `auto_ack`.
"""

import itertools
import sys
import time

import grpc
from harness import finish, wait_until
from support import RoutedCluster, Store, cut_links, get_error_code, try_put
from torpor.v1.torpor_pb2 import FeedRequest

with RoutedCluster() as cluster:
    nodes = cluster.nodes
    store = Store(nodes["store-b"])
    assert wait_until(lambda: try_put(store, b"key") == "committed", 20)
    store.call_method("CreateFeed", (1, b"billing"), (11, store.get_timestamp()))
    members = [nodes[f"placement-{zone}"] for zone in "abc"]
    links = list(itertools.product([nodes["store-a"], nodes["store-b"]], members))
    if "--control" not in sys.argv:
        links.append((nodes["store-b"], nodes["store-c"]))
    fields = [(10, b"billing"), (16, store.get_timestamp())]
    if "--auto-ack" in sys.argv:
        fields.append((FeedRequest.AUTO_ACK_FIELD_NUMBER, 1))
    first_call = store.open_feed(*fields, timeout=30)
    next(first_call)
    cut_links(links)
    time.sleep(5)
    successor_store = Store(nodes["store-c"])
    second_call = successor_store.open_feed(
        (10, b"billing"), (16, successor_store.get_timestamp()), timeout=60
    )
    next(second_call)
    start_time, last_response_s = time.monotonic(), 0
    try:
        for _ in first_call:
            last_response_s = time.monotonic() - start_time
    except grpc.RpcError as error:
        code, duration_s = get_error_code(error), time.monotonic() - start_time
    finish(
        code == "fenced" and duration_s < 5,
        f"expected: fenced within 5 s; actual: {code} after {duration_s:.1f} s, "
        f"with the last response after {last_response_s:.1f} s",
    )
