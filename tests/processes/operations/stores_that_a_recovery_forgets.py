#!/usr/bin/env python3
"""A placement recovery without a survivor has no record of a removed store, or of one before its first start.

An emptied store whose `--replaces` names the former exited, and the latter waited for `torpor init`.
"""

from support import Cluster, report_result, wait_until

with Cluster() as cluster:
    members, old_id = [cluster[name] for name in ("pa", "pb", "pc")], cluster["a1"].id
    successor = cluster.add_node("a2", "store", "a", ["--replaces", old_id])
    successor.start_process().wait_until_ready()
    cluster.run_command("node", "remove", old_id, "--yes", "--timeout", "60s", check=True)
    cluster["a1"].stop_process()

    # A file in place of the engine's directory ends the store right after its join.
    unstarted = cluster.add_node("b2", "store", "b")
    for node in members:
        node.stop_process()
    unstarted.start_process()
    wait_until(lambda: "joining" in unstarted.fetch_readiness()[1], 30, "the join of b2")
    (unstarted.data_directory / "engine").touch()
    for node in members:
        node.start_process()
    unstarted.process.wait(60)
    (unstarted.data_directory / "engine").unlink()

    for node in members:
        node.delete_data()
    for node in [*members, unstarted]:
        node.start_process()
    wait_until(
        lambda: "create the regions" in unstarted.fetch_readiness()[1], 30, "the start of b2"
    )
    addresses = ",".join(node.address for node in members)
    arguments = ["recover", "--placement", addresses, "--yes", "--timeout", "60s", "--lost"]
    # The other stores may not have learned of store 8.
    if cluster.run_logged_command(*arguments, f"{old_id},8").returncode != 0:
        cluster.run_logged_command(*arguments, old_id, check=True)

    refusal = cluster.run_logged_command("recover", "--lost", 99).stderr
    successor.delete_data()
    successor.start_process()
    wait_until(lambda: not successor.is_running() or successor.fetch_readiness()[0] == 200, 60)
    is_told = wait_until(lambda: "has been removed" in unstarted.log_path.read_text(), 30)
    report_result(
        successor.fetch_readiness()[0] != 200 or not is_told or "omit it" not in refusal,
        "a2 rejoins, b2 exits as a removed node, and an unknown ID is refused with a remedy",
        [node.log_path.read_text()[-200:] for node in (successor, unstarted)],
    )
