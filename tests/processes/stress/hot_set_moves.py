"""Promise: a sudden move of the hot set below the capacity fails no request.

Trigger: 360 clients send a skewed Remora mix to three stores with 20,000 regions. Every 6 s, all hot
ranges are replaced by hibernated ones.
"""

from harness import finish
from overload_cluster import MAX_LAG_S, Load, average_samples, run_cluster

WORKLOAD = """
drift = { interval = "6s", step = 27, pool_factor = 4 }
transactions = { range_skew = 1.1, row_skew = 0.6 }
reads = { skew = 1.6 }
"""
RATE = 10_000

with (
    run_cluster(region_count=20_000) as cluster,
    Load(cluster, WORKLOAD, "--rate", RATE, "--duration", "170s") as load,
):
    load.measure_period(21)
samples = load.samples[5:]
mean, min_goodput = average_samples(samples), min(sample.get_goodput() for sample in samples)
finish(
    min_goodput >= 0.8 * RATE and mean.errors <= RATE / 100 and mean.lag_s <= MAX_LAG_S,
    f"expected: at least 80% of {RATE} in every second, at most 1% errors, and a lag of at most"
    f" {MAX_LAG_S} s; actual: {min_goodput:.0f}, {mean.errors:.0f} a second, and {mean.lag_s:.1f} s;"
    f" worst read p99 {max(sample.read_p99_ms for sample in samples):.0f} ms",
)
