"""Stores that are cut from every placement member that they know must find a new one."""

from support import Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.set_partitions((["a1", "b1", "c1"], ["pa", "pb", "pc"]))
    successor = cluster.add_node("new-a", "placement", "a", ["--replaces", cluster["pa"].id])
    successor.start_process()
    successor.wait_until_ready()
    has_committed = wait_until(
        lambda: cluster.run_command("put", "key", "value").returncode == 0, 25
    )
    report_result(not has_committed, "a put commits", f"it has committed: {bool(has_committed)}")
