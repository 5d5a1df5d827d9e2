"""One zone of two stores is cut off from the other nodes. A Python feed resumes at its second store, and waits there for 10 s.

The consumer reaches every store, and lists them by zone. With --control, the next endpoint is in another zone.
"""

import contextlib
import subprocess
import threading
import time

from harness import BINARY
from support import IS_CONTROL, Cluster, finish
from torpor import Client, TorporError

MINORITY_GROUP_ID = 4300


def list_ports(nodes, *fields):
    return ", ".join(node[field].rsplit(":", 1)[1] for node in nodes for field in fields)


with Cluster(options=["--stores", "6"]) as cluster:
    stores = cluster.list_nodes("store")
    stores = stores if IS_CONTROL else sorted(stores, key=lambda it: it["zone"])
    first, target = stores[0], stores[2]
    # A client starts at a random endpoint.
    while (
        client := Client([it["address"] for it in stores])
    )._connection.get_endpoint().address != first["address"]:
        client.close()
    minority = [it for it in stores if it["zone"] == first["zone"]]
    # Under their own group ID, by which nftables recognizes their sockets.
    for store in minority:
        cluster.control_node("stop", store["name"])
        subprocess.run(
            [BINARY, "cluster", "start", store["name"], "--data-dir", cluster.data_dir],
            group=MINORITY_GROUP_ID,
            check=True,
            capture_output=True,
        )
    time.sleep(3)
    feed = client.subscribe(["charge/"])
    state = {"resolved_ts": next(feed).resolved_ts}
    assert client._connection.get_endpoint().address == first["address"]

    def read_batches():
        while True:
            with contextlib.suppress(TorporError):
                for batch in feed:
                    state["resolved_ts"] = batch.resolved_ts
                return

    threading.Thread(target=read_batches, daemon=True).start()
    majority = [
        node for node in cluster.list_nodes() if node["name"] not in [it["name"] for it in minority]
    ]
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""table inet partition {{ chain output {{
        type filter hook output priority 0;
        meta skgid {MINORITY_GROUP_ID} tcp dport {{ {list_ports(majority, "peer_address", "address")} }} drop
        meta skgid != {MINORITY_GROUP_ID} tcp dport {{ {list_ports(minority, "peer_address")} }} drop
    }}
    }}""",
    )
    writer, max_lag_s, put_count, end_time = Client([target["address"]]), 0, 0, time.time() + 12
    while time.time() < end_time:
        writer.put("charge/acme/1", "1")
        put_count += 1
        max_lag_s = max(max_lag_s, time.time() - (state["resolved_ts"] >> 18) / 1000)
        time.sleep(0.05)
    feed.close()
    finish(
        max_lag_s > 6,
        "a lag of at most 6 s",
        f"{max_lag_s:.1f} s in a partition of 12 s, while {put_count} puts committed",
    )
