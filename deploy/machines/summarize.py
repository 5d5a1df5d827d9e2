#!/usr/bin/env python3
"""Summarizes the output of sample.py from many machines, by role, for one period.

Usage: summarize.py START END FILE...

START and END are Unix times in seconds. A file is named ROLE.csv or ROLE.csv.gz. Each line shows
the distribution of one figure over the machines of a role. Counters become rates per second, and a
machine whose node restarted in the period counts from zero again.
"""

import csv
import gzip
import statistics
import sys
from collections import defaultdict
from itertools import pairwise
from pathlib import Path


def read_columns(path: Path, start: float, end: float) -> dict[str, list[tuple[float, float]]]:
    """Returns the (time, value) pairs of each column."""
    columns = defaultdict(list)
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
        for row in csv.DictReader(file):
            if start <= (time := float(row.pop("time"))) <= end:
                for name, value in row.items():
                    if value:
                        columns[name].append((time, float(value)))
    return columns


def compute_rate(samples: list[tuple[float, float]]) -> float:
    steps = pairwise(value for _, value in samples)
    increase = sum(after - before if after >= before else after for before, after in steps)
    return increase / (samples[-1][0] - samples[0][0])


def compute_figures(columns: dict[str, list[tuple[float, float]]]) -> dict[str, float]:
    figures = {}
    for name, samples in columns.items():
        values = [value for _, value in samples]
        if len(samples) < 2:
            continue
        if name == "round_trip_ms":
            figures["round_trip_median_ms"] = statistics.median(values)
        elif name.endswith(("_total", "_ticks")) or name.startswith(("tx_", "rx_")):
            figures[name.removesuffix("_total") + "/s"] = compute_rate(samples)
        else:
            figures[name + "_max"] = max(values)
    if "total_ticks/s" in figures:
        busy_fraction = figures.pop("busy_ticks/s") / figures.pop("total_ticks/s")
        figures = {"machine_cpu_percent": 100 * busy_fraction, **figures}
    return figures


def main() -> None:
    start, end = float(sys.argv[1]), float(sys.argv[2])
    by_role: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    round_trips = []
    for path in map(Path, sys.argv[3:]):
        columns = read_columns(path, start, end)
        round_trips += [value for _, value in columns["round_trip_ms"]]
        for name, value in compute_figures(columns).items():
            by_role[path.name.split(".")[0]][name].append(value)
    percentiles = statistics.quantiles(round_trips, n=100)
    print("round trip, ms:", *(f"p{rank} {percentiles[rank - 1]:.2f}" for rank in (50, 90, 99)))
    for role, figures in sorted(by_role.items()):
        heading = f"{role}: {len(figures['machine_cpu_percent'])} machines"
        print(f"{heading:36}", *(f"{name:>14}" for name in ("min", "median", "mean", "max")))
        for name, values in figures.items():
            if any(values):
                summary = (min, statistics.median, statistics.mean, max)
                print(f"  {name:34}", *(f"{function(values):14.3f}" for function in summary))


if __name__ == "__main__":
    main()
