"""A watch reports `stalled` 3 s after its store hangs. An oversized prefix fails, and stalls no other."""

import os
import signal

import torpor
from harness import Cluster, finish
from support import MIB, WatchReader

# The promised 3 s, and an allowance for scheduling.
TIMEOUT_S = 5.5

with Cluster(regions=1) as cluster:
    stores, long_prefix = cluster.list_nodes("store"), "x" * 5 * MIB
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"])
    view = WatchReader(client, ["shipment/"])
    assert view.wait_for_kind("shipment/", "synced"), "the watch has not started"
    for store in stores:
        os.kill(store["pid"], signal.SIGSTOP)
    is_reported = view.wait_for_kind("shipment/", "stalled", TIMEOUT_S)
    for store in stores:
        os.kill(store["pid"], signal.SIGCONT)
    other_view = WatchReader(client, [long_prefix, "hub/"])
    actual = [
        is_reported,
        other_view.wait_for_kind(long_prefix, "failed"),
        other_view.wait_for_kind("hub/", "synced"),
    ]
    finish(all(actual), f"expected: stalled, failed and synced; actual: {actual}")
