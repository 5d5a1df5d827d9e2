"""Promise: an overloaded store keeps serving at its capacity, and keeps the lag within 3 s.

Trigger: 720 clients send a skewed Remora mix to ten hot regions on twelve stores, at a rate that
three zones serve. One zone is then paused. `--control` pauses nothing.

The survivors show their capacity in the first seconds after the elections. The served rate must
stay above half of it.
"""

import signal
import time

from harness import Cluster, finish
from support import (
    IS_CONTROL,
    MAX_LAG_S,
    CoreLayout,
    LagMonitor,
    Timeline,
    list_zone_nodes,
    run_load,
    signal_nodes,
)

WORKLOAD = """
ranges = { min_hot_count = 10, hot_fraction = 0.0001 }
transactions = { range_skew = 1.2 }
reads = { skew = 1.2 }
"""
LOAD_OPTIONS = ["--rate", 36_000, "--threads", 4, "--clients", 720, "--timeout", "20s"]


def measure_served_rate(timeline, duration_s):
    previous_count = timeline.totals["commits"] + timeline.totals["reads"]
    time.sleep(duration_s)
    return (timeline.totals["commits"] + timeline.totals["reads"] - previous_count) / duration_s


layout = CoreLayout()
with Cluster(12, 20_000, ["--workers", "1", "--memory", "512MB"]) as cluster:
    layout.pin_cluster(cluster)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD),
        Timeline(cluster, monitor) as timeline,
    ):
        time.sleep(3)
        if not IS_CONTROL:
            timeline.print_event("zone-a is paused")
            signal_nodes(list_zone_nodes(cluster, "zone-a"), signal.SIGSTOP)
        time.sleep(2)
        capacity = measure_served_rate(timeline, 3)
        time.sleep(14)
        served_rate = measure_served_rate(timeline, 5)
        lag_s = monitor.get_max_lag_s()
        finish(
            served_rate >= capacity / 2 and lag_s <= MAX_LAG_S,
            f"expected: at least half of {capacity:.0f} operations a second, and a lag of at most"
            f" {MAX_LAG_S} s; actual: {served_rate:.0f}, and {lag_s:.1f} s",
        )
