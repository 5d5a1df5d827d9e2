"""A stop, a drain and a removal fail no call of a gRPC client that never retries.

The client connects through a TCP proxy, which takes a store out after three failed health checks at
intervals of 1 s, and closes no connection by itself. --control sets --stop-delay to 0.
"""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
import threading
import time
import urllib.request

import grpc
from harness import Cluster, finish, wait_until
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

CHECK_INTERVAL_S, MAX_FAILED_CHECKS, REMOVAL_EXIT_STATUS = 1, 3, 78


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class LoadBalancer:
    """Sends each connection to the first healthy store."""

    def __init__(self, stores):
        self.stores, self.failure_counts, self.check_count = stores, [0] * len(stores), 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        start_thread(self.check_stores)
        start_thread(self.accept_connections)

    def check_stores(self):
        while True:
            for index, store in enumerate(self.stores):
                try:
                    url = f"http://{store['http_address']}/readyz"
                    urllib.request.urlopen(url, timeout=3).close()
                    self.failure_counts[index] = 0
                except OSError:
                    self.failure_counts[index] += 1
            self.check_count += 1
            time.sleep(CHECK_INTERVAL_S)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            counts = zip(self.stores, self.failure_counts, strict=True)
            store = next(store for store, count in counts if count < MAX_FAILED_CHECKS)
            try:
                server = socket.create_connection(store["address"].rsplit(":", 1))
            except OSError:
                client.close()
                continue
            start_thread(self.copy_bytes, client, server)
            start_thread(self.copy_bytes, server, client)

    @staticmethod
    def copy_bytes(source, destination):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def run_clients(address, outcomes):
    """One client keeps its connection, and the other opens one for every few calls."""
    is_done = threading.Event()

    def send_calls(key, calls_per_channel):
        while not is_done.is_set():
            with grpc.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)]) as channel:
                stub = torpor_pb2_grpc.TorporStub(channel)
                for _ in itertools.islice(iter(is_done.is_set, True), calls_per_channel):
                    try:
                        stub.Put(torpor_pb2.PutRequest(key=key, value=b"v"), timeout=20)
                        stub.Get(torpor_pb2.GetRequest(key=key), timeout=20)
                        outcomes.append("OK")
                    except grpc.RpcError as error:
                        outcomes.append(error.details())
                        time.sleep(0.1)

    threads = [start_thread(send_calls, b"a", None), start_thread(send_calls, b"b", 20)]
    assert wait_until(lambda: len(outcomes) > 50, 30)
    yield
    # A lost store would stay a target for this long.
    time.sleep(2 * CHECK_INTERVAL_S)
    is_done.set()
    for thread in threads:
        thread.join()


if "--control" in sys.argv:
    os.environ["TORPOR_STOP_DELAY"] = "0s"
with Cluster(stores=6, regions=6, options=["--memory", "128MB", "--workers", "1"]) as cluster:
    stores = cluster.list_nodes("store")
    balancer, stop_outcomes, removal_outcomes = LoadBalancer(stores), [], []
    assert wait_until(lambda: balancer.check_count >= 3, 30)
    with run_clients(balancer.address, stop_outcomes):
        cluster.control_node("stop", stores[0])
    process = subprocess.Popen(stores[0]["command"], stderr=subprocess.DEVNULL)
    try:
        assert wait_until(lambda: balancer.failure_counts[0] == 0, 30), "the store did not restart"
        with run_clients(balancer.address, removal_outcomes):
            cluster.run_command("node", "drain", stores[0]["id"], "--timeout", "60s")
            cluster.run_command("node", "remove", stores[0]["id"], "--yes", "--timeout", "60s")
            exit_statuses = [process.wait(60)]
    finally:
        process.kill()
    exit_statuses.append(subprocess.run(stores[0]["command"], timeout=30).returncode)
errors = [
    [outcome for outcome in it if outcome != "OK"] for it in (stop_outcomes, removal_outcomes)
]
finish(
    errors == [[], []] and exit_statuses == [REMOVAL_EXIT_STATUS] * 2,
    f"expected no error, and exit status {REMOVAL_EXIT_STATUS} of the removed store and its next "
    f"start; actual {[it[:2] for it in errors]} in {len(stop_outcomes)} and "
    f"{len(removal_outcomes)} calls, and {exit_statuses}",
)
