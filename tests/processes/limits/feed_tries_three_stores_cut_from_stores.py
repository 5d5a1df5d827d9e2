"""A gRPC consumer keeps a lag of 3 s, although its first three stores reach only each other and the members."""

from support import Cluster, FeedCallMonitor, Partition, finish

with Cluster(options=["--stores", "9"]) as cluster:
    stores = sorted(cluster.list_nodes("store"), key=lambda it: it["zone"])
    partition = Partition(cluster, stores[:3])
    monitor = FeedCallMonitor(stores)
    with partition.cut_links("store"):
        lag_s = monitor.measure_max_lag_s(stores[3], 5)
    finish(lag_s > 3, "a lag of at most 3 s", f"{lag_s} s")
