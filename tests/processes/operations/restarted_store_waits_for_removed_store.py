"""After the removal of the newest store, a store restarts without a placement majority.

A topology cannot show the removal of its highest ID. --control removes a store with a lower one.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

RECOVERY_TIMEOUT_S = 20
# Exceeds the 10 s between two topology refreshes of an idle store.
TOPOLOGY_REFRESH_DELAY_S = 12

with Cluster(split_keys=["g", "n", "t"]) as cluster:
    cluster.run_command("put", "key", "value", check=True)
    cluster.add_node("a2", "store", "a").start_process().wait_until_ready()
    cluster.refresh_node_ids()
    # The other stores must have listed a2 before its removal.
    time.sleep(TOPOLOGY_REFRESH_DELAY_S)
    removed_store = cluster["a1" if IS_CONTROL else "a2"]
    cluster.run_logged_command(
        "node", "remove", removed_store.id, "--yes", "--timeout", "60s", check=True
    )
    removed_store.delete_data()
    time.sleep(TOPOLOGY_REFRESH_DELAY_S)
    cluster.wait_until_healthy()
    for name in ("pa", "pb", "c1"):
        cluster[name].stop_process()
    cluster["c1"].start_process()
    options = ("--store", cluster["c1"].id, "--timeout", "2s")
    has_value = wait_until(
        lambda: cluster.get_value("key", *options) == "value", RECOVERY_TIMEOUT_S
    )
    report_result(
        not has_value,
        "the restarted store serves a get, since all 3 stores run",
        f"get at c1: {cluster.get_value('key', *options)}; get at any store: "
        f"{cluster.get_value('key', '--timeout', '2s')}; /readyz of c1: {cluster['c1'].fetch_readiness()}",
    )
