"""A member restarts with its current disk, while one zone and one store of another zone are down.

The placement leader has removed that store from the witnesses by then.
--control keeps that store running.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster(("a1", "a2", "b1", "c1")) as cluster:
    time.sleep(2)
    for name in ("pc", "c1") if IS_CONTROL else ("pc", "c1", "a2"):
        cluster[name].stop_process()
    time.sleep(5)
    cluster["pb"].stop_process()
    member = cluster["pb"].start_process()
    is_ready = wait_until(lambda: member.fetch_readiness()[0] == 200, 7)
    readiness = member.fetch_readiness()
report_result(not is_ready, "a ready member", readiness)
