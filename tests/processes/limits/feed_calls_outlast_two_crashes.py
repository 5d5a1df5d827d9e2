"""The Feed calls at four healthy stores outlast the crash and the restart of two stores in different zones.

Some regions lose their majority, so every call stalls. With --control, both stores are in one zone.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import IS_CONTROL, Cluster, finish, pb


def read_until_write(call):
    """Returns the error that ends `call` before its first transaction, if any."""
    try:
        next(event for it in call for event in it.events if event.HasField("txn"))
    except grpc.RpcError as error:
        return error.details()


with Cluster(regions=24, options=["--stores", "6"]) as cluster, ThreadPoolExecutor(4) as pool:
    stores, crashed_indexes = cluster.list_nodes("store"), (0, 3 if IS_CONTROL else 1)
    stubs = [cluster.create_stub(index) for index in range(6) if index not in crashed_indexes]
    calls = [stub.Feed(pb.FeedRequest(), timeout=60) for stub in stubs]
    for call in calls:
        next(call)
    results = pool.map(read_until_write, calls)
    for index in crashed_indexes:
        os.kill(stores[index]["pid"], signal.SIGKILL)
    time.sleep(5)
    for index in crashed_indexes:
        cluster.control_node("start", stores[index]["name"]).check_returncode()
    cluster.run_command("put", "key", "value").check_returncode()
    errors = [error for error in results if error]
    finish(errors, "every call delivers the next write", f"{len(errors)} ended: {set(errors)}")
