"""Promise: the resolved lag is at most 3 s while a majority is reachable, and a restart causes no
election storm.

Trigger: twelve stores have 20,000 replicas each, and each zone has one core. One zone is down while
the others serve a load near their capacity. That zone then restarts. `--control` leaves it down.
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
    choose_size(45_000, 10_000),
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
    zone_nodes = list_zone_nodes(cluster, "zone-a")
    signal_nodes(zone_nodes)
    time.sleep(3)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD) as load,
        Timeline(cluster, monitor) as timeline,
    ):
        time.sleep(choose_size(12, 4))
        previous_lag_s = monitor.get_max_lag_s()
        monitor.reset_max_lag()
        if not IS_CONTROL:
            timeline.print_event("zone-a restarts")
            layout.start_nodes(cluster, zone_nodes)
        if IS_SHORT:
            finish_short_form(cluster, monitor, timeline, load)
        time.sleep(15)
        totals = timeline.totals
        finish_with_lag(
            monitor.get_max_lag_s(),
            f", after {previous_lag_s:.1f} s without the zone;"
            f" {totals['campaigns']} campaigns and {totals['suspicions']} suspicions",
        )
