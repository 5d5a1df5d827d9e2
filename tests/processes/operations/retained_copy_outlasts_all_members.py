"""A store that missed a split keeps the right half's last copy, and `recover --restored` continues it.

The right half moves from a1 to a2 while c1 is down. Then a2 and b1 are lost, and the left half's
snapshot shrinks the replica on c1. Then every placement member is lost too.
"""

from operations.support import Cluster, report_result, wait_until

with Cluster(("a1", "b1", "c1")) as cluster:

    def wait_for_value(key, value):
        options = ("--store", cluster["c1"].id)
        wait_until(lambda: cluster.get_value(key, *options) == value, 30, f"{key} on c1")

    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.run_command("put", "right", "old", check=True)
    wait_for_value("right", "old")
    for name in ("a2", "b2"):
        cluster.add_node(name, "store", name[0]).start_process().wait_until_ready()
    cluster.refresh_node_ids()
    cluster["c1"].stop_process()
    timeout = ("--timeout", "30s")
    cluster.run_logged_command("split", "m", *timeout, check=True)
    cluster.run_logged_command("move", "right", "--to", cluster["a2"].id, *timeout, check=True)
    for name in ("a2", "b1"):
        cluster[name].delete_data()
    cluster["c1"].start_process().wait_until_ready()
    cluster.run_logged_command("put", "left", "new", *timeout, check=True)
    wait_for_value("left", "new")

    members = [cluster[name] for name in ("pa", "pb", "pc")]
    for member in members:
        member.delete_data()
    for member in members:
        member.start_process()
    recovery = cluster.run_logged_command(
        *("recover", "--restored", "--placement", ",".join(it.address for it in members)),
        *("--lost", f"{cluster['a2'].id},{cluster['b1'].id}", "--yes", *timeout),
    )
    actual = [recovery.returncode, *(cluster.get_value(key, *timeout) for key in ("left", "right"))]
expected = [0, "new", "old"]
report_result(actual != expected, expected, actual)
