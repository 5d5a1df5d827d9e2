"""A store that has missed a collected deletion keeps its rows while it pulls all of them again.

Promise: the loss of two replicas is repaired by `recover --lost`, which loses only the commits of a gap.
Trigger: the third store was down for longer than the history retention, and is pulling the region's snapshot.
--control keeps that store down until after the loss, so that it starts no catch-up.
"""

import os
import time

from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until
from torpor import Client

with Cluster(store_options=["--disk-capacity", "1GB"]) as cluster:
    survivor, lost_stores = cluster["c1"], [cluster["a1"], cluster["b1"]]
    cluster.run_command("settings", "--history-retention", "2s", check=True)
    for key in ("a/deleted", "z/old"):
        cluster.run_command("put", key, "on all three stores", check=True)
    wait_until(
        lambda: "three" in (cluster.get_value("z/old", "--store", survivor.id) or ""), 30, "c1"
    )
    time.sleep(1)
    survivor.stop_process()
    cluster.run_command("delete", "a/deleted", check=True)
    # The leader keeps entries for an absent follower within 1% of the disk.
    with Client(cluster["a1"].address) as client:
        for index in range(250):
            client.put(f"m/{index}", os.urandom(100_000))
    time.sleep(6)
    # The slow link stands for the time that the snapshots of a large store take.
    device = "node" + survivor.host.split(".")[2]
    run_tool("tc", *f"qdisc add dev {device} root tbf rate 12mbit burst 100kb latency 30ms".split())
    if not IS_CONTROL:
        survivor.start_process()
        time.sleep(6)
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
