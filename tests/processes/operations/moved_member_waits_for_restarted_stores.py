"""Two zones with current disks serve after a restart, although one member was moved with `cp -a`.

That member may be a restored copy (journal/bugs/moved-member-waits-for-down-zone.md).
--control omits the move.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    time.sleep(2)
    for node in cluster.nodes.values():
        node.stop_process()
    if not IS_CONTROL:
        cluster["pa"].copy_data()
        cluster["pa"].restore_data()
    for name in ("pa", "pb", "a1", "b1"):
        cluster[name].start_process()
    has_value = wait_until(lambda: cluster.get_value("key", "--timeout", "2s") == "value", 10)
report_result(not has_value, "the value", "the value" if has_value else "only errors for 10 s")
