"""A member restarts while a zone is down, after the store with the highest ID was removed.

--control omits the removal.
"""

import time

from support import IS_CONTROL, Cluster, report_result

with Cluster() as cluster:
    added_store = cluster.add_node("a2", "store", "a").start_process()
    added_store.wait_until_ready()
    cluster.refresh_node_ids()
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        options = ("--yes", "--timeout", "30s")
        cluster.run_logged_command("node", "remove", added_store.id, *options, check=True)
        added_store.stop_process()
    time.sleep(3)
    for name in ("pc", "c1", "pa"):
        cluster[name].stop_process()
    cluster["pa"].start_process()
    result = cluster.run_command("put", "key", "1", "--timeout", "20s")
report_result(result.returncode != 0, "a commit", result.stderr or "a commit")
