"""After three stores restart at rotated addresses, an open feed's lag stays within 3 s plus 0.5 s of downtime."""

import os
import signal
import subprocess
import time

from harness import Cluster, Feed, finish, wait_until

with Cluster(stores=3, regions=100) as cluster, Feed(cluster) as feed:
    stores = cluster.list_nodes("store")
    processes = []
    try:
        for store in stores:
            os.kill(store["pid"], signal.SIGKILL)
        killed_at = time.time()
        time.sleep(0.3)
        for store, other_store in zip(stores, stores[1:] + stores[:1], strict=False):
            addresses = {
                store[field]: other_store[field]
                for field in ("address", "peer_address", "http_address")
            }
            processes.append(
                subprocess.Popen(
                    [addresses.get(argument, argument) for argument in store["command"]],
                    stderr=subprocess.DEVNULL,
                )
            )
        cluster.run_command("put", "key", "value")
        outage_s = time.time() - killed_at
        is_delivered = wait_until(lambda: ("key", "value") in feed.changes, 30)
        time.sleep(5)
    finally:
        for process in processes:
            process.kill()
finish(
    is_delivered and feed.max_lag_s <= 3.5 and not feed.violations,
    f"a new client committed {outage_s:.1f} s after the kill; the open feed's max lag was {feed.max_lag_s:.1f} s (limit 3.5)",
)
