"""With 180 ms between zones, DeletePrefix deletes keys that are overwritten without a pause.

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
        store.client.Put(messages.PutRequest(key=key, value=b"0"), timeout=30)
        for writer_store in cluster.stores[:WRITERS_PER_KEY]:
            threading.Thread(target=overwrite_key, args=(writer_store, key, stop_event)).start()
    start_time = time.time()
    try:
        call = store.client.DeletePrefix(messages.DeletePrefixRequest(prefix=prefix), timeout=120)
        return list(call)[-1].deleted_count
    except grpc.RpcError as error:
        return error.details()
    finally:
        stop_event.set()
        print(f"zone {store.zone}: {time.time() - start_time:.1f} s")


with Cluster() as cluster:
    cluster.set_links(0.01 if IS_CONTROL else 0.18)
    results = [delete_beside_writers(cluster, store) for store in cluster.stores]
finish(results == [KEY_COUNT] * 3, f"expected {KEY_COUNT} deleted keys 3 times; actual {results}")
