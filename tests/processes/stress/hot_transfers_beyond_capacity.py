"""Promise: the goodput stays near the capacity at any offered load, and the lag within 3 s.

Trigger: 360 clients send only transfers between the skewed accounts of three regions.
The rates are about 0.5, 1, 2 and 5 times the capacity of three stores of one core.
"""

from overload_cluster import finish_sweep, measure_sweep, run_cluster

WORKLOAD = """
transactions = { range_skew = 1.1, row_skew = 0.7, mix = { transfer = 1 } }
reads = { weight = 0 }
"""
RATES = [1_000, 2_000, 4_000, 10_000]

with run_cluster() as cluster:
    results = measure_sweep(cluster, WORKLOAD, RATES)
finish_sweep(RATES, results)
