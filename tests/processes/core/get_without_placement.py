"""With every placement member down, a get fails at a store that holds a replica of the key.

The three stores run. The key was written through one store, and is read through each of them.
`--control` reads the key through each store before the outage, which caches its route.
"""

import sys
import time

import grpc
from harness import Cluster, finish
from support import Store, decode_message, get_error_code


def get_value(store):
    try:
        return decode_message(store.call_method("Get", (1, b"key"), timeout=3)[1][0])[2][0].decode()
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster(regions=1, options=["--memory", "256MB", "--workers", "2"]) as cluster:
    stores = [Store(node) for node in cluster.list_nodes("store")]
    stores[0].put_value(b"key", b"value")
    if "--control" in sys.argv:
        list(map(get_value, stores))
    for member in cluster.list_nodes("placement"):
        cluster.control_node("kill", member)
    time.sleep(1)
    expected, actual = ["value"] * 3, list(map(get_value, stores))
    finish(actual == expected, f"get at each store: expected {expected}, actual {actual}")
