"""A Feed call stalls without an error if its store is cut off together with one store of another zone (6 stores).

All members and the other four stores reach each other and commit, and the consumer reaches every node.
With --control, the store of the call is cut off alone.
"""

import contextlib
import json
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
    client = Client([store["address"] for store in stores])
    first = next(it for it in stores if it["address"] == client._connection.get_endpoint().address)
    second = next(it for it in stores if it["zone"] != first["zone"])
    minority = [first] if IS_CONTROL else [first, second]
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
    cluster.run_command("settings", "--balancing", "off").check_returncode()
    # The only region has no replica on `second`, so it keeps its majority.
    status = json.loads(cluster.run_command("status", "--json").stdout)
    target = next(
        it
        for it in status["stores"]
        if it["zone"] == second["zone"] and it["address"] != second["address"]
    )
    cluster.run_command(
        "move", "charge/", "--to", target["id"], "--timeout", "40s"
    ).check_returncode()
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
