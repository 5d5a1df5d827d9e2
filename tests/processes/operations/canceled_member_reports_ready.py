"""Successors that start together must all become placement members.

No fault is injected. --control starts each successor after the previous replacement has finished.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:

    def list_ready_nonmembers(nodes):
        addresses = {node["address"] for node in cluster.run_json_command("node", "list")}
        return [
            node.name
            for node in nodes
            if node.address not in addresses and node.fetch_readiness()[0] == 200
        ]

    members = [cluster[f"p{zone}"] for zone in "abc"]
    for round_index in range(5):
        cluster.refresh_node_ids()
        predecessors = members
        members = [
            cluster.add_node(
                f"new-{old.zone}{round_index}", "placement", old.zone, ["--replaces", old.id]
            )
            for old in predecessors
        ]
        for predecessor, member in zip(predecessors, members, strict=False):
            member.start_process()
            time.sleep(0.02 + 0.01 * round_index)
            if IS_CONTROL:
                wait_until(
                    lambda node=predecessor: not node.is_running(),
                    20,
                    "the exit of the replaced member",
                )
        wait_until(lambda nodes=predecessors: not any(node.is_running() for node in nodes), 20)
        unreplaced = [node.name for node in predecessors if node.is_running()]
        nonmembers = list_ready_nonmembers(members)
        log_message(
            f"round {round_index}: /readyz {[node.fetch_readiness()[0] for node in members]}, not replaced {unreplaced}"
        )
        for member in members:
            if not member.is_running():
                log_message(
                    member.name, "has exited:", member.log_path.read_text().splitlines()[-1]
                )
        if nonmembers or unreplaced:
            break
    # Every successor is ready, so the operator stops the old machines.
    for predecessor in predecessors:
        predecessor.stop_process()
    time.sleep(1)
    put_status = cluster.run_logged_command("put", "key", "1", "--timeout", "5s").returncode
report_result(
    bool(nonmembers or unreplaced or put_status),
    "every ready successor is a member, every predecessor is replaced, and a put without them exits with 0",
    f"ready but no member after 20 s: {nonmembers}, not replaced: {unreplaced}, put exits with {put_status}",
)
