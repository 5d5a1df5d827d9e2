"""Promise: an overloaded store keeps the feed fresh, with a resolved lag of at most 3 s.

Trigger: twelve stores on three cores are offered three times their capacity of the Remora mix, with
mostly uniform reads. There is no fault. `--control` offers a third of the capacity.
"""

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
    run_load,
    wait_for_lag_peak,
)

WORKLOAD = "[reads]\nmix = { hot_get = 10, uniform_get = 70, event_scan = 20 }\n"
LOAD_OPTIONS = [
    "--rate",
    15_000 if IS_CONTROL else choose_size(150_000, 60_000),
    "--threads",
    4,
    "--clients",
    24,
]

layout = CoreLayout()
with Cluster(
    *choose_size((12, 80_000), (6, 4000)), ["--workers", "1", "--memory", "256MB"]
) as cluster:
    layout.pin_cluster(cluster)
    with (
        LagMonitor(cluster, layout.feed_cores) as monitor,
        run_load(cluster, layout.load_cores, *LOAD_OPTIONS, workload=WORKLOAD) as load,
        Timeline(cluster, monitor) as timeline,
    ):
        if IS_SHORT:
            finish_short_form(cluster, monitor, timeline, load)
        wait_for_lag_peak(monitor, 60)
        totals = timeline.totals
        finish_with_lag(
            monitor.get_max_lag_s(),
            f", with {totals['transfers']} leader transfers, {totals['campaigns']} campaigns"
            f" and {totals['suspicions']} suspicions",
        )
