"""The reader of the nodes' standard error stops reading, and then one node restarts.

Usage: blocked_log_pipe.py [blocked|closed|drained] [all|one-zone] [placement|store]
The mode `drained` is the control run. With `one-zone`, the node gets SIGTERM, as in a rolling restart; with `all`, SIGKILL.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
import urllib.request

from harness import Cluster, finish, wait_until

arguments = ["drained"] if "--control" in sys.argv else sys.argv[1:]
mode, scope, failed_role = arguments + ["blocked", "one-zone", "placement"][len(arguments) :]


def is_ready(node):
    with contextlib.suppress(OSError):
        return (
            urllib.request.urlopen(f"http://{node['http_address']}/readyz", timeout=1).status == 200
        )
    return False


def fill_pipe(write_descriptor):
    """Writes through a second open file description, so the node's descriptor stays blocking."""
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        for _ in range(1 << 20):
            os.write(descriptor, b"\n")
    os.close(descriptor)


with Cluster(stores=3, regions=10, options=["--memory", "256MB", "--workers", "2"]) as cluster:
    processes, pipes = {}, {}
    try:
        for node in cluster.list_nodes():
            cluster.control_node("stop", node)
            pipes[node["name"]] = os.pipe()
            processes[node["name"]] = subprocess.Popen(
                node["command"], stdout=subprocess.DEVNULL, stderr=pipes[node["name"]][1]
            )
            assert wait_until(lambda node=node: is_ready(node), 20), f"{node['name']} is not ready"
        time.sleep(7)
        cluster.run_command("put", "key", "0")
        status = cluster.run_command("status")[0]
        leader_id = next(member["id"] for member in status["placement"] if member["leader"])
        leader = next(node for node in cluster.list_nodes("placement") if node["id"] == leader_id)
        failed_node = next(
            node for node in cluster.list_nodes(failed_role) if node["zone"] == leader["zone"]
        )
        other_zone = min(
            node["zone"] for node in cluster.list_nodes() if node["zone"] != leader["zone"]
        )
        affected_nodes = [
            node for node in cluster.list_nodes() if scope == "all" or node["zone"] == other_zone
        ]
        for node in affected_nodes:
            if mode == "blocked":
                fill_pipe(pipes[node["name"]][1])
            elif mode == "closed":
                os.close(pipes[node["name"]][0])
        cluster.run_command("put", "key", "1")
        print(
            "ok-to-stop:", cluster.run_command("node", "ok-to-stop", failed_node["id"], check=False)
        )
        processes[failed_node["name"]].send_signal(
            signal.SIGTERM if scope == "one-zone" else signal.SIGKILL
        )
        processes[failed_node["name"]].wait(20)
        time.sleep(3)
        write_count = sum(
            cluster.run_command("put", f"bench/{index:010d}/a", "1", "--timeout", "2s", check=False)
            is not None
            for index in range(5)
        )
        ready_names = [node["name"] for node in affected_nodes if is_ready(node)]
        processes[failed_node["name"]] = subprocess.Popen(
            failed_node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        time.sleep(5)
        later_count = sum(
            cluster.run_command("put", f"bench/{index:010d}/a", "2", "--timeout", "2s", check=False)
            is not None
            for index in range(5)
        )
        print(
            "health:",
            (cluster.run_command("status", check=False) or [{}])[0].get("problems"),
            "ready:",
            ready_names,
        )
        for node in affected_nodes:
            if node["name"] != failed_node["name"]:
                processes[node["name"]].send_signal(signal.SIGTERM)
        time.sleep(9)
        running_names = [
            node["name"]
            for node in affected_nodes
            if node["name"] != failed_node["name"] and processes[node["name"]].poll() is None
        ]
    finally:
        for process in processes.values():
            process.kill()
finish(
    write_count == 5 and later_count == 5 and not running_names,
    f"expected 5 of 5 writes after the stop of {failed_node['name']}, 5 of 5 after its restart, and an exit on SIGTERM; "
    f"actual {write_count}, {later_count}, still running 9 s after SIGTERM: {running_names}",
)
