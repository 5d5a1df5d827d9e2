"""A store starts from a recent snapshot while both other stores are cut off, and have seen its later stamps.

Both then stop, so no region has a majority. They must serve again without an operator.
"""

import time

from support import Cluster, report_result, wait_until

MEMBERS = ["pa", "pb", "pc"]

with Cluster(split_keys=["m"]) as cluster:
    restored, peers = cluster["a1"], [cluster["b1"], cluster["c1"]]

    def is_restored_store_up():
        nodes = cluster.run_json_command("node", "list", check=False)
        is_up = any((node["id"], node["state"]) == (restored.id, "up") for node in nodes)
        return is_up and "starting" not in restored.fetch_readiness()[1]

    cluster.run_command("put", "key", "old", check=True)
    cluster.wait_until_healthy()
    cluster.set_partitions((["a1", "b1", "c1"], MEMBERS))
    time.sleep(1)
    restored.copy_data()
    time.sleep(2.5)
    cluster.set_partitions((["b1", "c1"], [*MEMBERS, "a1"]), (["a1"], MEMBERS))
    restored.restore_snapshot()
    cluster.set_partitions((["b1", "c1"], [*MEMBERS, "a1"]))
    restored.start_process()
    wait_until(is_restored_store_up, 30, "the start of the old disk")
    time.sleep(3)
    cluster.set_partitions()
    for peer in peers:
        wait_until(lambda peer=peer: "diverged" in peer.fetch_readiness()[1], 30, "the stop")

    cluster.wait_until_healthy()
    cluster.run_command("put", "other", "new", check=True)
    cluster.run_command("verify", check=True)
    stores = [restored, *peers]
    values = [cluster.get_value(key, "--store", it.id) for key in ("key", "other") for it in stores]
report_result(values != ["old"] * 3 + ["new"] * 3, "both values at each store", values)
