"""While one store is down, writes continue if the separate `engine/` volume of another syncs in 8 s.

With --two-slow, two stores have such a volume and none is down.
--control keeps `engine/` on the log's file system, with the same delay of its syncs.
"""

import contextlib
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, Feed, finish, format_key
from support import StoreProcess

IS_CONTROL, IS_TWO_SLOW = "--control" in sys.argv, "--two-slow" in sys.argv
SYNC_DELAY_MS = int(os.environ.get("SYNC_DELAY_MS", 8000))
with (
    Cluster(stores=3, regions=6, options=("--memory", "256MB")) as cluster,
    contextlib.ExitStack() as stack,
):
    nodes, volume_path = (
        cluster.list_nodes("store"),
        Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))),
    )
    stores = [
        stack.enter_context(StoreProcess(cluster, node, SYNC_DELAY_MS, "/engine/"))
        for node in nodes[: 1 + IS_TWO_SLOW]
    ]
    for store in stores:
        if not IS_CONTROL:
            engine_path = cluster.data_dir / store.node["name"] / "engine"
            engine_path.symlink_to(
                shutil.move(engine_path, volume_path / store.node["name"] / "engine")
            )
        store.start_process()
    assert not any(store.wait_for_start() for store in stores)
    time.sleep(3)
    if not IS_TWO_SLOW:
        cluster.control_node("kill", nodes[2])
        time.sleep(2)
    with Feed(cluster) as feed:
        for store in stores:
            store.flag_path.touch()
        deadline, results = time.time() + 20, []
        while (start_time := time.time()) < deadline:
            reply = cluster.run_command(
                "put", format_key(len(results) % 6, "a"), "value", "--timeout", "3s", check=False
            )
            results.append((reply is None, time.time() - start_time))
            time.sleep(0.1)
    print(
        "stall warnings:",
        [store.log_path.read_text().count("engine's disk has stalled") for store in stores],
    )
    failure_count = sum(has_failed for has_failed, _ in results)
    finish(
        failure_count == 0 and feed.max_lag_s <= 3,
        f"expected 0 failed puts and a lag of at most 3 s, actual {failure_count} of {len(results)} "
        f"(slowest {max(duration for _, duration in results):.1f} s) and {feed.max_lag_s:.1f} s",
    )
