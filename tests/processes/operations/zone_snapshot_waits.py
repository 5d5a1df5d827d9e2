"""A zone that returns to a block-level snapshot must wait for the only zone that saw its writes."""

import time

from support import Cluster, Node, report_result, wait_until

with Cluster() as cluster:
    cluster.restore_zone_behind_writes(Node.restore_snapshot)
    time.sleep(3)
    first_value = cluster.get_value("key", "--timeout", "12s")
    for name in ("pb", "b1"):
        cluster[name].start_process()
    wait_until(lambda: cluster.get_value("key") in ("old", "acknowledged"), 60, "a value")
    final_value = cluster.get_value("key")
    report_result(
        first_value == "old" or final_value != "acknowledged",
        "an error while zone b is down, and then 'acknowledged'",
        f"{first_value!r}, and then {final_value!r}",
    )
