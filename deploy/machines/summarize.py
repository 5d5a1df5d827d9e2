#!/usr/bin/env python3
"""Summarizes a run of run.sh, from the output directories of all its machines.

Each event starts a period. A period's latencies are the medians of its seconds' percentiles. Its
machine figures are those of half, 90% and all of a role's machines, and counters become rates.
"""

import argparse
import gzip
import json
import re
import statistics
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

ROLES = ("store", "placement", "load")
MAIN_FIGURES = r"^time/|process_cpu|/worker/s|[rt]x_packets|^socket_writes/|^tick_seconds"
TIME_SHARES = ("computing", "system_call", "disk_wait", "stolen", "idle")
LATENCIES = ("read_p50_ms", "read_p99_ms", "txn_p50_ms", "txn_p99_ms")
# The clients connect and load their routes in this first period.
START_DURATION_S = 10

Sample = dict[str, float]


@dataclass
class Machine:
    name: str
    role: str
    # Each has only the values that have changed since the previous one.
    samples: list[Sample]

    def compute_figures(self, start: float, end: float) -> dict[str, float]:
        """Returns the rate of each counter and the mean of each gauge between two Unix times."""
        values: Sample = {}
        sums: Sample = defaultdict(float)
        duration = 0.0
        for sample in self.samples:
            before, values = values, values | sample
            if before.get("time", 0) < start or values["time"] > end:
                continue
            step = values["time"] - before["time"]
            duration += step
            for name, value in values.items():
                if name.endswith("_total"):
                    # A restarted node counts from zero again.
                    sums[name.removesuffix("_total") + "/s"] += max(0, value - before.get(name, 0))
                elif name != "time":
                    sums[name] += value * step
        if not duration:
            return {}
        all_ticks = sums.pop("all_ticks/s")
        shares = {name: 100 * sums.pop(f"{name}_ticks/s", 0) / all_ticks for name in TIME_SHARES}
        # The time outside the node is that of the packets, on a machine that runs nothing else.
        shares["outside_node"] = 100 - sum(shares.values())
        figures = {name: value / duration for name, value in sums.items()}
        return {f"time/{name}_percent": share for name, share in shares.items()} | figures


def read_machines(directories: list[Path]) -> list[Machine]:
    machines = []
    for directory in directories:
        for path in directory.glob("*.jsonl*"):
            with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
                samples = [json.loads(line) for line in file if line.endswith("\n")]
            machines.append(Machine(str(directory), path.name.split(".")[0], samples))
    return machines


def read_events(directories: list[Path], start: float) -> list[tuple[int, str]]:
    """Returns each event's second of the load, and its name."""
    paths = [path for directory in directories for path in directory.glob("events.txt")]
    rows = [line.split() for path in paths for line in path.read_text().splitlines()]
    # Every machine of a zone records its isolation.
    events = {(int(float(time) - start), name) for time, name in rows}
    return [(second, name) for second, name in events if (second - 1, name) not in events]


def describe_seconds(seconds: list[dict]) -> str:
    served_count = sum(second["transactions"] + second["reads"] for second in seconds)
    error_count = sum(second["errors"] for second in seconds)
    latencies = [statistics.median(second[name] for second in seconds) for name in LATENCIES]
    return (
        f"{served_count / len(seconds):.0f}/s, {error_count} errors, "
        + "read p50 {:.1f} p99 {:.0f} ms, transaction p50 {:.1f} p99 {:.0f} ms, ".format(*latencies)
        + f"worst lag {max(second['resolved_lag_max_ms'] for second in seconds):.0f} ms"
    )


def print_machine_figures(machines: list[Machine], start: float, end: float, pattern: str) -> None:
    round_trips = [
        sample["round_trip_ms"]
        for machine in machines
        for sample in machine.samples
        if start <= sample["time"] <= end and "round_trip_ms" in sample
    ]
    if len(round_trips) > 1:
        percentiles = statistics.quantiles(round_trips, n=100, method="inclusive")
        print(f"  round trip p50 {percentiles[49]:.1f} p99 {percentiles[98]:.1f} ms")
    for role in ROLES:
        figures = {
            machine.name: machine.compute_figures(start, end)
            for machine in machines
            if machine.role == role
        }
        for name in sorted({name for values in figures.values() for name in values}):
            column = {machine: values.get(name, 0) for machine, values in figures.items()}
            highest = max(column, key=column.__getitem__)
            if re.search(pattern, name) and column[highest]:
                values = sorted(column.values())
                cells = (statistics.median(values), values[len(values) * 9 // 10], values[-1])
                print(f"  {role:10}{name:48}", *(f"{cell:14.4f}" for cell in cells), highest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_id", help="the RUN_ID of `run.sh bench`")
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--figures", default=MAIN_FIGURES, help="a regular expression of names")
    parser.add_argument("--period", type=int, nargs=2, metavar=("START", "END"), help="in seconds")
    parser.add_argument("--timeline", action="store_true", help="also print each second")
    options = parser.parse_args()

    paths = [directory / f"{options.run_id}.report.json" for directory in options.directories]
    paths = [path for path in paths if path.exists()]
    if len(paths) != 1:
        parser.error(f"expected one report of the run {options.run_id!r}, found {len(paths)}")
    report = json.loads(paths[0].read_text())
    start, timeline = report["start_unix_ms"] / 1000, report["timeline"]
    print(
        f"served {100 * report['served_fraction']:.3f}%,",
        *(f"{name} {report[name]}," for name in (*LATENCIES, "resolved_lag_max_ms")),
        f"errors {report['errors_by_code']}, violations {report['violations']},",
        f"incomplete checks {report['incomplete_checks']}",
    )

    events = [(0, "start"), (START_DURATION_S, "steady"), *read_events(options.directories, start)]
    events = sorted(event for event in events if 0 <= event[0] < len(timeline))
    events.append((len(timeline), "end"))
    if options.period:
        events = [(second, "period") for second in options.period]
    machines = read_machines(options.directories)
    for (first, name), (last, _) in pairwise(events):
        if seconds := timeline[first:last]:
            print(f"{first} to {last} s, {name}: {describe_seconds(seconds)}")
            print_machine_figures(machines, start + first, start + last, options.figures)
            for second in seconds if options.timeline else []:
                print(f"  {second['second']:4} {describe_seconds([second])}")


if __name__ == "__main__":
    main()
