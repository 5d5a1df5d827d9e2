"""Promise: an overloaded store keeps the feed fresh, with a resolved lag of at most 3 s.

Trigger: twelve stores on three cores are offered three times their capacity of the Remora mix, with
mostly uniform reads. There is no fault. `--control` offers a third of the capacity.
"""

from harness import Cluster
from support import (
    IS_CONTROL,
    CoreLayout,
    LagMonitor,
    Timeline,
    finish_with_lag,
    run_load,
    wait_for_lag_peak,
)

WORKLOAD = "[reads]\nmix = { hot_get = 10, uniform_get = 70, event_scan = 20 }\n"
LOAD_OPTIONS = ["--rate", 15_000 if IS_CONTROL else 150_000, "--threads", 4, "--clients", 24]

layout = CoreLayout()
with Cluster(12, 80_000, ["--workers", "1", "--memory", "256MB"]) as cluster:
    layout.pin_cluster(cluster)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD),
        Timeline(cluster, monitor) as timeline,
    ):
        wait_for_lag_peak(monitor, 60)
        totals = timeline.totals
        finish_with_lag(
            monitor.get_max_lag_s(),
            f", with {totals['transfers']} leader transfers, {totals['campaigns']} campaigns"
            f" and {totals['suspicions']} suspicions",
        )
