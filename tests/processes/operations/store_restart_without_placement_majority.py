"""Without a placement majority a get works while all three replicas run, also after one has restarted.

Members pb and pc are down, and store a1 restarts with its current disk. --control omits the restart.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    time.sleep(2)
    for name in ("pb", "pc"):
        cluster[name].stop_process()
    if not IS_CONTROL:
        cluster["a1"].stop_process()
        cluster["a1"].start_process()
    time.sleep(14)
    has_value = wait_until(lambda: cluster.get_value("key", "--timeout", "4s") == "value", 15)
    log_message("/readyz of a1:", cluster["a1"].fetch_readiness())
report_result(not has_value, "the value", "the value" if has_value else "only errors for 15 s")
