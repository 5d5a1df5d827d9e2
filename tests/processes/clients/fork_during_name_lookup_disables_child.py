"""A worker that is forked during the parent's name lookup can never reach that host name.

Promise: after `fork`, a client connects again (clients/python/README.md).
Trigger: the endpoints are host names. A service starts a heartbeat thread and then its workers, so
`fork` falls into the first lookup, which takes 30 ms. Every call of such a worker raises
`UnavailableError`, also through a new `Client`. `--control` forks after the first heartbeat. The name
server is a mock on the private loopback, and a private mount namespace names it in resolv.conf.
"""

import multiprocessing
import os
import socket
import struct
import subprocess
import sys
import threading
import time

import harness
import torpor

IS_CONTROL = "--control" in sys.argv
LOOKUP_LATENCY_S, TIMEOUT_S = 0.03, 3
ENDPOINTS = "a.torpor.test:7400,b.torpor.test:7403,c.torpor.test:7406"


def serve_dns_queries(server_socket, query_event):
    """Resolves every name to 127.0.0.1."""
    while True:
        query, sender = server_socket.recvfrom(512)
        question_end = query.index(b"\0", 12) + 5
        is_a_record = query[question_end - 4 : question_end - 2] == b"\0\1"
        header = query[:2] + struct.pack(">HHHHH", 0x8580, 1, is_a_record, 0, 0)
        record = b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 5, 4) + socket.inet_aton("127.0.0.1")
        reply = header + query[12:question_end] + record * is_a_record
        threading.Timer(LOOKUP_LATENCY_S, server_socket.sendto, (reply, sender)).start()
        query_event.set()


def run_worker(inherited_client, results):
    print("the worker resolves the name to", socket.gethostbyname("a.torpor.test"), flush=True)
    for client in (inherited_client, inherited_client, torpor.Client(ENDPOINTS, timeout=TIMEOUT_S)):
        try:
            results.put(client.get("shipment/17"))
        except torpor.TorporError as error:
            results.put(type(error).__name__)


if not os.environ.get("TEST_IN_NAMESPACE"):
    command = ["unshare", "--net", "--mount", "--propagation", "private", sys.executable]
    os.execvpe("unshare", [*command, *sys.argv], {**os.environ, "TEST_IN_NAMESPACE": "1"})

with harness.Cluster(regions=1) as cluster:
    cluster.run_command("put", "shipment/17", "loaded")
    resolver_path = cluster.directory / "resolv.conf"
    resolver_path.write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
    dns_socket, query_event = socket.socket(type=socket.SOCK_DGRAM), threading.Event()
    dns_socket.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_dns_queries, args=(dns_socket, query_event), daemon=True).start()

    client, results = torpor.Client(ENDPOINTS, timeout=TIMEOUT_S), multiprocessing.SimpleQueue()
    heartbeat = threading.Thread(target=client.put, args=("service/alive", ""), kwargs={"ttl": 60})
    heartbeat.start()
    heartbeat.join() if IS_CONTROL else query_event.wait()
    time.sleep(LOOKUP_LATENCY_S / 6)
    worker = multiprocessing.Process(target=run_worker, args=(client, results))
    worker.start()
    actual = [results.get() for _ in range(3)]
    worker.join()
    expected = [client.get("shipment/17")] * 3
    harness.finish(actual == expected, f"expected: {expected}, as in the parent; actual: {actual}")
