"""Every store's log syncs take 0 to 200 ms under a moderate load, and then those of one store hang.

The resolved timestamp must lag by at most 3 s, and no request may fail. --control leaves the hang out.
"""

import json
import os
import struct
import subprocess
import threading
import time
from pathlib import Path

from operations.support import BINARY, IS_CONTROL, Cluster, report_result, run_tool, wait_until
from support import IS_SHORT

SOURCE_PATH = Path(os.environ["TORPOR_SOURCE"]) / "tests/power_loss/sync_faults.c"
MAX_SYNC_MS = int(os.environ.get("MAX_SYNC_MS", 200))

with Cluster(split_keys=[f"bench/{index:010d}/" for index in range(1, 300)]) as cluster:
    library_path = cluster.directory / "faults.so"
    run_tool("gcc", "-O2", "-shared", "-fPIC", "-o", library_path, SOURCE_PATH)
    fault_paths = {name: cluster.directory / f"{name}.faults" for name in ("a1", "b1", "c1")}

    def set_sync_delay(name, max_delay_ms):
        with fault_paths[name].open("r+b") as file:
            file.write(struct.pack("i", max_delay_ms))

    for name, path in fault_paths.items():
        path.write_bytes(bytes(64))
        cluster[name].stop_process()
        os.environ.update(LD_PRELOAD=str(library_path), SYNC_FAULT_FILE=str(path))
        cluster[name].start_process()
        del os.environ["LD_PRELOAD"]
        cluster[name].wait_until_ready()
    cluster.wait_until_healthy()
    wait_until(
        lambda: min(it["leaders"] for it in cluster.get_status()["stores"]) > 90, 60, "leaders"
    )
    options = ("--allow-remote", "--rate", 1500, "--ranges", 300, "--duration", "17s")
    bench = cluster.start_command(
        "bench", *options, "--verbose", stderr=subprocess.PIPE, stdout=subprocess.PIPE
    )
    next(line for line in bench.stderr if line.lstrip().startswith("2/17 s"))
    feed_command = [BINARY, "feed", "--json", "--zone", "c", "--endpoints", cluster["c1"].address]
    feed = subprocess.Popen(feed_command, stdout=subprocess.PIPE, text=True)
    cluster.client_processes.append(feed)
    resolved_s, max_lag_s = time.time(), 0

    def read_feed():
        global resolved_s, max_lag_s
        for line in feed.stdout:
            if '"type":"resolved"' in line:
                max_lag_s = max(max_lag_s, time.time() - resolved_s)
                resolved_s = (int(json.loads(line)["ts"]) >> 18) / 1000

    threading.Thread(target=read_feed, daemon=True).start()
    for name in fault_paths:
        set_sync_delay(name, MAX_SYNC_MS)
    time.sleep(4)
    if not IS_CONTROL:
        set_sync_delay("a1", 1_000_000)
    hang_time = time.time()
    time.sleep(10)
    lag_s = max(max_lag_s, time.time() - resolved_s)
    report, progress = bench.communicate()
    print(*(line[:200] for line in report.splitlines() if "overloaded" in line), sep="\n")
    lines = [line for line in progress.splitlines() if "errors," in line]
    error_count = sum(int(line.split("|")[-1].split()[0]) for line in lines)
    if IS_SHORT:
        has_passed = wait_until(lambda: resolved_s > hang_time + 5, 60)
        expected = "a feed that passes the hang, 0 failed requests and status 0"
        actual = f"{has_passed}, {error_count} and {bench.returncode}"
        report_result(not has_passed or error_count or bench.returncode, expected, actual)
    actual = f"{lag_s:.2f} s and {error_count}"
    report_result(lag_s > 3 or error_count, "a lag of at most 3 s and 0 failed requests", actual)
