"""Nodes advertise DNS names, and each lookup has a constant latency.

Usage: slow_dns_lookups.py [FAULT] [LOOKUP_LATENCY_MS]
FAULT is one of:
  zone-partition  zone c is isolated for OUTAGE_S (30 s)
  network-outage  all peer traffic is dropped for OUTAGE_S (30 s)
  firewall-reject a firewall resets all peer connections for OUTAGE_S (10 s); the default
  store-restart   the store of zone c restarts
  command         no fault; `torpor put` must succeed
  zone-loss       zone c is down, only its names are slow, and the store of zone b restarts
  member-move     every placement member restarts at another IP address
A latency of 0 is the control run. The name server is a mock on the loopback interface of a private network
namespace, and a private mount namespace names it in resolv.conf.
"""

import contextlib
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import grpc
from harness import BINARY, enter_network_namespace, finish, wait_until
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

arguments = ["firewall-reject", "0"] if "--control" in sys.argv else sys.argv[1:]
fault, latency_ms = arguments + ["firewall-reject", "250"][len(arguments) :]
RECOVERY_TIMEOUT_S = int(os.environ.get("RECOVERY_TIMEOUT_S", "40"))
OUTAGE_S = int(os.environ.get("OUTAGE_S", "10" if fault == "firewall-reject" else "30"))
ZONE_C_GROUP_ID = 1003
if not os.environ.get("TEST_IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, *sys.argv],
        {**os.environ, "TEST_IN_NAMESPACE": "1"},
    )
enter_network_namespace()
ROLE_PORTS = {"placement": 7500, "store": 7400}
addresses = {
    f"{role}-{zone}.test": f"127.0.{index + 1}.1"
    for index, zone in enumerate("abc")
    for role in ROLE_PORTS
}
name_server = {"latency_s": 0.0, "query_count": 0}


def serve_dns_queries(server_socket):
    for _ in range(2_000_000):
        query, sender = server_socket.recvfrom(512)
        labels, offset = [], 12
        while query[offset]:
            labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
            offset += 1 + query[offset]
        address, is_a_record = (
            addresses.get(".".join(labels)),
            query[offset + 1 : offset + 3] == b"\0\1",
        )
        record = (
            b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 5, 4) + socket.inet_aton(address)
            if address and is_a_record
            else b""
        )
        reply = (
            query[:2]
            + struct.pack(">HHHHH", 0x8580 if address else 0x8583, 1, bool(record), 0, 0)
            + query[12 : offset + 5]
            + record
        )
        name_server["query_count"] += is_a_record
        is_delayed = fault != "zone-loss" or labels[0].endswith("-c")
        timer = threading.Timer(
            name_server["latency_s"] * is_delayed, server_socket.sendto, (reply, sender)
        )
        timer.daemon = True
        timer.start()


def run_client(*arguments):
    endpoints = ",".join(f"{addresses[f'placement-{zone}.test']}:7500" for zone in "abc")
    result = subprocess.run(
        [BINARY, *arguments, "--json", "--endpoints", endpoints], capture_output=True, text=True
    )
    return json.loads(result.stdout.splitlines()[0]) if result.returncode == 0 else None


def start_node(role, zone):
    name, port = f"{role}-{zone}", ROLE_PORTS[role]
    host = addresses[f"{name}.test"]
    command = [
        BINARY,
        role,
        "--data-dir",
        directory / name,
        "--zone",
        zone,
        "--advertise",
        f"{name}.test",
        "--listen",
        f"{host}:{port}",
        "--peer-listen",
        f"{host}:{port + 1}",
        "--http-listen",
        f"{host}:{port + 2}",
    ]
    if role == "store":
        command += [
            "--memory",
            "256MB",
            "--workers",
            "2",
            "--endpoints",
            ",".join(f"placement-{zone}.test:7500" for zone in "abc"),
        ]
    with open(directory / f"{name}.log", "a") as log:
        processes[name] = subprocess.Popen(
            command, stdout=log, stderr=log, group=ZONE_C_GROUP_ID if zone == "c" else None
        )


def stop_node(name):
    processes[name].kill()
    processes[name].wait()


def list_serving_zones():
    """Calls each store at its IP address, so the check itself needs no lookup."""
    zones = []
    for zone in "abc":
        with (
            contextlib.suppress(grpc.RpcError),
            grpc.insecure_channel(f"{addresses[f'store-{zone}.test']}:7400") as channel,
        ):
            torpor_pb2_grpc.TorporStub(channel).Put(
                torpor_pb2.PutRequest(key=b"key", value=b"1"), timeout=1
            )
            zones.append(zone)
    return zones


def is_recovered():
    if fault == "command":
        return run_client("put", "key", "1") is not None
    return len(list_serving_zones()) == (2 if fault == "zone-loss" else 3)


def drop_packets(rules, verdict="drop"):
    """Drops on input, since TCP does not back off after a drop on output."""
    ruleset = (
        "table ip fault { chain output { type filter hook output priority 0; "
        + "".join(f"{rule} meta mark set 1; " for rule in rules)
        + f"}}; chain input {{ type filter hook input priority 0; meta mark 1 {verdict}; }}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
    time.sleep(OUTAGE_S)
    subprocess.run(["nft", "delete", "table", "ip", "fault"], check=True)


with tempfile.TemporaryDirectory(prefix="torpor-test-") as directory_name:
    directory, processes = Path(directory_name), {}
    (directory / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf"], check=True)
    dns_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    dns_socket.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_dns_queries, args=(dns_socket,), daemon=True).start()
    try:
        for zone in "abc":
            for role in ROLE_PORTS:
                start_node(role, zone)
        assert run_client("init", "--stores", "3", "--regions", "10", "--timeout", "30s"), (
            "init failed"
        )
        time.sleep(3)
        assert wait_until(lambda: len(list_serving_zones()) == 3, 20), (
            "the cluster does not commit before the fault"
        )
        name_server["latency_s"] = int(latency_ms) / 1000
        if fault == "network-outage":
            drop_packets(["tcp dport { 7401, 7501 }", "tcp sport { 7401, 7501 }"])
        elif fault == "firewall-reject":
            drop_packets(["tcp dport { 7401, 7501 }"], "meta l4proto tcp reject with tcp reset")
        elif fault == "zone-partition":
            drop_packets(
                [
                    f"meta skgid {ZONE_C_GROUP_ID} tcp dport {{ 7401, 7501 }}",
                    "ip daddr 127.0.3.1 tcp dport { 7401, 7501 }",
                    "ip saddr 127.0.3.1 tcp sport { 7401, 7501 }",
                ]
            )
        elif fault == "store-restart":
            stop_node("store-c")
            time.sleep(4)
            start_node("store", "c")
        elif fault == "zone-loss":
            stop_node("store-c")
            stop_node("placement-c")
            time.sleep(10)
            print("zones whose store commits a put before the restart:", list_serving_zones())
            stop_node("store-b")
            start_node("store", "b")
        elif fault == "member-move":
            for index, zone in enumerate("abc"):
                stop_node(f"placement-{zone}")
                addresses[f"placement-{zone}.test"] = f"127.0.{index + 1}.2"
                start_node("placement", zone)
                time.sleep(4)
        repair_time, query_count = time.time(), name_server["query_count"]
        has_recovered = wait_until(is_recovered, RECOVERY_TIMEOUT_S)
        duration_s = time.time() - repair_time
        print(
            f"lookups per second after the repair: {(name_server['query_count'] - query_count) / duration_s:.0f}"
        )
        if not has_recovered:
            print("zones whose store commits a put:", list_serving_zones())
            for role, port in ROLE_PORTS.items():
                with contextlib.suppress(OSError):
                    print(
                        f"{role}-c /readyz:",
                        urllib.request.urlopen(
                            f"http://{addresses[f'{role}-c.test']}:{port + 2}/readyz", timeout=2
                        ).read(),
                    )
            name_server["latency_s"], reset_time = 0.0, time.time()
            print(
                f"recovers once the latency is 0: {wait_until(is_recovered, 30)}, after {time.time() - reset_time:.1f} s"
            )
    finally:
        for name in processes:
            stop_node(name)
        subprocess.run(["umount", "/etc/resolv.conf"])
finish(
    has_recovered,
    f"expected a commit through each store within {RECOVERY_TIMEOUT_S} s of the end of {fault}, with lookups of {latency_ms} ms; "
    f"actual {'recovered' if has_recovered else 'not recovered'} after {duration_s:.1f} s",
)
