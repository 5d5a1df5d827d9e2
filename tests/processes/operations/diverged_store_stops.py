"""After a wrong attestation, the store with the lost write must stop, and `status` must say so.

Its data must stay, and the runbook's recovery from it must give equal replicas with that write.
"""

from support import Cluster, Node, report_result, wait_until


def is_divergence_reported(cluster):
    problems = cluster.get_status().get("problems", [])
    messages = [problem["message"] for problem in problems if problem["code"] == "diverged"]
    return any(str(cluster["b1"].id) in message for message in messages)


with Cluster() as cluster:
    b1 = cluster["b1"]
    cluster.restore_zone_behind_writes(Node.restore_snapshot)
    cluster.attest_zones("a", "c")
    cluster.run_command("put", "other", "1", "--timeout", "30s", check=True)
    # Only zone c remains to say that the old disk has served.
    for name in ("pa", "a1"):
        cluster[name].stop_process()
    for name in ("pb", "b1"):
        cluster[name].start_process()
    wait_until(lambda: is_divergence_reported(cluster), 30, "the problem `diverged`")
    b1.stop_process()
    b1.start_process()
    wait_until(lambda: "diverged" in b1.fetch_readiness()[1], 30, "the reason at /readyz")

    lost_stores = [cluster["a1"], cluster["c1"]]
    for store in lost_stores:
        store.delete_data()
    for node in [cluster["pa"], *lost_stores]:
        node.start_process()
    lost_ids = ",".join(str(store.id) for store in lost_stores)
    options = ["--lost", lost_ids, "--yes", "--timeout", "60s"]
    cluster.run_logged_command("recover", "--restored", *options, check=True)
    # The plan is refused until the lost stores have been down for 15 s.
    wait_until(
        lambda: cluster.run_command("recover", "--lost", lost_ids).returncode == 0, 60, "the plan"
    )
    cluster.run_logged_command("recover", *options, check=True)
    cluster.run_command("feed", "drop", "placement-recovery", check=True)
    cluster.wait_until_healthy()
    cluster.run_command("verify", check=True)
    values = [cluster.get_value(key) for key in ("key", "other")]
    report_result(values != ["acknowledged", None], "the data of b1", repr(values))
