"""A backup and an export from the first moments after a copy of running nodes are refused.

The copy's timestamp bound is up to 250 ms ahead, so their timestamps alone look valid after the
rollback. A backup from before the copy continues.
"""

import signal
import time

from operations.support import Cluster, report_result, run_tool

with Cluster() as cluster:
    nodes, directory = list(cluster.nodes.values()), cluster.directory
    cluster.run_command("put", "key", "copied", check=True)
    cluster.wait_until_healthy()
    cluster.run_command("backup", directory / "earlier", check=True)
    # The witnesses have then recorded every write, so that the copies are of one moment.
    time.sleep(2)
    (directory / "copies").mkdir()
    for node in reversed(nodes):
        node.send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    run_tool("cp", "-a", *(node.data_directory for node in nodes), directory / "copies")
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    cluster.run_command("put", "key", "abandoned", check=True)
    backup = cluster.start_command("backup", directory / "abandoned")
    checkpoint = cluster.run_json_command("export", "--output", directory / "rows")[0]["checkpoint"]
    assert backup.wait() == 0

    for node in nodes:
        node.stop_process()
    for node in nodes:
        node.delete_data()
        run_tool("cp", "-a", directory / "copies" / node.data_directory.name, node.data_directory)
    for node in [node.start_process() for node in nodes]:
        node.wait_until_ready()
    end_ts = cluster.run_json_command("put", "end", "1", "--timeout", "30s")[0]["commit_ts"]
    results = [
        cluster.run_logged_command("feed", "--from", checkpoint, "--until", end_ts),
        cluster.run_logged_command("backup", directory / "abandoned"),
        cluster.run_logged_command("backup", directory / "earlier"),
    ]
actual = ["refused" if "abandoned history" in it.stderr else it.returncode for it in results]
expected = ["refused", "refused", 0]
report_result(actual != expected, expected, actual)
