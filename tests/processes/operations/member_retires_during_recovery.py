"""`recover --restored` completes although a member retires after the survey, and restarts before its adoption.

`--control` leaves the retirement out.
"""

import signal
import time

from support import IS_CONTROL, BlockedCommand, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:
    stores = [cluster[name] for name in ("a1", "b1", "c1")]
    old_member = cluster["pa"]
    cluster.run_command("put", "key", "old", check=True)
    for node in [*stores, old_member]:
        node.copy_data()
    cluster.run_command("settings", "--history-retention", "2h", check=True)
    # A node's start certifies its stamp, so the members then know that its copy is old.
    for node in [*stores, old_member]:
        node.stop_process()
        node.start_process().wait_until_ready()
    for node in [*stores, old_member]:
        node.stop_process()
    cluster.set_partitions((["pa"], ["pb", "pc", "a1", "b1", "c1"]))
    for node in [*stores, old_member]:
        node.restore_data()
        node.start_process()
    for node in stores:
        wait_until(lambda it=node: "old" in it.fetch_readiness()[1], 30, "the refusal of a disk")

    command = BlockedCommand(cluster, "recover", "--restored", "--yes", "--timeout", "20s")
    command.wait_for_blocked_output()
    if not IS_CONTROL:
        cluster.set_partitions()
        wait_until(
            lambda: "the old files are in" in old_member.log_path.read_text(), 60, "the retirement"
        )
    log_message("the member after the survey:", old_member.fetch_readiness())

    # The paused store holds the command back until the pipe is full again.
    stores[0].send_signal(signal.SIGSTOP)
    command.unblock_output()
    command.fill_pipe()
    stores[0].send_signal(signal.SIGCONT)
    command.wait_for_blocked_output()

    # The command stages the log on `pa`, and then waits for `pc`.
    cluster["pc"].send_signal(signal.SIGSTOP)
    command.unblock_output()
    time.sleep(2)
    old_member.stop_process()
    old_member.start_process()
    cluster.set_partitions()
    cluster["pc"].send_signal(signal.SIGCONT)
    if error := command.wait_for_error():
        report_result(True, "a complete recovery", error)

    wait_until(lambda: cluster.get_value("key") == "old", 30, "the restored value")
    cluster.wait_until_healthy()
    retention_ms = cluster.run_json_command("settings")[0]["history_retention_ms"]
    report_result(
        retention_ms != 7_200_000, "the newest member's retention of 7200000 ms", retention_ms
    )
