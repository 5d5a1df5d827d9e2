"""A running Rust client reaches its cluster again through an endpoint that a known store has moved to.

It reaches no member, and every store restarts at a new address. --control keeps the address of one store.
"""

import signal
import subprocess

from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until

with Cluster() as cluster:
    moves = [
        (node, cluster.add_node(f"{name}-moved", node.role, node.zone))
        for name, node in list(cluster.nodes.items())
        if node.role == "store" and not (IS_CONTROL and name == "b1")
    ]
    endpoints = f"{cluster['a1'].address},{cluster['a1-moved'].address}"
    output_path = cluster.directory / "feed.jsonl"
    with output_path.open("w") as output_file:
        feed = subprocess.Popen(cluster.build_command(["feed"], endpoints), stdout=output_file)
    cluster.client_processes.append(feed)
    wait_until(lambda: "resolved" in output_path.read_text(), 30, "the feed's start")
    # The client must not learn the new addresses one at a time.
    feed.send_signal(signal.SIGSTOP)
    for node, moved_node in moves:
        node.stop_process()
        node.data_directory.rename(moved_node.data_directory)
        moved_node.start_process().wait_until_ready()
    cluster.refresh_node_ids()
    assert all(node.id == moved_node.id for node, moved_node in moves), "a node has a new ID"
    cluster.run_command("put", "key", "after", check=True)
    member_hosts = ", ".join(cluster[f"p{zone}"].host for zone in "abc")
    run_tool(
        "nft",
        "-f",
        "-",
        stdin="table ip clients {\nchain output {\ntype filter hook output priority 0;\n"
        f"ip daddr {{ {member_hosts} }} drop\n}}\n}}\n",
    )
    feed.send_signal(signal.SIGCONT)
    is_delivered = wait_until(lambda: '"after"' in output_path.read_text(), 20)
report_result(
    not is_delivered,
    "the feed delivers the write within 20 s",
    "it does" if is_delivered else "it does not",
)
