"""A member that restarts with its current disk waits unless one hop reaches stores of two zones.

Zone c is down. a1 is cut from both members, and b1 from pa. The cluster commits. Then pa restarts.
--control omits the restart.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:

    def try_put():
        return cluster.run_command("put", "key", "1", "--timeout", "3s").returncode == 0

    time.sleep(2)
    for name in ("pc", "c1"):
        cluster[name].stop_process()
    cluster.set_partitions((["a1"], ["pa", "pb"]), (["b1"], ["pa"]))
    time.sleep(3)
    wait_until(try_put, 20, "a commit before the restart")
    if not IS_CONTROL:
        cluster["pa"].stop_process()
        cluster["pa"].start_process()
    time.sleep(3)
    has_committed = wait_until(try_put, 20)
    log_message("/readyz of pa:", cluster["pa"].fetch_readiness())
report_result(
    not has_committed, "a commit within 20 s", "a commit" if has_committed else "no commit"
)
