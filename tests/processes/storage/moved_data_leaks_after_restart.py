"""A store that gets SIGTERM within 10 s after replicas have moved away keeps their data for ever.

The store is drained and restarted, as for maintenance, and then every key is deleted.
--control waits 25 s between the drain and the restart.
"""

import base64
import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, finish, format_key, wait_until

REGION_COUNT, ROWS_PER_REGION, VALUE_BYTES, MAX_ENGINE_BYTES = 20, 500, 10_000, 5_000_000


def measure_engine_bytes(store):
    sizes = []
    for path in Path(store["data_dir"], "engine").glob("*.sst"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sum(sizes)


def find_node(cluster, store):
    return next(node for node in cluster.run_command("node", "list") if node["id"] == store["id"])


with Cluster(
    stores=4, regions=REGION_COUNT, options=("--memory", "128MB", "--workers", "2")
) as cluster:
    cluster.run_command("settings", "--history-retention", "2s", "--balancing", "off")
    stores = cluster.list_nodes("store")
    store = next(it for it in stores if sum(other["zone"] == it["zone"] for other in stores) == 2)
    rows = [
        {
            "key": format_key(index, number),
            "value_base64": base64.b64encode(os.urandom(VALUE_BYTES)).decode(),
        }
        for index in range(REGION_COUNT)
        for number in range(ROWS_PER_REGION)
    ]
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl", dir=cluster.directory) as file:
        file.writelines(json.dumps(row) + "\n" for row in rows)
        file.flush()
        cluster.run_command("import", file.name)
    time.sleep(5)
    print("engine bytes before the drain:", measure_engine_bytes(store))
    cluster.run_command("node", "drain", store["id"])
    time.sleep(25 if "--control" in sys.argv else 1)
    cluster.control_node("stop", store)
    cluster.start_node(store)
    time.sleep(3)
    cluster.run_command("node", "drain", store["id"], "--undo")
    cluster.run_command("delete", "--prefix", "bench/", "--yes")
    wait_until(lambda: all(measure_engine_bytes(it) < MAX_ENGINE_BYTES for it in stores), 90)
    print("engine bytes of every store:", {it["id"]: measure_engine_bytes(it) for it in stores})
    node, engine_bytes = find_node(cluster, store), measure_engine_bytes(store)
    finish(
        engine_bytes < MAX_ENGINE_BYTES,
        f"expected under {MAX_ENGINE_BYTES} engine bytes at store {store['id']} "
        f"({node['replicas']} replicas, every key deleted), actual {engine_bytes}",
    )
