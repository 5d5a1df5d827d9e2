"""A `transfer-leader` that takes effect once its paused target resumes has reported no refusal.

--control pauses the target 4 s before the command, instead of just before it.
"""

import signal
import time

from operations.support import IS_CONTROL, Cluster, report_result


def list_store_ids():
    replicas = cluster.run_json_command("region", "a")[0]["replicas"]
    return [it["store_id"] for it in replicas]


with Cluster() as cluster:
    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    time.sleep(6)
    target_id = list_store_ids()[1]
    target = next(node for node in cluster.nodes.values() if node.id == target_id)
    target.send_signal(signal.SIGSTOP)
    time.sleep(4 if IS_CONTROL else 0)
    result = cluster.run_logged_command("transfer-leader", "a", "--to", target_id)
    time.sleep(1)
    target.send_signal(signal.SIGCONT)
    time.sleep(10)
    is_refused, is_applied = "invalid_argument" in result.stderr, list_store_ids()[0] == target_id
    report_result(
        is_refused and is_applied,
        "no effect of a refused change",
        f"is_refused is {is_refused}, is_applied is {is_applied}",
    )
