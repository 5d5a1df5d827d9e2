"""A store that restarts with its current disk waits for ever unless one hop reaches two members.

Zone c is down. a1 is cut from both members, and b1 from pa. The cluster commits, since a1
reaches b1, b1 reaches pb, and pb reaches pa. Then a1 restarts. --control omits the restart.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:

    def try_put():
        return (
            cluster.run_command(
                "put", "key", "1", "--timeout", "3s", endpoints=cluster["b1"].address
            ).returncode
            == 0
        )

    for name in ("pc", "c1"):
        cluster[name].stop_process()
    cluster.set_partitions((["a1"], ["pa", "pb"]), (["b1"], ["pa"]))
    time.sleep(3)
    wait_until(try_put, 20, "a commit before the restart")
    if not IS_CONTROL:
        cluster["a1"].stop_process()
        cluster["a1"].start_process()
    time.sleep(3)
    has_committed = wait_until(try_put, 30)
    log_message("/readyz of a1:", cluster["a1"].fetch_readiness())
report_result(
    not has_committed, "a commit within 30 s", "a commit" if has_committed else "no commit"
)
