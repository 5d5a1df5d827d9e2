"""A member restarts with its current disk, while one zone and one store of another zone fail.

Those nodes can have certified writes that an old disk would lack, and no running node can tell.
So the member waits and says why, until one of them returns or an operator attests its disk.
--control keeps that store running, and the member then does not wait.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster(("a1", "a2", "b1", "c1")) as cluster:
    member = cluster["pb"]

    def is_member_ready():
        return member.fetch_readiness()[0] == 200

    def restart_member(*failed_names):
        for name in (*failed_names, "pb"):
            cluster[name].stop_process()
        member.start_process()

    time.sleep(2)
    if IS_CONTROL:
        restart_member("pc", "c1")
        report_result(
            not wait_until(is_member_ready, 7), "a ready member", member.fetch_readiness()
        )

    restart_member("pc", "c1", "a2")
    assert not wait_until(is_member_ready, 3), "the member does not wait for its witnesses"
    cluster["a2"].start_process()
    wait_until(is_member_ready, 7, "the member after the return of a2")

    for name in ("pc", "c1"):
        cluster[name].start_process()
    cluster.wait_until_healthy()
    time.sleep(2)
    cluster.run_command("put", "key", "value", check=True)
    restart_member("pc", "c1", "a2")
    assert not wait_until(is_member_ready, 3), "the member does not wait for its witnesses"
    cluster.attest_zones("b")
    is_ready = wait_until(is_member_ready, 7)
    readiness = member.fetch_readiness()
    cluster.run_command("node", "list", check=True)
report_result(not is_ready, "a ready member", readiness)
