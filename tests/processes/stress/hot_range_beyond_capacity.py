"""Promise: the goodput stays near the capacity at any offered load, and the lag within 3 s.

Trigger: 360 clients append events, 98% of them in one range.
The rates are about 0.5, 1, 2 and 5 times the capacity of three stores of one core.
"""

from overload_cluster import finish_sweep, measure_sweep, run_cluster

WORKLOAD = """
transactions = { range_skew = 6.0, row_skew = 0.0, mix = { append_event = 1 } }
reads = { weight = 0 }
"""
RATES = [3_000, 6_000, 12_000, 30_000]

with run_cluster() as cluster:
    results = measure_sweep(cluster, WORKLOAD, RATES)
finish_sweep(RATES, results)
