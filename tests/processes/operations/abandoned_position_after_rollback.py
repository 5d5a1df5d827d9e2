"""A checkpoint and a backup of the abandoned history are refused, even if newer than the rollback.

Every node is copied at one moment while it runs. The copies start in a separate network, and the original
runs for a few more seconds before it is stopped. --control takes the checkpoint and the backup, and stops the
original, before the copies start.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from operations.support import (
    IS_CONTROL,
    Cluster,
    enter_network_namespace,
    report_result,
    run_tool,
    wait_until,
)


def check_copies(directory):
    """Runs in its own network namespace, with the original's addresses."""
    enter_network_namespace()
    cluster = Cluster()
    cluster.directory, cluster.is_initialized = directory / "copies", True
    try:
        for name in ("pa", "pb", "pc"):
            cluster.add_node(name, "placement", name[1])
        for name in cluster.store_names:
            cluster.add_node(name, "store", name[0])
        for node in [node.start_process() for node in cluster.nodes.values()]:
            node.wait_until_ready()
        cluster.run_command("put", "key", "current", check=True)
        (directory / "ready").touch()
        checkpoint = input()
        end_ts = cluster.run_json_command("put", "end", "1")[0]["commit_ts"]
        feed = cluster.run_logged_command("feed", "--from", checkpoint, "--until", end_ts, "--json")
        backup = cluster.run_logged_command("backup", directory / "backup")
    finally:
        cluster.__exit__(*sys.exc_info())
    actual = [
        "invalid_argument" if "abandoned" in it.stderr else f"exit {it.returncode}"
        for it in (feed, backup)
    ]
    report_result(
        actual != ["invalid_argument"] * 2, "invalid_argument for the feed and the backup", actual
    )


if "--copies" in sys.argv:
    check_copies(Path(sys.argv[-1]))

with Cluster() as cluster:
    nodes = list(cluster.nodes.values())

    def start_copies():
        environment = {
            name: value for name, value in os.environ.items() if name != "SCRIPT_IN_NAMESPACE"
        }
        command = [sys.executable, __file__, "--copies", cluster.directory]
        process = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, text=True)
        wait_until((cluster.directory / "ready").exists, 60, "the start of the copies")
        return process

    cluster.run_command("put", "key", "copied", check=True)
    time.sleep(2)
    (cluster.directory / "copies").mkdir()
    # The pause makes the copy atomic, as a group of disk snapshots is.
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    run_tool("cp", "-a", *(node.data_directory for node in nodes), cluster.directory / "copies")
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(5)
    cluster.run_command("put", "key", "abandoned", check=True)
    process = None if IS_CONTROL else start_copies()
    end_ts = cluster.run_json_command("put", "other", "abandoned")[0]["commit_ts"]
    checkpoint = cluster.run_json_command("feed", "--from", int(end_ts) - 1, "--until", end_ts)[-1][
        "checkpoint"
    ]
    cluster.run_command("backup", cluster.directory / "backup", check=True)
    for node in nodes:
        node.stop_process()
    process = process or start_copies()
    process.communicate(checkpoint + "\n")
sys.exit(process.returncode)
