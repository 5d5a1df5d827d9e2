"""One zone of two stores is cut off from the other nodes. A gRPC consumer resumes at its second store, and waits there for 10 s.

The consumer reaches every store, and lists them by zone. With --control, the next endpoint is in another zone.
"""

from support import IS_CONTROL, Cluster, FeedCallMonitor, Partition, finish

with Cluster(options=["--stores", "6"]) as cluster:
    stores = cluster.list_nodes("store")
    stores = stores if IS_CONTROL else sorted(stores, key=lambda it: it["zone"])
    partition = Partition(cluster, [it for it in stores if it["zone"] == stores[0]["zone"]])
    monitor = FeedCallMonitor(stores)
    with partition.cut_links():
        lag_s = monitor.measure_max_lag_s(stores[2], 12)
    finish(lag_s > 3, "a lag of at most 3 s", f"{lag_s} s in a partition of 12 s")
