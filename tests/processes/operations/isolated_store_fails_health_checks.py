"""A store that clients reach is cut from every other node. Both health checks must fail until the cut ends."""

import subprocess
import urllib.request

import grpc
from harness import Cluster, finish, wait_until

GROUP_ID, GRPC_SERVING_RESPONSE = 4242, b"\x08\x01"


def get_health(store):
    """Returns whether /readyz and gRPC health succeed."""
    try:
        urllib.request.urlopen(f"http://{store['http_address']}/readyz", timeout=3).close()
        is_ready = True
    except OSError:
        is_ready = False
    try:
        with grpc.insecure_channel(store["address"]) as channel:
            check = channel.unary_unary("/grpc.health.v1.Health/Check")
            return is_ready, check(b"", timeout=3) == GRPC_SERVING_RESPONSE
    except grpc.RpcError:
        return is_ready, False


def wait_for_health(store, is_expected_ready):
    return wait_until(lambda: get_health(store) == (is_expected_ready,) * 2, 30)


with Cluster(stores=3, regions=12, options=["--memory", "128MB", "--workers", "1"]) as cluster:
    store, *other_stores = cluster.list_nodes("store")
    cluster.control_node("stop", store)
    # The group ID lets nftables match this process's sockets.
    process = subprocess.Popen(store["command"], group=GROUP_ID, stderr=subprocess.DEVNULL)
    try:
        assert wait_for_health(store, True), "the store did not restart"
        ports = ", ".join(store[field].rsplit(":", 1)[1] for field in ("address", "http_address"))
        rule = f"meta skgid {GROUP_ID} tcp sport != {{ {ports} }} drop;"
        rules = f"table inet cut {{ chain out {{ type filter hook output priority 0; {rule} }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
        results = {"fails while cut": wait_for_health(store, False)}
        results["others stay ready"] = all(get_health(it) == (True, True) for it in other_stores)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        results["recovers"] = wait_for_health(store, True)
    finally:
        process.kill()
finish(all(results.values()), f"expected only True; actual {results}")
