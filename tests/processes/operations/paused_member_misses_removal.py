"""A placement member that is paused while all three are replaced must exit when it resumes."""

import signal

from support import Cluster, report_result, wait_until

with Cluster() as cluster:
    paused_member = cluster["pa"]
    paused_member.send_signal(signal.SIGSTOP)
    # Otherwise the news of its removal would wait in its sockets.
    cluster.set_partitions((["pa"], ["pb", "pc"]))
    for zone in "abc":
        old_member = cluster[f"p{zone}"]
        options = ["--replaces", old_member.id]
        cluster.add_node(f"new-{zone}", "placement", zone, options).start_process()
        wait_until(
            lambda old_id=old_member.id: (
                old_id not in [node["id"] for node in cluster.run_json_command("node", "list")]
            ),
            60,
            f"the removal of {old_member.name}",
        )
    for name in ("pb", "pc"):
        cluster[name].stop_process()
    cluster.set_partitions()
    paused_member.send_signal(signal.SIGCONT)
    wait_until(lambda: not paused_member.is_running(), 20, "the exit of the replaced member")
    has_marker = (paused_member.data_directory / "REMOVED").exists()
    report_result(not has_marker, "a REMOVED file", f"the file exists: {has_marker}")
