"""A placement member that starts again during its replacement, beside an old disk, must not drop placement entries.

The new member need not become ready and the feed need not be created while the stores of two
zones are cut off, but a feed that was acknowledged must stay. The service must also answer in the end.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

STORE_NAMES = ["a1", "b1"]


def list_feed_names(cluster):
    """Returns None if the placement service does not answer."""
    endpoints = ",".join(cluster[name].address for name in STORE_NAMES)
    result = cluster.run_command("feed", "list", "--timeout", "3s", endpoints=endpoints)
    return (
        None if result.returncode else [line.split()[0] for line in result.stdout.splitlines()[1:]]
    )


with Cluster() as cluster:
    old_member, restored_member = cluster["pa"], cluster["pb"]
    new_member = cluster.add_node("new-a", "placement", "a", ["--replaces", old_member.id])
    old_member.stop_process()
    time.sleep(3)
    if not IS_CONTROL:
        cluster.set_partitions((STORE_NAMES, ["pa", "pb", "pc", "new-a", "c1"]))
    time.sleep(1)
    restored_member.copy_data()
    new_member.start_process()
    wait_until(lambda: new_member.fetch_readiness()[0] == 200, 30)
    time.sleep(8)
    result = cluster.run_command(
        "feed", "create", "billing", endpoints=cluster["c1"].address, check=IS_CONTROL
    )
    is_acknowledged = result.returncode == 0
    restored_member.restore_data()
    time.sleep(2)
    cluster.set_partitions(([*STORE_NAMES, "pa", "pb"], ["pc", "new-a", "c1"]))
    old_member.start_process()
    restored_member.start_process()
    wait_until(lambda: list_feed_names(cluster) is not None, 15)
    partitioned_names = list_feed_names(cluster)
    cluster.set_partitions()
    time.sleep(10)
    wait_until(lambda: list_feed_names(cluster) is not None, 30)
    final_names = list_feed_names(cluster)
    log_message("health:", cluster.get_status().get("health"))
    report_result(
        final_names is None
        or (is_acknowledged and [] in (partitioned_names, final_names))
        or (bool(partitioned_names) and not final_names),
        "`feed list` answers in the end, and never lacks an acknowledged feed",
        f"acknowledged: {is_acknowledged}, {partitioned_names} during the partition, and {final_names} afterwards",
    )
