"""A model of many small virtual machines on one host.

Each machine has a network namespace, whose packets pass through `tunnel.c`. A store shares a CPU quota with
its tunnel, so every packet, even a bare acknowledgement, takes time from the store. Its host also stops both
at random. Only counts and ratios carry over to real machines.
"""

import contextlib
import dataclasses
import fcntl
import os
import random
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from routed_cluster import ZONES, RoutedCluster, run_command

MIN_CORE_COUNT = 4
MAX_STORES_PER_ZONE = 10
STORES_PER_CORE = 2
QUOTA_PERIOD_US = 10_000
STORE_QUOTA_CORES = 1 / STORES_PER_CORE
MTU_BYTES = 60_000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


@dataclasses.dataclass
class MachineLimits:
    """The defaults are those that 300 two-core machines showed."""

    packet_cost_us: int = 56
    one_way_delay_us: int = 1500
    # The mean share of its time that a store's host takes. It differs between the stores.
    stall_share: float = 0.1
    mean_stall_s: float = 0.015


@dataclasses.dataclass
class Counters:
    """One machine's cumulative use."""

    time_s: float
    cpu_s: float
    sent_packets: int
    sent_bytes: int
    dials: int


class CpuQuota:
    """A control group, of version 1 or 2, that limits its processes to `core_share` of one core."""

    def __init__(self, name, core_share):
        root, quota_us = Path("/sys/fs/cgroup"), round(core_share * QUOTA_PERIOD_US)
        is_unified = (root / "cgroup.controllers").exists()
        self.directory = root / name if is_unified else root / "cpu" / name
        self.directory.mkdir()
        if is_unified:
            (self.directory / "cpu.max").write_text(f"{quota_us} {QUOTA_PERIOD_US}")
        else:
            (self.directory / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
            (self.directory / "cpu.cfs_quota_us").write_text(str(quota_us))

    def get_command_prefix(self):
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(self.directory / "cgroup.procs")]


def open_tun_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    run_command("ip", "link", "set", name, "mtu", MTU_BYTES, "txqueuelen", 10_000)
    return descriptor


def read_cpu_s(process):
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return 0


def read_counters(node):
    directory = Path(f"/proc/{node['namespace_pid']}/net")
    device = (directory / "dev").read_text().split("eth0:")[1].split()
    names, values = (
        line.split() for line in (directory / "snmp").read_text().splitlines() if "Tcp:" in line
    )
    cpu_s = sum(read_cpu_s(node[name]) for name in ("process", "tunnel") if name in node)
    dials = int(values[names.index("ActiveOpens")])
    return Counters(time.time(), cpu_s, int(device[9]), int(device[8]), dials)


def choose_stores_per_zone():
    """Leaves about half of the cores to the members and the load."""
    return min(MAX_STORES_PER_ZONE, len(os.sched_getaffinity(0)) // len(ZONES))


class LimitedCluster(RoutedCluster):
    """Has one load machine for each store of a zone. Two stores share a core, and have half of it each."""

    def __init__(self, stores_per_zone, region_count, limits):
        super().__init__(stores_per_zone, region_count)
        self.limits, self.quotas, self.paused_hosts = limits, [], set()
        self.is_stopped = threading.Event()
        cores = sorted(os.sched_getaffinity(0))
        store_core_count = -(-stores_per_zone * len(ZONES) // STORES_PER_CORE)
        self.store_cores, other_cores = cores[:store_core_count], cores[store_core_count:]
        if len(other_cores) < 2:
            raise RuntimeError(f"expected: {store_core_count + 2} cores; actual: {len(cores)}")
        member_core_count = len(ZONES) if len(other_cores) >= 3 * len(ZONES) else 1
        self.role_cores = {
            "placement": other_cores[:member_core_count],
            "load": other_cores[member_core_count:],
        }

    def __enter__(self):
        # Zones of more than four stores reach the members through relays, as large zones do.
        os.environ["TORPOR_MAX_DIRECT_STORES"] = "4"
        super().__enter__()
        try:
            os.sched_setaffinity(0, self.role_cores["load"])
            first_index = len(self.members) + len(self.stores) + 1
            self.load_machines = [
                self.create_node(first_index + index, "load", ZONES[index % len(ZONES)])
                for index in range(max(self.stores_per_zone, len(ZONES)))
            ]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_stopped.set()
        super().__exit__()
        while self.quotas:
            self.quotas.pop().directory.rmdir()

    def create_link(self, node):
        executable = self.directory / "tunnel"
        if not executable.exists():
            run_command("gcc", "-O2", "-o", executable, Path(__file__).with_name("tunnel.c"))
        cores, packet_cost_us = self.role_cores.get(node["role"]), 0
        limit_prefix = []
        if node["role"] == "store":
            cores = [self.store_cores[len(self.stores) // STORES_PER_CORE]]
            name = f"torpor-test-{os.getpid()}-{node['interface']}"
            self.quotas.append(CpuQuota(name, STORE_QUOTA_CORES))
            limit_prefix = self.quotas[-1].get_command_prefix()
            packet_cost_us = self.limits.packet_cost_us
        limit_prefix += ["taskset", "-c", ",".join(map(str, cores))]
        descriptors = [open_tun_device("eth0"), open_tun_device(node["interface"])]
        run_command("ip", "link", "set", "eth0", "netns", node["namespace_pid"])
        arguments = map(str, [*descriptors, self.limits.one_way_delay_us, packet_cost_us])
        command = [*limit_prefix, executable, *arguments]
        node["tunnel"] = subprocess.Popen(command, pass_fds=descriptors)
        self.processes.append(node["tunnel"])
        for descriptor in descriptors:
            os.close(descriptor)
        node["launch_prefix"] = limit_prefix

    def start_host_stalls(self, seed):
        """The stores' shares of stalled time are exponentially distributed, up to four times the mean."""
        for index, store in enumerate(self.stores if self.limits.stall_share else []):
            generator = random.Random(f"{seed}/{index}")
            share = self.limits.stall_share * min(generator.expovariate(1), 4)
            arguments = (store, share, generator)
            threading.Thread(target=self._stall_machine, args=arguments, daemon=True).start()

    def pause_node(self, node):
        self.paused_hosts.add(node["host"])
        node["process"].send_signal(signal.SIGSTOP)

    def resume_node(self, node):
        self.paused_hosts.remove(node["host"])
        node["process"].send_signal(signal.SIGCONT)

    def _stall_machine(self, node, share, generator):
        stall_rate = 1 / self.limits.mean_stall_s
        while not self.is_stopped.wait(generator.expovariate(stall_rate * share / (1 - share))):
            if node["host"] in self.paused_hosts:
                continue
            for name in ("process", "tunnel"):
                node[name].send_signal(signal.SIGSTOP)
            time.sleep(generator.expovariate(stall_rate))
            node["tunnel"].send_signal(signal.SIGCONT)
            if node["host"] not in self.paused_hosts:
                node["process"].send_signal(signal.SIGCONT)
