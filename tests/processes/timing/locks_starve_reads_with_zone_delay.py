"""With a round trip of 180 ms between zones, a scan that meets a lock always times out.

Eight clients insert distinct keys in two regions. `--control` uses a round trip of 40 ms.
"""

import contextlib
import os
import threading
import time

import grpc
from core.support import get_error_code
from harness import finish
from limits.support import build_put
from support import IS_CONTROL, Cluster
from torpor.v1 import torpor_pb2 as messages


def insert_keys():
    while not is_stopped.is_set():
        mutations = [build_put(prefix + os.urandom(8), b"1") for prefix in (b"a/", b"z/")]
        with contextlib.suppress(grpc.RpcError):
            commits.append(client.Commit(messages.CommitRequest(mutations=mutations), timeout=10))


def scan_prefix(store):
    try:
        store.client.Scan(messages.ScanRequest(prefix=b"a/"), timeout=10)
        return "ok"
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster() as cluster:
    client, is_stopped, commits = cluster.stores[0].client, threading.Event(), []
    cluster.set_links(0.04 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_S", 0.18)))
    time.sleep(3)
    for _ in range(8):
        threading.Thread(target=insert_keys, daemon=True).start()
        time.sleep(0.3)
    time.sleep(2)
    expected, actual = ["ok"] * 3, [scan_prefix(store) for store in cluster.stores]
    is_stopped.set()
    finish(
        actual == expected and commits,
        f"scans of up to 10 s beside {len(commits)} commits: expected {expected}, actual {actual}",
    )
