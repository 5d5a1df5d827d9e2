"""A watch whose changes wait for its link says `stalled` before they arrive, and `synced` after them."""

import json
import subprocess
import threading

import torpor
from harness import BINARY, Cluster, finish
from support import SLOW_GROUP_ID, slow_down_connections

# At 1 Mbit/s the value takes 8 s.
CHUNK_INTERVAL_S, VALUE_BYTES = 0.01, 1_000_000

with Cluster(regions=1) as cluster:
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    slow_down_connections(cluster.list_nodes("store"), CHUNK_INTERVAL_S)
    command = [BINARY, "watch", "hub/", "--json"]
    watch = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, group=SLOW_GROUP_ID)
    timer = threading.Timer(90, watch.kill)
    timer.start()
    try:
        events = map(json.loads, watch.stdout)
        next(event for event in events if event["type"] == "synced")
        commit_ts, is_current = client.put("hub/oslo", "x" * VALUE_BYTES), True
        # After a stall of its store, the value can also come in a new snapshot.
        while (event := next(events))["type"] not in ("txn", "row"):
            is_current = event["type"] == "synced"
        synced_timestamps = (int(it["ts"]) for it in events if it["type"] == "synced")
        has_recovered = not is_current and next(synced_timestamps, 0) >= commit_ts
    finally:
        timer.cancel()
        watch.kill()
finish(
    has_recovered,
    f"expected stalled, the value and synced; actual is_current {is_current} at the value, "
    f"has_recovered {has_recovered}",
)
