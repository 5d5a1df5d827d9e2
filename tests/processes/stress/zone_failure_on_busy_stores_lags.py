"""Promise: if one zone fails, the resolved lag is at most 3 s.

Trigger: twelve stores have 20,000 replicas each, and each zone has one core. They serve a load near
their capacity, and one zone is killed. `--control` kills nothing.
"""

import time

from harness import Cluster
from support import (
    IS_CONTROL,
    IS_SHORT,
    CoreLayout,
    LagMonitor,
    Timeline,
    choose_size,
    finish_short_form,
    finish_with_lag,
    list_zone_nodes,
    run_load,
    signal_nodes,
)

WORKLOAD = "[transactions]\nwarm_fraction = 0.3\n"
LOAD_OPTIONS = [
    "--rate",
    choose_size(60_000, 10_000),
    "--threads",
    4,
    "--clients",
    12,
    "--timeout",
    "3s",
]

layout = CoreLayout()
with Cluster(
    *choose_size((12, 80_000), (6, 4000)), ["--workers", "1", "--memory", "512MB"]
) as cluster:
    layout.pin_cluster(cluster)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD) as load,
        Timeline(cluster, monitor) as timeline,
    ):
        time.sleep(4)
        previous_lag_s = monitor.get_max_lag_s()
        monitor.reset_max_lag()
        if not IS_CONTROL:
            timeline.print_event("zone-a is killed")
            signal_nodes(list_zone_nodes(cluster, "zone-a"))
        if IS_SHORT:
            finish_short_form(cluster, monitor, timeline, load, list_zone_nodes(cluster, "zone-a"))
        time.sleep(14)
        totals = timeline.totals
        finish_with_lag(
            monitor.get_max_lag_s(),
            f", after {previous_lag_s:.1f} s without a fault;"
            f" {totals['campaigns']} campaigns for {totals['elections']} elections",
        )
