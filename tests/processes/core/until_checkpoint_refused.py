"""The checkpoint that ends `feed --until TS` is refused if TS fell in a placement outage.

A batch consumer reads windows of 4 s: each ends at the previous resolved timestamp plus 4 s. Two
placement members restart while one window ends. No data is rolled back. `--control` restarts none.
"""

import json
import subprocess
import sys
import time

from harness import BINARY, Cluster, finish

WINDOW_TS = 4000 << 18


def start_window(cluster, start, until_ts):
    command = [BINARY, "feed", "--json", "--from", str(start), "--until", str(until_ts)]
    return subprocess.Popen(
        command, env=cluster.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


with Cluster(regions=1, options=["--memory", "256MB", "--workers", "2"]) as cluster:
    start_ts = int(cluster.run_command("put", "key", "1")[0]["commit_ts"])
    window = start_window(cluster, start_ts, start_ts + WINDOW_TS)
    time.sleep(2)
    if "--control" not in sys.argv:
        members = cluster.list_nodes("placement")[:2]
        for member in members:
            cluster.control_node("kill", member)
        time.sleep(4)
        for member in members:
            cluster.control_node("start", member)
    last_line = json.loads(window.communicate(timeout=60)[0].splitlines()[-1])
    print(f"last line of the first window: {last_line}")
    end_ts = int(cluster.run_command("put", "key", "2")[0]["commit_ts"])
    window = start_window(cluster, last_line["checkpoint"], end_ts)
    output, error_output = window.communicate(timeout=60)
    actual = " ".join(error_output.split()) or f"{output.count('commit_ts')} transaction"
    finish(
        actual == "1 transaction",
        f"resuming from its checkpoint: expected 1 transaction, actual {actual}",
    )
