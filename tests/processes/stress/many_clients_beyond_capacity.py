"""Promise: the goodput stays near the capacity at any offered load, and the lag within 3 s.

Trigger: 2,000 clients send the Remora mix.
The rates are about 0.5, 1, 2 and 5 times the capacity of three stores of one core.
"""

from overload_cluster import finish_sweep, measure_sweep, run_cluster

WORKLOAD = """
seed = 1
"""
RATES = [6_000, 12_000, 24_000, 60_000]

with run_cluster() as cluster:
    results = measure_sweep(cluster, WORKLOAD, RATES, clients=2000)
finish_sweep(RATES, results)
