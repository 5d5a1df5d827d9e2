"""Promise: the goodput stays near the capacity at any offered load, and the lag within 3 s.

Trigger: 360 clients send only gets, 98% of them for one key.
The rates are about 0.5, 1, 2 and 5 times the capacity of three stores of one core.
"""

from overload_cluster import finish_sweep, measure_sweep, run_cluster

WORKLOAD = """
transactions = { weight = 0 }
reads = { skew = 6.0, mix = { hot_get = 1 } }
"""
RATES = [12_000, 24_000, 48_000, 120_000]

with run_cluster() as cluster:
    results = measure_sweep(cluster, WORKLOAD, RATES)
finish_sweep(RATES, results)
