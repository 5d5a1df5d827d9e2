"""The size estimate, which gates automatic merges, decreases after rows of 100 KB are deleted."""

import random
import time

from harness import Cluster, finish, wait_until


def get_store_bytes(cluster):
    return max(node.get("bytes") or 0 for node in cluster.run_command("node", "list"))


with Cluster(stores=3, regions=1) as cluster:
    cluster.run_command(
        "import",
        "-",
        stdin="key,value\n"
        + "".join(f"row/{index:04d},{random.randbytes(50_000).hex()}\n" for index in range(1200)),
    )
    time.sleep(10)
    initial_bytes = get_store_bytes(cluster)
    cluster.run_command("delete", "--prefix", "row/", "--yes")
    has_decreased = wait_until(lambda: get_store_bytes(cluster) < initial_bytes / 10, 45)
    final_bytes = get_store_bytes(cluster)
finish(
    has_decreased,
    f"store size {initial_bytes / 1e6:.0f} MB before and {final_bytes / 1e6:.0f} MB after deleting every row (timeout 45 s)",
)
