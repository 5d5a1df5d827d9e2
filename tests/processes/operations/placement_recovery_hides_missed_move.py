"""After `recover --placement`, a region whose last copy has missed a move is reported and recovered.

Zone c is down while the replica of zone a moves from a1 to a2. Then a2, b1, pa and pb are lost.
--control keeps zone c running during the move.
"""

import time

from operations.support import IS_CONTROL, Cluster, report_result, wait_until

RECOVERED = {"is_reported": True, "has_gap": True, "exit_status": 0, "value": "old"}


def run_recovery(target_names, lost_names, split_key=None):
    with Cluster(("a1", "b1", "c1")) as cluster:
        cluster.run_command("settings", "--balancing", "off", check=True)
        cluster.run_command("put", "key", "old", check=True)
        for name in ("a2", "b2"):
            cluster.add_node(name, "store", name[0]).start_process().wait_until_ready()
        cluster.refresh_node_ids()
        wait_until(lambda: cluster.get_value("key", "--store", cluster["c1"].id) == "old", 30, "c1")
        time.sleep(3)
        zone_c = [cluster["c1"], cluster["pc"]]
        for node in [] if IS_CONTROL else zone_c:
            node.stop_process()
        time.sleep(3)
        if split_key:
            cluster.run_logged_command("split", split_key, "--timeout", "30s", check=True)
        for name in target_names:
            cluster.run_logged_command(
                "move", "key", "--to", cluster[name].id, "--timeout", "30s", check=True
            )
        # The old stores remove their replicas.
        time.sleep(3)
        for node in zone_c:
            node.stop_process()
        cluster.run_command("put", "key", "acknowledged", check=True)
        for name in (*lost_names, "pa", "pb"):
            cluster[name].delete_data()
        for name in ("c1", "pa", "pb", "pc"):
            cluster[name].start_process()
        lost_ids = ",".join(str(cluster[name].id) for name in lost_names)
        options = ("--lost", lost_ids, "--yes", "--timeout", "30s")
        members = ",".join(cluster[name].address for name in ("pa", "pb", "pc"))
        report = cluster.run_logged_command("recover", "--placement", members, *options, check=True)
        time.sleep(17)
        recovery = cluster.run_logged_command("recover", *options)
        actual = {
            "is_reported": "has lost its majority" in report.stdout,
            "has_gap": "--accept-gap" in recovery.stdout,
            "exit_status": recovery.returncode,
            "value": cluster.get_value("key", "--timeout", "20s"),
        }
    return actual, recovery.stdout


if __name__ == "__main__":
    actual, _ = run_recovery(["a2"], ["a2", "b1"])
    report_result(actual != RECOVERED, RECOVERED, actual)
