"""A watch completes its snapshot on a link on which one HTTP/2 frame takes longer than the ping interval,
and the answer to a ping waits longer than its timeout."""

import json
import subprocess
import threading
import time

import torpor
from harness import BINARY, Cluster, finish
from support import SLOW_GROUP_ID, slow_down_connections

# 100 kbit/s, without the losses and retransmission timeouts of a shaped link.
CHUNK_INTERVAL_S, ROW_COUNT = 0.1, 100

with Cluster(regions=1) as cluster:
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    client.commit({f"hub/{index:05}": "x" * 1000 for index in range(ROW_COUNT)})
    slow_down_connections(cluster.list_nodes("store"), CHUNK_INTERVAL_S)
    command, start_time = [BINARY, "watch", "hub/", "--json"], time.monotonic()
    watch = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, group=SLOW_GROUP_ID)
    timer = threading.Timer(60, watch.kill)
    timer.start()
    is_synced = any(json.loads(line)["type"] == "synced" for line in watch.stdout)
    timer.cancel()
    watch.kill()
    duration_s = time.monotonic() - start_time
finish(
    is_synced and duration_s > 5,
    f"expected synced after over 5 s; actual is_synced {is_synced} after {duration_s:.1f} s",
)
