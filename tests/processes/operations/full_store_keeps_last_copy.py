"""A full store that needs a snapshot frees its deleted rows, and keeps the others for a recovery.

Promise: the loss of two replicas is repaired by `recover --lost`, which loses only the commits of a gap.
Trigger: the third store has missed a collected deletion, and returns to a disk that its live rows fill.
--control keeps that store down until after the loss, so that it starts no catch-up.
"""

import os
import time

from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until
from torpor import Client

ROW_COUNT, ROW_BYTES = 15, 1_000_000


def get_table_bytes(store):
    try:
        return sum(path.stat().st_size for path in store.data_directory.rglob("*.sst"))
    except FileNotFoundError:
        return get_table_bytes(store)


with Cluster() as cluster:
    survivor, lost_stores = cluster["c1"], [cluster["a1"], cluster["b1"]]
    cluster.run_command("settings", "--history-retention", "2s", check=True)
    with Client(cluster["a1"].address) as client:
        for index in range(ROW_COUNT):
            client.put(f"m/deleted/{index}", os.urandom(ROW_BYTES))
            client.put(f"m/kept/{index}", os.urandom(ROW_BYTES))
        client.put("z/old", "on all three stores")
        wait_until(
            lambda: "three" in (cluster.get_value("z/old", "--store", survivor.id) or ""), 30, "c1"
        )
        survivor.stop_process(15)
        for index in range(ROW_COUNT):
            client.delete(f"m/deleted/{index}")
    # A restart drops the entries that a leader keeps for an absent follower.
    for store in lost_stores:
        store.stop_process(15)
        store.start_process().wait_until_ready()
    time.sleep(4)
    # The slow link stands for the time that the snapshots of a large store take.
    device = "node" + survivor.host.split(".")[2]
    run_tool("tc", *f"qdisc add dev {device} root tbf rate 40mbit burst 200kb latency 30ms".split())
    if not IS_CONTROL:
        survivor.start_process("--disk-capacity", "12MB")
        max_bytes = 1.5 * ROW_COUNT * ROW_BYTES
        wait_until(lambda: 0 < get_table_bytes(survivor) < max_bytes, 60, "the freed space")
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
