"""A shard stays active within its --max-hold, while the members restart 2 hours ahead.

--control leaves the clock step out.
"""

import json
import subprocess
import time

from harness import BINARY, finish, wait_until
from support import IS_CONTROL, Cluster

RUN_S = 8
MAX_HOLDS_S = [20, 40, 60, 80, 120, 200, 600, 3000]


def run_feed_command(cluster, *arguments):
    command = [BINARY, "feed", *arguments, "--json", "--endpoints", cluster.stores[0].address]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()]


with Cluster() as cluster:
    time.sleep(2)
    start_time, early_holds = time.monotonic(), set()
    for hold_s in MAX_HOLDS_S:
        run_feed_command(cluster, "create", f"hold-{hold_s}", "--max-hold", f"{hold_s}s")
    for _ in range(3):
        for member in cluster.members:
            cluster.kill_node(member)
        for member in cluster.members:
            cluster.set_clock_offset(member, 0 if IS_CONTROL else 7200)
            cluster.start_node(member)
        assert wait_until(lambda: cluster.is_serving(cluster.stores[0]), 30)
        time.sleep(RUN_S)
        feeds = run_feed_command(cluster, "list")
        failed_holds = sorted(
            it["max_hold_ms"] // 1000 for it in feeds if it["shards"][0]["state"] == "failed"
        )
        elapsed_s = time.monotonic() - start_time
        print(f"after {elapsed_s:.0f} s, failed holds: {failed_holds}", flush=True)
        early_holds |= {it for it in failed_holds if it > elapsed_s + 10}
    finish(
        not early_holds,
        f"holds that failed over 10 s early: expected none, actual {sorted(early_holds)}",
    )
