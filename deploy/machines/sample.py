#!/usr/bin/env python3
"""Prints one JSON line a second about this machine and its node, until it is terminated.

Usage: sample.py ADDRESS PEER_ADDRESS PID_FILE
       sample.py --is-leader

ADDRESS is this machine's. The round trip is that of a refused TCP connection to PEER_ADDRESS, so it
involves no process there. A line has only the values that have changed. Names that end in `_total`
are cumulative. With --is-leader, the exit status says whether the node is the placement leader.
"""

import fcntl
import json
import re
import socket
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

METRICS_URL = "http://127.0.0.1:7402/metrics"
CLOSED_PORT = 7403
TIMEOUT_S = 0.5
SIOCGIFADDR = 0x8915
TRAFFIC_COUNTERS = ["tx_bytes", "tx_packets", "rx_bytes", "rx_packets"]
TCP_COUNTERS = ["OutSegs", "TCPOrigDataSent", "RetransSegs", "ActiveOpens", "PassiveOpens"]
# Metrics are summed over the other labels.
KEPT_LABELS = re.compile(r'\b(?:kind|destination_role|code)="([^"]*)"')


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


def read_machine_counters(interface: str) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    values: dict[str, float] = {"all_ticks_total": sum(ticks), "idle_ticks_total": ticks[3]}
    values |= {"disk_wait_ticks_total": ticks[4], "stolen_ticks_total": ticks[7]}
    for name in TRAFFIC_COUNTERS:
        path = Path("/sys/class/net", interface, "statistics", name)
        values[f"{name}_total"] = int(path.read_text())
    for path in (Path("/proc/net/snmp"), Path("/proc/net/netstat")):
        rows = [line.split() for line in path.read_text().splitlines() if line.startswith("Tcp")]
        for name, value in zip(*rows, strict=True):
            if name in TCP_COUNTERS:
                values[f"tcp/{name}_total"] = int(value)
    return values


def read_process_times(pid_file: Path) -> dict[str, float]:
    """Returns the node's ticks, and the seconds for which its threads have run and have waited.

    Threads whose names differ only in a number are summed.
    """
    values: dict[str, float] = defaultdict(float)
    try:
        directory = Path("/proc", pid_file.read_text().strip())
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        values["computing_ticks_total"] = int(fields[11])
        values["system_call_ticks_total"] = int(fields[12])
        for path in (directory / "task").iterdir():
            name = (path / "comm").read_text().rstrip("-0123456789\n")
            run_ns, queue_ns, _ = map(int, (path / "schedstat").read_text().split())
            values[f"thread_cpu/{name}_total"] += run_ns / 1e9
            values[f"thread_wait_for_core/{name}_total"] += queue_ns / 1e9
    except OSError:
        return {}
    return {name: round(value, 3) for name, value in values.items()}


def measure_round_trip(peer_address: str) -> dict[str, float]:
    with socket.socket() as connection:
        connection.settimeout(TIMEOUT_S)
        start_time = time.monotonic()
        try:
            connection.connect((peer_address, CLOSED_PORT))
        except ConnectionRefusedError:
            pass
        except OSError:
            return {}
        return {"round_trip_ms": round((time.monotonic() - start_time) * 1000, 3)}


def read_metrics() -> dict[str, float]:
    try:
        with urllib.request.urlopen(METRICS_URL, timeout=TIMEOUT_S) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    values: dict[str, float] = {}
    for line in lines:
        series, _, value = line.removeprefix("torpor_").rpartition(" ")
        name, _, labels = series.partition("{")
        if line.startswith("#") or name.endswith("_bucket") or value == "NaN":
            continue
        key = "/".join([name.removesuffix("_total"), *KEPT_LABELS.findall(labels)])
        key += "_total" if name.endswith(("_total", "_sum", "_count")) else ""
        values[key] = round(values.get(key, 0) + float(value), 6)
    return values


def main() -> None:
    if sys.argv[1] == "--is-leader":
        sys.exit(0 if read_metrics().get("placement_leader") else 1)
    interface, peer_address = find_interface(sys.argv[1]), socket.gethostbyname(sys.argv[2])
    previous: dict[str, float] = {}
    while True:
        values = {"time": round(time.time(), 3), **read_machine_counters(interface)}
        values |= read_metrics() | read_process_times(Path(sys.argv[3]))
        values |= measure_round_trip(peer_address)
        changes = {name: value for name, value in values.items() if previous.get(name, 0) != value}
        print(json.dumps(changes, separators=(",", ":")), flush=True)
        previous |= values
        # Each machine keeps the phase of its start, so the machines do not sample in step.
        time.sleep(1)


if __name__ == "__main__":
    main()
