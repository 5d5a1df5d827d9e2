"""A read at a store that has just restarted is answered or refused within 3 s. With --control, the reads start 1 s later."""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, finish, format_key

keys = [format_key(index * 31, "k") for index in range(24)]


def measure_read(cluster, key, store):
    started_at = time.time()
    cluster.run_command("get", key, "--store", store["id"], "--timeout", "8s", check=False)
    return time.time() - started_at


durations = []
with (
    Cluster(regions=1000, options=("--memory", "256MB", "--workers", "2")) as cluster,
    ThreadPoolExecutor(8) as pool,
):
    for key in keys:
        cluster.run_command("put", key, key)
    for store, downtime_s in zip(cluster.list_nodes("store"), (0.2, 0.5, 1), strict=False):
        time.sleep(9)
        os.kill(store["pid"], signal.SIGKILL)
        time.sleep(downtime_s)
        cluster.start_node(store)
        time.sleep(1 if "--control" in sys.argv else 0)
        durations += pool.map(lambda key, store=store: measure_read(cluster, key, store), keys)
finish(
    max(durations) <= 3,
    f"expected every read within 3 s; {sum(it > 3 for it in durations)} of {len(durations)} took longer, up to {max(durations):.1f} s",
)
