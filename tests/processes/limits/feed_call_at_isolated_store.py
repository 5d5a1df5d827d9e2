"""A Feed call ends if its store is cut from all other nodes, or from the other stores, so its caller fails over.

The consumer reaches all three stores throughout. With --control, the isolated store is not that of the call.
"""

from support import IS_CONTROL, Cluster, FeedCallMonitor, Partition, finish

lags_s = []
for cut_role in (None, "store"):
    with Cluster() as cluster:
        stores = cluster.list_nodes("store")
        partition = Partition(cluster, [stores[IS_CONTROL]])
        monitor = FeedCallMonitor(stores)
        with partition.cut_links(cut_role):
            lags_s.append(monitor.measure_max_lag_s(stores[2], 25))
finish(max(lags_s) > 3, "lags of at most 3 s", f"{lags_s} s")
