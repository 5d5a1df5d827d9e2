"""A placement member that was down during a scale-in does not wait for the removed stores.

While pc is down, the two newest stores are removed. pa then fails, and pc starts. --control removes
two stores with lower IDs. --transient adds and removes two stores of one zone among 30 stores.
"""

import sys
import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

IS_TRANSIENT = "--transient" in sys.argv
RECOVERY_TIMEOUT_S = 30
STORES_PER_ZONE = 10 if IS_TRANSIENT else 1
NEW_STORE_NAMES = ("a11", "a12") if IS_TRANSIENT else ("a2", "b2")


def add_stores(cluster):
    for name in NEW_STORE_NAMES:
        cluster.add_node(name, "store", name[0]).start_process().wait_until_ready()
    cluster.refresh_node_ids()
    time.sleep(3)


def try_put(cluster):
    return cluster.run_command("put", "key", "value", "--timeout", "2s").returncode == 0


store_names = [f"{zone}{index + 1}" for index in range(STORES_PER_ZONE) for zone in "abc"]
with Cluster(store_names, ["g", "n", "t"]) as cluster:
    cluster.wait_until_healthy()
    if IS_TRANSIENT:
        cluster["pc"].stop_process()
    add_stores(cluster)
    cluster["pc"].stop_process()
    for name in ("a1", "b1") if IS_CONTROL else NEW_STORE_NAMES:
        cluster.run_logged_command(
            "node", "remove", cluster[name].id, "--yes", "--timeout", "60s", check=True
        )
        cluster[name].delete_data()
    time.sleep(3)
    wait_until(lambda: try_put(cluster), 10, "a put before the failure of pa")
    cluster["pa"].stop_process()
    cluster["pc"].start_process()
    start_time = time.monotonic()
    has_committed = wait_until(lambda: try_put(cluster), RECOVERY_TIMEOUT_S)
    duration_s, readiness = time.monotonic() - start_time, cluster["pc"].fetch_readiness()
    if not has_committed:
        cluster["pa"].start_process()
        log_message(
            "a put succeeds after the return of pa:", wait_until(lambda: try_put(cluster), 15)
        )
    report_result(
        not has_committed,
        f"a put succeeds with 2 of 3 members and all {len(store_names)} stores running",
        f"{'a' if has_committed else 'no'} put succeeded within {duration_s:.1f} s; /readyz of pc: {readiness}",
    )
