"""One placement member on an old disk votes once any single store answers it.

Only the disk of pa is old; every other node keeps its own. Zone c is down. pa's disk is
snapshotted, and 3 s later pa and pb commit a named feed, which both running stores witness for 3 s.
Zones a and b lose power. pa starts from the snapshot, together with zone c, and store a1 starts 5 s
later. --control starts a1 before pa.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result


def list_feeds(cluster):
    result = cluster.run_command("feed", "list", "--json", "--timeout", "4s")
    return "error" if result.returncode else "present" if "billing" in result.stdout else "ABSENT"


with Cluster() as cluster:
    pa, pb, pc, a1, b1, c1 = (cluster[name] for name in ("pa", "pb", "pc", "a1", "b1", "c1"))
    cluster.run_command("put", "key", "1", check=True)
    for node in (pc, c1):
        node.stop_process()
    time.sleep(2)
    pa.copy_data()
    time.sleep(3)
    cluster.run_command("feed", "create", "billing", check=True)
    time.sleep(3)
    for node in (pa, pb, a1, b1):
        node.stop_process()
    pa.restore_snapshot()
    if IS_CONTROL:
        a1.start_process()
        time.sleep(3)
    for node in (pc, c1, pa):
        node.start_process()
    time.sleep(5)
    log_message("/readyz of pa:", pa.fetch_readiness())
    first_state = list_feeds(cluster)
    for node in (a1, pb, b1):
        if not node.is_running():
            node.start_process()
    time.sleep(20)
    for node in cluster.nodes.values():
        log_message(node.name, node.fetch_readiness())
    final_state = list_feeds(cluster)
    put_status = cluster.run_logged_command("put", "key", "2", "--timeout", "4s").returncode
report_result(
    "ABSENT" in (first_state, final_state),
    "the feed is present, or an error",
    f"{first_state} while zone b is down, {final_state} 20 s after every node is back, when a put exits with {put_status}",
)
