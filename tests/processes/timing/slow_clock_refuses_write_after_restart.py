"""A store whose wall clock is behind gives `outcome_unknown` to the first puts after its restart.

The puts have no identity, so the store dates them. `--control` leaves its clock correct.
"""

import time

import grpc
from core.support import get_error_code
from harness import finish
from support import IS_CONTROL, Cluster
from torpor.v1 import torpor_pb2 as messages


def send_first_put(store):
    """Returns the first answer that the store gives after it has started."""
    deadline = time.time() + 10
    while time.time() < deadline:
        try:
            store.client.Put(
                messages.PutRequest(key=b"a", value=b"1"), timeout=10, wait_for_ready=True
            )
            return "ok"
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNAVAILABLE:
                print(error.details())
                return get_error_code(error)
    return "unavailable"


with Cluster() as cluster:
    store, actual = cluster.stores[0], []
    cluster.set_clock_offset(store, 0 if IS_CONTROL else -3600)
    time.sleep(4)
    for _ in range(8):
        cluster.kill_node(store)
        time.sleep(1)
        cluster.start_node(store)
        actual.append(send_first_put(store))
        time.sleep(1)
    finish(set(actual) == {"ok"}, f"first put after each restart: expected ok, actual {actual}")
