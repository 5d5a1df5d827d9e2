"""Promise: a batch job takes only the capacity that interactive clients leave.

Trigger: 360 clients send 6,000 gets a second to three stores. An import of 1,000,000 rows runs beside
them, and then exports and backups of those rows. The gets' p99 must stay within 100 ms.
"""

import subprocess
import time

from harness import finish
from overload_cluster import LOAD_CORES, MAX_LAG_S, Load, average_samples, run_cluster
from stress.support import start_command

WORKLOAD = "transactions = { weight = 0 }\nreads = { mix = { hot_get = 1 } }"
RATE, ROW_COUNT, MIN_JOB_DURATION_S, MAX_P99_MS = 6_000, 1_000_000, 4, 100


def measure_job(cluster, load, build_arguments, min_duration_s=MIN_JOB_DURATION_S):
    """Repeats a command for `min_duration_s`, and returns the gets' figures and its mean duration."""
    start_index, start_time, run_count = len(load.samples), time.time(), 0
    while run_count == 0 or time.time() - start_time < min_duration_s:
        arguments = build_arguments(run_count)
        if start_command(cluster, LOAD_CORES, *arguments, stdout=subprocess.DEVNULL).wait() != 0:
            finish(False, f"expected: exit status 0 of torpor {arguments[0]}; actual: a failure")
        run_count += 1
    return average_samples(load.samples[start_index:]), (time.time() - start_time) / run_count


with run_cluster() as cluster:
    path = cluster.directory / "rows.csv"
    rows = (
        f"bench/{index % 2000:010d}/import/{index},{index:0100d}\n" for index in range(ROW_COUNT)
    )
    path.write_text("key,value\n" + "".join(rows))
    with Load(cluster, WORKLOAD, "--rate", RATE, "--duration", "170s") as load:
        results = {"no job": (average_samples(load.measure_period(3)), 0)}
        results["import"] = measure_job(cluster, load, lambda _: ["import", path], 0)
        results["export"] = measure_job(cluster, load, lambda _: ["export"])
        results["backup"] = measure_job(
            cluster, load, lambda index: ["backup", cluster.directory / f"backup-{index}"]
        )
finish(
    all(
        mean.read_p99_ms <= MAX_P99_MS and mean.errors == 0 and mean.lag_s <= MAX_LAG_S
        for mean, _ in results.values()
    ),
    f"expected: a p99 of at most {MAX_P99_MS} ms, no errors, and a lag of at most {MAX_LAG_S} s; actual: "
    + "; ".join(
        f"{name} ({duration_s:.0f} s): {mean.read_p99_ms:.0f} ms, {mean.errors:.0f} errors/s,"
        f" {mean.lag_s:.1f} s"
        for name, (mean, duration_s) in results.items()
    ),
)
