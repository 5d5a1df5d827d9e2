"""With 180 ms between zones, DeletePrefix deletes exactly the keys between those that are overwritten.

No fault. --control uses 10 ms.
"""

import contextlib
import threading
import time

import grpc
from harness import finish
from support import IS_CONTROL, Cluster, messages

KEY_COUNT, WRITERS_PER_KEY = 2, 3


def overwrite_key(store, key, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(grpc.RpcError):
            store.client.Put(messages.PutRequest(key=key, value=b"1"), timeout=10)


def delete_beside_writers(cluster, store):
    prefix, stop_event = f"{store.name}/".encode(), threading.Event()
    keys = [prefix + b"%d" % index for index in range(KEY_COUNT)]
    for key in keys:
        idle_put = messages.PutRequest(key=key + b"/idle", value=b"0")
        request_ts = store.client.Put(idle_put, timeout=30).commit_ts
    for key in keys:
        store.client.Put(messages.PutRequest(key=key, value=b"0"), timeout=30)
        for writer_store in cluster.stores[:WRITERS_PER_KEY]:
            threading.Thread(target=overwrite_key, args=(writer_store, key, stop_event)).start()
    start_time = time.time()
    try:
        request = messages.DeletePrefixRequest(prefix=prefix, request_ts=request_ts)
        response = list(store.client.DeletePrefix(request, timeout=120))[-1]
        return response.deleted_count, response.kept_count
    except grpc.RpcError as error:
        return error.details()
    finally:
        stop_event.set()
        print(f"zone {store.zone}: {time.time() - start_time:.1f} s")


with Cluster() as cluster:
    cluster.set_links(0.01 if IS_CONTROL else 0.18)
    results = [delete_beside_writers(cluster, store) for store in cluster.stores]
finish(
    results == [(KEY_COUNT, KEY_COUNT)] * 3,
    f"expected {KEY_COUNT} deleted and kept keys 3 times; actual {results}",
)
