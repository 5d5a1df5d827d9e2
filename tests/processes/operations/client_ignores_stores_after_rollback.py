"""A running Rust or Python client must continue after a rollback of every node.

Promise: docs/disaster-recovery.md#rolling-back-every-node: "the cluster continues from that moment".
The manual names only feed consumers as affected, and no restart of clients.
Trigger: the stores are replaced after the copy, and a client connects afterwards. With `--control`, no
store is replaced. `recover --restored` has the same effect as the rollback.
"""

import signal
import time

import torpor
from support import IS_CONTROL, Cluster, log_message, report_result, run_tool, wait_until

RECOVERY_TIMEOUT_S = 40

with Cluster() as cluster:
    endpoints = cluster.format_endpoints()
    cluster.run_command("put", "key", "before the copy", check=True)
    original_nodes = list(cluster.nodes.values())
    for node in original_nodes:
        node.send_signal(signal.SIGSTOP)
    for node in original_nodes:
        run_tool("cp", "-a", node.data_directory, f"{node.data_directory}.copy")
    for node in original_nodes:
        node.send_signal(signal.SIGCONT)

    for zone in "" if IS_CONTROL else "abc":
        store = cluster[f"{zone}1"]
        successor = cluster.add_node(f"{zone}2", "store", zone, ["--replaces", store.id])
        successor.start_process()
        store.process.wait(60)
        cluster.wait_until_healthy()
    time.sleep(2)
    client = torpor.Client(endpoints, timeout=5)
    client.put("key", "after the copy")

    for node in cluster.nodes.values():
        node.send_signal(signal.SIGKILL)
    for node in cluster.nodes.values():
        node.delete_data()
    for node in original_nodes:
        node.restore_data()
        node.start_process()
    cluster.wait_until_healthy()
    with torpor.Client(endpoints) as new_client:
        log_message("a new client reads", new_client.get("key"))

    results = []

    def read_key():
        try:
            results.append(client.get("key"))
        except torpor.TorporError as error:
            results.append(error)
        return results[-1] == b"before the copy"

    report_result(
        not wait_until(read_key, RECOVERY_TIMEOUT_S),
        f"the running client reads b'before the copy' within {RECOVERY_TIMEOUT_S} s",
        f"{results[-1]!r} at try {len(results)}",
    )
