"""A Feed call stalls without an error if its store is cut off together with one store of another zone (6 stores).

All members and the other four stores reach each other and commit, and the consumer reaches every node.
With --control, the store of the call is cut off alone.
"""

import json

from support import IS_CONTROL, Cluster, FeedCallMonitor, Partition, finish

with Cluster(options=["--stores", "6"]) as cluster:
    stores = cluster.list_nodes("store")
    second, target = (it for it in stores if it["zone"] == stores[1]["zone"])
    partition = Partition(cluster, [stores[0]] if IS_CONTROL else [stores[0], second])
    cluster.run_command("settings", "--balancing", "off").check_returncode()
    # The only region has no replica on `second`, so it keeps its majority.
    status = json.loads(cluster.run_command("status", "--json").stdout)
    target_id = next(it["id"] for it in status["stores"] if it["address"] == target["address"])
    cluster.run_command("move", "charge/", "--to", target_id, "--timeout", "40s").check_returncode()
    monitor = FeedCallMonitor(stores)
    with partition.cut_links():
        lag_s = monitor.measure_max_lag_s(target, 12)
    finish(lag_s > 3, "a lag of at most 3 s", f"{lag_s} s in a partition of 12 s")
