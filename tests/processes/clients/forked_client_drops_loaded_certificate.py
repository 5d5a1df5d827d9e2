"""A forked worker cannot use its client while the TLS files are half replaced, although its parent can.

Promise: the client ignores the files of `tls_dir` while they are invalid or mismatched, and connects
again after `fork` (clients/python/README.md#tls).
Trigger: a renewal has replaced tls.key but not yet tls.crt when a worker makes its first call.
`--control` uses a thread instead of a child.
"""

import multiprocessing
import shutil
import sys
import threading
import time

import harness
import torpor

WORKER_CLASS = threading.Thread if "--control" in sys.argv else multiprocessing.Process


def read_shipment(client, results):
    try:
        results.put(client.get("shipment/17"))
    except Exception as error:
        results.put(repr(error)[:70])


with harness.Cluster(regions=1, options=("--tls",)) as cluster:
    tls_directory = shutil.copytree(cluster.data_dir / "tls/admin", cluster.directory / "app")
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], tls_dir=tls_directory)
    client.put("shipment/17", "loaded")
    shutil.copy(cluster.data_dir / "tls/node/tls.key", tls_directory)
    time.sleep(1.5)
    results = multiprocessing.SimpleQueue()
    worker = WORKER_CLASS(target=read_shipment, args=(client, results))
    worker.start()
    expected, actual = client.get("shipment/17"), results.get()
    worker.join()
    harness.finish(actual == expected, f"expected: {expected}, as in the parent; actual: {actual}")
