"""Promise: the goodput stays near the capacity at any offered load, and the lag within 3 s.

Trigger: four clients send the Remora mix to three stores of one core, so that packets are full and the
workers saturate. Packets have no added cost. The rates are about 0.5, 1 and 3 times the capacity.
"""

from overload_cluster import finish_sweep, measure_sweep, run_cluster

RATES = [50_000, 100_000, 300_000]

with run_cluster(packet_cost_us=0) as cluster:
    results = measure_sweep(cluster, "seed = 1", RATES, clients=4)
finish_sweep(RATES, results)
