"""A running Rust or Python client must continue after a rollback of every node.

Promise: docs/disaster-recovery.md#rolling-back-every-node: "the cluster continues from that moment".
Trigger: three stores join after the copy, and a region moves to them. No store is removed. With
`--control`, the region does not move.
"""

import signal
import time

import torpor
from support import IS_CONTROL, Cluster, log_message, report_result, run_tool, wait_until

RECOVERY_TIMEOUT_S = 60

with Cluster() as cluster:
    endpoints = cluster.format_endpoints()
    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.run_command("put", "key", "before the copy", check=True)
    original_nodes = list(cluster.nodes.values())
    for node in original_nodes:
        node.send_signal(signal.SIGSTOP)
    for node in original_nodes:
        run_tool("cp", "-a", node.data_directory, f"{node.data_directory}.copy")
    for node in original_nodes:
        node.send_signal(signal.SIGCONT)

    for zone in "abc":
        cluster.add_node(f"{zone}2", "store", zone).start_process().wait_until_ready()
    cluster.refresh_node_ids()
    for zone in "" if IS_CONTROL else "abc":
        cluster.run_command("move", "key", "--to", cluster[f"{zone}2"].id, check=True)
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
