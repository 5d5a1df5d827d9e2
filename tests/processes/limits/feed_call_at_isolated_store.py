"""A Feed call ends if its store is cut from all other nodes, or from the other stores, so the Python feed fails over.

The consumer reaches all three stores throughout. With --control, the isolated store is not that of the call.
"""

import contextlib
import subprocess
import threading
import time

from harness import BINARY
from support import IS_CONTROL, Cluster, finish
from torpor import Client, TorporError

FIRST_GROUP_ID = 4300


def measure_lag_s(cluster, cut_role):
    # Each store restarts under its own group ID, by which nftables recognizes its sockets.
    stores = cluster.list_nodes("store")
    for index, store in enumerate(stores):
        cluster.control_node("stop", store["name"])
        subprocess.run(
            [BINARY, "cluster", "start", store["name"], "--data-dir", cluster.data_dir],
            group=FIRST_GROUP_ID + index,
            check=True,
            stdout=subprocess.DEVNULL,
        )
    time.sleep(3)
    client = Client(cluster.endpoints)
    feed, state = client.subscribe(["charge/"]), {}
    state["resolved_ts"] = next(feed).resolved_ts
    index = cluster.endpoints.index(client._connection.get_endpoint().address)
    isolated_index = (index + IS_CONTROL) % 3

    def read_batches():
        while True:
            with contextlib.suppress(TorporError):
                for batch in feed:
                    state["resolved_ts"] = batch.resolved_ts
                return

    threading.Thread(target=read_batches, daemon=True).start()

    def get_port(address):
        return address.rsplit(":", 1)[1]

    other_ports = ", ".join(
        get_port(node[field])
        for node in cluster.list_nodes(cut_role)
        for field in ("peer_address", "address")
        if node["name"] != stores[isolated_index]["name"]
    )
    peer_port = get_port(stores[isolated_index]["peer_address"])
    # The placement members have the script's group ID.
    senders = f"meta skgid {FIRST_GROUP_ID}-{FIRST_GROUP_ID + 2}" if cut_role else ""
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table inet partition {{ chain output {{
        type filter hook output priority 0;
        meta skgid {FIRST_GROUP_ID + isolated_index} tcp dport {{ {other_ports} }} drop
        {senders} tcp dport {peer_port} drop
        {"" if cut_role else f"tcp sport {peer_port} drop"}
    }}
    }}""",
    )
    Client([cluster.endpoints[(isolated_index + 1) % 3]]).put("charge/acme/1", "1")
    max_lag_s, end_time = 0, time.time() + 25
    while time.time() < end_time:
        max_lag_s = max(max_lag_s, time.time() - (state["resolved_ts"] >> 18) / 1000)
        time.sleep(0.05)
    feed.close()
    return round(max_lag_s, 1)


lags_s = []
for cut_role in (None, "store"):
    with Cluster() as cluster:
        lags_s.append(measure_lag_s(cluster, cut_role))
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
finish(max(lags_s) > 3, "lags of at most 3 s", f"{lags_s} s")
