"""Promise: `run_transaction` reserves contended keys, so that their writers take turns, and
the cluster works with round trips between zones of up to 200 ms.

Trigger: no fault, and 150 ms between zones. A transaction reads and writes two keys whose leaders are in
the other two zones, while one client adds to one of them, one request at a time. --control uses 10 ms.

Cause: a reservation lasts `RESERVATION_TIMEOUT` (500 ms) from its grant. Its read and the commit's
arrival take four round trips.
"""

import collections
import threading
import time

import torpor
from harness import finish
from support import IS_CONTROL, DistantCluster

ROUND_TRIP_S = 0.01 if IS_CONTROL else 0.15
KEYS, TXN_COUNT = ["account/1", "vessel/9"], 2

with DistantCluster() as cluster:
    cluster.run_command("settings", "--merging", "off", "--balancing", "off")
    for key, store in zip(KEYS, cluster.stores[1:], strict=True):
        cluster.run_command("transfer-leader", key, "--to", store.id)
    cluster.set_round_trip(ROUND_TRIP_S)
    time.sleep(4)
    counts, is_finished = collections.Counter(), threading.Event()

    def add_repeatedly():
        with torpor.Client(cluster.endpoints, zone="a") as client:
            while not is_finished.is_set():
                client.commit({KEYS[0]: torpor.Add(1)})
                counts["adds"] += 1

    def transfer_funds(txn):
        counts["body runs"] += 1
        source, target = txn.get_many(KEYS)
        txn.put(KEYS[0], str(int(source or 0) - 1))
        txn.put(KEYS[1], str(int(target or 0) + 1))

    with torpor.Client(cluster.endpoints, zone="a") as client:
        client.run_transaction(transfer_funds)
        writer = threading.Thread(target=add_repeatedly)
        writer.start()
        time.sleep(2)
        for _ in range(TXN_COUNT):
            try:
                client.run_transaction(transfer_funds)
                counts["commits"] += 1
            except torpor.TorporError as error:
                counts[type(error).__name__] += 1
        is_finished.set()
        writer.join()
    finish(
        counts["commits"] == TXN_COUNT,
        f"expected: {TXN_COUNT} commits, each within 10 s; actual: {counts['commits']}, with {dict(counts)}",
    )
