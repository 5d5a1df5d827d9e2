"""The size estimate, which gates automatic merges, decreases once deleted rows of 100 KB expire."""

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
    time.sleep(3)
    retained_bytes = get_store_bytes(cluster)
    cluster.run_command("settings", "--history-retention", "2s", "--retry-window", "2s")
    has_decreased = wait_until(lambda: get_store_bytes(cluster) < initial_bytes / 10, 42)
    final_bytes = get_store_bytes(cluster)
finish(
    has_decreased and retained_bytes > 0.8 * initial_bytes,
    f"store size {initial_bytes / 1e6:.0f} MB before, {retained_bytes / 1e6:.0f} MB after deleting every row, "
    f"and {final_bytes / 1e6:.0f} MB after the retention (timeout 45 s)",
)
