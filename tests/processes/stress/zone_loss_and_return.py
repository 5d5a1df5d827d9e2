"""Promise: the survivors of a zone's loss serve at their capacity, and the full rate returns with the zone.

Trigger: 360 clients send a skewed Remora mix to three stores, at a rate that three serve and two do not
without batching. One zone is paused for 12 s, and then resumes.
"""

import signal
import time

from harness import finish
from overload_cluster import (
    MAX_LAG_S,
    Load,
    average_samples,
    find_recovery_s,
    format_seconds,
    run_cluster,
)
from stress.support import list_zone_nodes, signal_nodes

WORKLOAD = """
transactions = { range_skew = 1.1, row_skew = 0.7 }
reads = { skew = 1.6 }
"""
RATE, MAX_RECOVERY_S = 11_000, 5

with (
    run_cluster() as cluster,
    Load(cluster, WORKLOAD, "--rate", RATE, "--duration", "170s") as load,
):
    before = average_samples(load.measure_period(5)[-2:])
    nodes = list_zone_nodes(cluster, "zone-a")
    signal_nodes(nodes, signal.SIGSTOP)
    outage_samples = load.measure_period(12)
    signal_nodes(nodes, signal.SIGCONT)
    return_time, return_samples = time.time(), load.measure_period(13)
during = average_samples(outage_samples[-5:])
recovery_s = find_recovery_s(return_samples, return_time, RATE)
lag_s = average_samples(outage_samples + return_samples).lag_s
finish(
    during.get_goodput() >= 0.9 * RATE
    and recovery_s is not None
    and recovery_s <= MAX_RECOVERY_S
    and lag_s <= MAX_LAG_S,
    f"expected: 90% of {RATE} a second without the zone, a recovery within {MAX_RECOVERY_S} s, and a lag"
    f" of at most {MAX_LAG_S} s; actual: {during.get_goodput():.0f} with read p99"
    f" {during.read_p99_ms:.0f} ms, {format_seconds(recovery_s)} and {lag_s:.1f} s;"
    f" read p99 {before.read_p99_ms:.0f} ms before the pause",
)
