"""Promise: an overloaded store keeps serving at its capacity, and keeps the lag within 3 s.

Trigger: 720 clients send a skewed Remora mix to ten hot regions on twelve stores, at a rate that
three zones serve. One zone is then paused. `--control` pauses nothing.

The survivors' counters show their capacity in the first seconds after the elections. Later, the
clients must still get half of those transactions, and half of those reads.
"""

import re
import signal
import time

from harness import Cluster, finish
from support import (
    IS_CONTROL,
    IS_SHORT,
    MAX_LAG_S,
    CoreLayout,
    LagMonitor,
    Timeline,
    choose_size,
    finish_short_form,
    list_zone_nodes,
    run_load,
    signal_nodes,
)

WORKLOAD = """
ranges = { min_hot_count = 10, hot_fraction = 0.0001 }
transactions = { range_skew = 1.2 }
reads = { skew = 1.2 }
"""
LOAD_OPTIONS = ["--rate", choose_size(36_000, 6000), "--clients", choose_size(720, 60)]
LOAD_OPTIONS += ["--threads", 4, "--timeout", "20s"]


def measure_store_rates(timeline, duration_s):
    """Returns the transactions and the reads that the stores serve in a second."""
    previous_totals = dict(timeline.totals)
    time.sleep(duration_s)
    return [(timeline.totals[it] - previous_totals[it]) / duration_s for it in ("commits", "reads")]


def measure_client_rates(load, duration_s):
    """Returns the transactions and the reads that succeed at the clients in a second."""
    line_count = len(load.progress)
    time.sleep(duration_s)
    output = "\n".join(load.progress[line_count:])
    print(output, flush=True)
    samples = [re.findall(rf"(\d+) {unit}/s", output) for unit in ("txn", "reads")]
    return [sum(map(int, rates)) / max(len(rates), duration_s) for rates in samples]


def format_rates(rates):
    return f"{rates[0]:.0f} transactions and {rates[1]:.0f} reads"


layout = CoreLayout()
with Cluster(
    *choose_size((12, 20_000), (6, 2000)), ["--workers", "1", "--memory", "512MB"]
) as cluster:
    layout.pin_cluster(cluster)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD) as load,
        Timeline(cluster, monitor) as timeline,
    ):
        time.sleep(3)
        if not IS_CONTROL:
            timeline.print_event("zone-a is paused")
            signal_nodes(list_zone_nodes(cluster, "zone-a"), signal.SIGSTOP)
        if IS_SHORT:
            finish_short_form(cluster, monitor, timeline, load, list_zone_nodes(cluster, "zone-a"))
        time.sleep(2)
        capacities = measure_store_rates(timeline, 3)
        time.sleep(14)
        client_rates = measure_client_rates(load, 5)
        lag_s = monitor.get_max_lag_s()
        pairs = zip(client_rates, capacities, strict=True)
        finish(
            all(rate >= capacity / 2 for rate, capacity in pairs) and lag_s <= MAX_LAG_S,
            f"expected: at least half of {format_rates(capacities)} a second, and a lag of at most"
            f" {MAX_LAG_S} s; actual: {format_rates(client_rates)}, and {lag_s:.1f} s",
        )
