"""A store that catches up after a split keeps its rows, so they outlast the loss of the two other stores.

Promise: the loss of two replicas is repaired by `recover --lost`, which loses only the commits of a gap.
Trigger: the third store has missed a split and more than the log holds, and is pulling the child's snapshot.
--control keeps that store down until after the loss, so that it starts no catch-up.
"""

import os
import time

from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until
from torpor import Client

with Cluster(store_options=["--disk-capacity", "1GB"]) as cluster:
    survivor, lost_stores = cluster["c1"], [cluster["a1"], cluster["b1"]]
    cluster.run_command("put", "z/old", "on all three stores", check=True)
    wait_until(
        lambda: "three" in (cluster.get_value("z/old", "--store", survivor.id) or ""), 30, "c1"
    )
    time.sleep(2)
    survivor.stop_process()
    # The leader keeps entries for an absent follower within 1% of the disk.
    with Client(cluster["a1"].address) as client:
        for index in range(400):
            client.put(f"z/{index}", os.urandom(100_000))
    cluster.run_command("split", "m", check=True)
    time.sleep(5)
    # The slow link stands for the time that the snapshots of a large store take.
    device = "node" + survivor.host.split(".")[2]
    run_tool(
        "tc",
        "qdisc",
        "add",
        "dev",
        device,
        "root",
        "tbf",
        "rate",
        "12mbit",
        "burst",
        "100kb",
        "latency",
        "30ms",
    )
    if not IS_CONTROL:
        survivor.start_process()
        time.sleep(10)
    for store in lost_stores:
        store.delete_data()
    run_tool("tc", "qdisc", "del", "dev", device, "root")
    if IS_CONTROL:
        survivor.start_process()
    for zone in "ab":
        cluster.add_node(f"{zone}2", "store", zone).start_process()
    time.sleep(17)
    cluster.run_logged_command(
        "recover", "--lost", ",".join(str(it.id) for it in lost_stores), "--yes"
    )
    value = cluster.get_value("z/old", "--timeout", "20s")
    report_result(value != "on all three stores", "the row that all three stores had", value)
