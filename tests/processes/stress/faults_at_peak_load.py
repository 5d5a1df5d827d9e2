"""The main job on up to 30 limited stores, while a store, the timestamp leader and a zone fail and return.

The clients start cold, and each load machine follows its part of the feed. The script prints one line for
each period, and passes if every period keeps the lag's bound, no fault multiplies a node's traffic or dials,
99% of all operations are served, and the full rate returns under load. It uses 28 cores for 30 stores, and
runs fewer stores on fewer cores.
"""

import argparse
import dataclasses
import itertools
import json
import math
import os
import statistics
import subprocess
import time
from pathlib import Path

from harness import BINARY, finish, wait_until
from limited_cluster import (
    MIN_CORE_COUNT,
    STORE_QUOTA_CORES,
    LimitedCluster,
    MachineLimits,
    choose_stores_per_zone,
    read_counters,
)
from routed_cluster import ZONES, build_command_prefix, cut_links, restore_links

WORKLOAD_PATH = Path(__file__).parents[3] / "workloads/tenth.toml"
MAX_LAG_S = 3.0
MIN_SERVED_SHARE = 0.99
MAX_TRAFFIC_FACTOR = 3
MAX_DIALS_PER_S_AND_PEER = 1
REGIONS_PER_STORE = 2000
CLIENTS_PER_MACHINE = 36
RATE_PER_STORE = 300
PERIODS_S = {
    "cold start": 15,
    "steady": 15,
    "store paused": 8,
    "store resumed": 8,
    "leader killed": 8,
    "leader restarted": 6,
    "zone cut off": 20,
    "zone returned": 20,
    "end": 10,
}


@dataclasses.dataclass
class Usage:
    """One machine's rates in one period."""

    cores: float
    sent_packets: float
    sent_bytes: float
    dials: float

    @classmethod
    def from_counters(cls, before, after):
        duration_s, *increases = (
            max(0, end - start)
            for start, end in zip(*map(dataclasses.astuple, (before, after)), strict=True)
        )
        return cls(*(increase / duration_s for increase in increases))


@dataclasses.dataclass
class Period:
    name: str
    # The entries of the benchmark's timeline.
    seconds: list
    stores: list
    members: list

    def sum_field(self, *names):
        return sum(second[name] for second in self.seconds for name in names)

    def get_served_rate(self):
        return self.sum_field("transactions", "reads") / len(self.seconds)

    def get_max_lag_s(self):
        return max(second["resolved_lag_max_ms"] for second in self.seconds) / 1000

    def describe_load(self):
        latencies = (
            statistics.median(second[f"{kind}_{rank}_ms"] for second in self.seconds)
            for kind in ("read", "txn")
            for rank in ("p50", "p99")
        )
        return (
            f"{self.name:16} served={self.get_served_rate():.0f} errors={self.sum_field('errors')}"
            f" lag={self.get_max_lag_s():.1f}"
            + " read_ms={:.0f}/{:.0f} txn_ms={:.0f}/{:.0f}".format(*latencies)
        )

    def describe_machines(self):
        def describe_field(usages, field, factor=1):
            values = [getattr(usage, field) * factor for usage in usages]
            return f"{statistics.median(values):.0f}/{max(values):.0f}"

        return (
            f"quota%={describe_field(self.stores, 'cores', 100 / STORE_QUOTA_CORES)}"
            f" packets={describe_field(self.stores, 'sent_packets')}"
            f" dials={describe_field(self.stores, 'dials')}"
            f" | member packets={describe_field(self.members, 'sent_packets')}"
            f" kB={describe_field(self.members, 'sent_bytes', 1e-3)}"
        )


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stores-per-zone", type=int, default=choose_stores_per_zone())
    parser.add_argument("--load-factor", type=float, default=1, help="2 doubles the rate")
    parser.add_argument("--seed", type=int, default=1, help="of the load and the stalls")
    parser.add_argument("--timeline", action="store_true", help="also print each second")
    for field in dataclasses.fields(MachineLimits):
        parser.add_argument(
            f"--{field.name.replace('_', '-')}", type=field.type, default=field.default
        )
    return parser.parse_args()


def start_load(cluster, rate, seed):
    """Returns the first process, and the time at which the load started."""
    endpoints = ",".join(f"{store['host']}:7400" for store in cluster.stores[:9])
    machines, setup_start_time = cluster.load_machines, time.time()
    for index, machine in enumerate(machines):
        options = (
            f"--endpoints {endpoints} --allow-remote --zone {machine['zone']} --json --verbose"
            f" --run-id faults --processes {len(machines)} --process-index {index} --partition-feed"
            f" --cold-start --clients {CLIENTS_PER_MACHINE} --threads 1 --seed {seed}"
            f" --ranges {cluster.region_count} --rate {rate}"
            f" --duration {sum(PERIODS_S.values())}s"
        )
        command = [BINARY, "bench", "--workload", WORKLOAD_PATH, *options.split()]
        machine["log_path"] = cluster.directory / f"bench-{index}.log"
        with machine["log_path"].open("w") as log:
            machine["process"] = subprocess.Popen(
                [*build_command_prefix(machine), *command],
                stdout=subprocess.DEVNULL if index else subprocess.PIPE,
                stderr=log,
            )
        cluster.processes.append(machine["process"])
    first = machines[0]

    def has_started():
        return "txn/s" in first["log_path"].read_text()

    wait_until(lambda: has_started() or first["process"].poll() is not None, 180)
    if not has_started():
        finish(False, f"expected: a running load; actual: {first['log_path'].read_text()[-300:]!r}")
    # The first line of figures ends the first second.
    start_time = time.time() - 1
    print(f"the load took {start_time - setup_start_time:.0f} s to set up", flush=True)
    return first, start_time


def inject_faults(cluster, start_time):
    """Returns each node's counters at the bounds of the periods."""
    nodes = cluster.members + cluster.stores
    paused_store, leaders = cluster.stores[-1], []

    def kill_leader():
        wait_until(lambda: leaders.append(cluster.find_placement_leader()) or leaders[-1], 5)
        leaders[-1]["process"].kill()

    def cut_zone():
        """The zone of the timestamp leader, whose loss takes the longest to repair."""
        wait_until(lambda: leaders.append(cluster.find_placement_leader()) or leaders[-1], 5)
        lost_nodes = [node for node in nodes if node["zone"] == leaders[-1]["zone"]]
        others = [node for node in nodes + cluster.load_machines if node not in lost_nodes]
        cut_links(list(itertools.product(lost_nodes, others)))

    actions = {
        "store paused": lambda: cluster.pause_node(paused_store),
        "store resumed": lambda: cluster.resume_node(paused_store),
        "leader killed": kill_leader,
        "leader restarted": lambda: cluster.start_node(leaders[-1]),
        "zone cut off": cut_zone,
        "zone returned": restore_links,
    }
    samples, end_time = [[read_counters(node) for node in nodes]], start_time
    for name, duration_s in PERIODS_S.items():
        if name in actions:
            actions[name]()
        end_time += duration_s
        time.sleep(max(0, end_time - time.time()))
        samples.append([read_counters(node) for node in nodes])
    return samples


def build_periods(timeline, samples):
    bounds = itertools.pairwise([0, *itertools.accumulate(PERIODS_S.values())])
    periods = []
    for name, (start, end), pair in zip(
        PERIODS_S, bounds, itertools.pairwise(samples), strict=True
    ):
        usages = list(map(Usage.from_counters, *pair))
        periods.append(
            Period(name, timeline[start:end], usages[len(ZONES) :], usages[: len(ZONES)])
        )
    return periods


def list_failures(report, periods, rate, peer_count):
    failures = []
    if report["violations"] or report["incomplete_checks"]:
        failures.append(f"{report['violation_examples']} {report['incomplete_checks']}")
    if report["served_fraction"] < MIN_SERVED_SHARE:
        failures.append(f"errors {report['errors_by_code']}")
    steady = next(period for period in periods if period.name == "steady")
    for period in periods:
        if period.get_max_lag_s() > MAX_LAG_S:
            failures.append(f"{period.name}: a lag of {period.get_max_lag_s():.1f} s")
        # A store's bytes include the data with which its neighbors catch up.
        for role, field in [
            ("stores", "sent_packets"),
            ("members", "sent_packets"),
            ("members", "sent_bytes"),
        ]:
            actual, baseline = (
                max(getattr(usage, field) for usage in getattr(it, role)) for it in (period, steady)
            )
            if actual > MAX_TRAFFIC_FACTOR * baseline:
                failures.append(f"{period.name}: {actual / baseline:.1f} times the {role}' {field}")
        dial_rate = max(usage.dials for usage in period.stores + period.members)
        if dial_rate > MAX_DIALS_PER_S_AND_PEER * peer_count:
            failures.append(f"{period.name}: {dial_rate:.0f} dials a second")
    if periods[-1].get_served_rate() < 0.97 * rate:
        failures.append(f"only {periods[-1].get_served_rate():.0f} a second at the end")
    return failures


def main():
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        finish(False, f"expected: {MIN_CORE_COUNT} cores; actual: {len(os.sched_getaffinity(0))}")
    options = parse_options()
    limits = MachineLimits(
        **{field.name: getattr(options, field.name) for field in dataclasses.fields(MachineLimits)}
    )
    store_count = options.stores_per_zone * len(ZONES)
    rate = math.ceil(store_count * RATE_PER_STORE * options.load_factor)
    with LimitedCluster(
        options.stores_per_zone, store_count * REGIONS_PER_STORE, limits
    ) as cluster:
        cluster.start_host_stalls(options.seed)
        machine, start_time = start_load(cluster, rate, options.seed)
        samples = inject_faults(cluster, start_time)
        output = machine["process"].communicate(timeout=240)[0]
        if not output:
            finish(False, f"expected: a report; actual: {machine['log_path'].read_text()[-300:]!r}")
    report = json.loads(output)
    periods = build_periods(report["timeline"], samples)
    print(f"{store_count} stores at {rate} a second. Pairs are p50/p99, or the median/highest node")
    for period in periods:
        print(period.describe_load(), "|", period.describe_machines())
        for second in period.seconds if options.timeline else []:
            print(" ", Period(str(second["second"]), [second], [], []).describe_load())
    failures = list_failures(report, periods, rate, store_count + len(ZONES))
    finish(
        not failures,
        f"expected: {MIN_SERVED_SHARE:.0%} served, a lag of at most {MAX_LAG_S} s and bounded traffic;"
        f" actual: {report['served_fraction']:.2%} and {report['resolved_lag_max_ms'] / 1000:.1f} s"
        + "".join(f"; {failure}" for failure in failures),
    )


main()
