"""The subscriptions of many consumers take little of a store's memory while their regions have no leader."""

import os
import signal
import subprocess
import threading
import time

from support import BINARY, Cluster, finish

REGION_COUNT, CONSUMER_COUNT = 40_000, 50
# An entry of 80 bytes for each region and consumer would take 152 MiB alone.
MAX_STORE_MIB = 160

with Cluster(regions=REGION_COUNT) as cluster:
    for _ in range(CONSUMER_COUNT):
        command = [BINARY, "feed", "--json", "--zone", "zone-a", "--timeout", "60s"]
        consumer = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE)
        cluster.children.append(consumer)
        assert b"resolved" in consumer.stdout.readline()
        threading.Thread(target=consumer.stdout.read, daemon=True).start()
    stores = cluster.list_nodes("store")
    for store in stores:
        os.kill(store["pid"], signal.SIGKILL)
    cluster.control_node("start", stores[0]["name"]).check_returncode()
    time.sleep(8)
    assert all(it.poll() is None for it in cluster.children), "a consumer has ended"
    peak_mib = cluster.list_store_memory_mib()[0]
    finish(not 0 < peak_mib <= MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", f"{peak_mib} MiB")
