#!/usr/bin/env python3
"""Prints one CSV row a second about this machine and its node, until it is terminated.

Usage: sample.py ADDRESS PEER_ADDRESS

ADDRESS is this machine's. The round trip is that of a refused TCP connection to PEER_ADDRESS, so it
involves no process there. Counters are cumulative, and a value that is unavailable is empty.
"""

import fcntl
import socket
import sys
import time
import urllib.request
from pathlib import Path

METRICS_URL = "http://127.0.0.1:7402/metrics"
CLOSED_PORT = 7403
TIMEOUT_S = 0.3
SIOCGIFADDR = 0x8915
METRICS = [
    "process_cpu_seconds_total",
    "process_resident_memory_bytes",
    "peer_socket_writes_total",
    "direct_batches_total",
    "direct_requests_total",
    "worker_batches_total",
    "log_syncs_total",
    "log_sync_microseconds_total",
    "region_messages_total",
    "wakeups_total",
    "elections_total",
    "suspicions_total",
    "timestamp_requests_total",
    "reads_total",
    "reads_refused_total",
    "overloads_total",
    "commits_total",
    "feed_catch_up_batches_total",
    "retransmissions_total",
    "moves_total",
    "snapshots_total",
    "snapshot_bytes_total",
    "replicas",
    "leaders",
    "awake_replicas",
    "placement_leader",
    "regions_under_replicated",
]
TRAFFIC_COUNTERS = ["tx_bytes", "tx_packets", "rx_bytes", "rx_packets"]
MACHINE_COLUMNS = ["time", "busy_ticks", "total_ticks", *TRAFFIC_COUNTERS, "round_trip_ms"]


def find_interface(address: str) -> str:
    expected = socket.inet_aton(socket.gethostbyname(address))
    with socket.socket() as handle:
        for _, name in socket.if_nameindex():
            try:
                reply = fcntl.ioctl(handle, SIOCGIFADDR, name.encode().ljust(40, b"\0"))
            except OSError:
                continue  # The interface has no IPv4 address.
            if reply[20:24] == expected:
                return name
    sys.exit(f"no interface of this machine has the address {address}")


def read_cpu_ticks() -> list[int]:
    """Returns the busy and the total ticks of all cores. Waiting for a disk is not busy."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return [sum(ticks) - ticks[3] - ticks[4], sum(ticks)]


def read_traffic(interface: str) -> list[int]:
    directory = Path("/sys/class/net", interface, "statistics")
    return [int((directory / name).read_text()) for name in TRAFFIC_COUNTERS]


def measure_round_trip_ms(peer_address: str) -> str:
    with socket.socket() as connection:
        connection.settimeout(TIMEOUT_S)
        start_time = time.monotonic()
        try:
            connection.connect((peer_address, CLOSED_PORT))
        except ConnectionRefusedError:
            pass
        except OSError:
            return ""
        return f"{(time.monotonic() - start_time) * 1000:.2f}"


def read_metrics() -> list[str]:
    try:
        with urllib.request.urlopen(METRICS_URL, timeout=TIMEOUT_S) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        lines = []
    values = dict(line.removeprefix("torpor_").rpartition(" ")[::2] for line in lines)
    return [values.get(name, "") for name in METRICS]


def main() -> None:
    interface, peer_address = find_interface(sys.argv[1]), socket.gethostbyname(sys.argv[2])
    print(*MACHINE_COLUMNS, *METRICS, sep=",")
    while True:
        machine = [f"{time.time():.2f}", *read_cpu_ticks(), *read_traffic(interface)]
        print(*machine, measure_round_trip_ms(peer_address), *read_metrics(), sep=",", flush=True)
        # Each machine keeps the phase of its start, so the machines do not sample in step.
        time.sleep(1)


if __name__ == "__main__":
    main()
