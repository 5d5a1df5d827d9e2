"""A blank process at the address of a replaced member must not, with removed stores, confirm a member's old disk.

After the copy of pa, its witnesses in two zones are removed while they are cut off. pb is replaced by new-b, and
its machine later starts with an empty data directory. It is no member then, so only zone a has an old disk.
With `--control`, that machine stays down.
"""

import signal
import time

from support import IS_CONTROL, Cluster, log_message, report_result, run_tool, wait_until

REMOVED_NAMES = ["a1", "b1"]
REMAINING_NAMES = ["new-b", "pc", "a2", "b2", "c1"]

with Cluster(("a1", "a2", "b1", "b2", "c1")) as cluster:
    member, predecessor = cluster["pa"], cluster["pb"]
    # The sockets of a killed process retransmit their data, unlike those of a restored machine.
    retry_limit = "echo 3 > /proc/sys/net/ipv4/tcp_retries2"
    run_tool("nsenter", "-t", member.namespace_process.pid, "-n", "sh", "-c", retry_limit)
    cluster.run_command("settings", "--balancing", "off", check=True)
    for name in ("a2", "b2"):
        cluster.run_command("move", "key", "--to", cluster[name].id, check=True)
    # Each paused store leaves the witness set, which then consists of a1, b1 and c1.
    for name in ("a2", "b2"):
        cluster[name].send_signal(signal.SIGSTOP)
        time.sleep(6)
    successor = cluster.add_node("new-b", "placement", "b", ["--replaces", predecessor.id])
    cluster.set_partitions((REMOVED_NAMES, ["pa", "pb", *REMAINING_NAMES]))
    time.sleep(1)
    member.copy_data()
    for name in ("a2", "b2"):
        cluster[name].send_signal(signal.SIGCONT)
    time.sleep(6)
    endpoints = ",".join(cluster[name].address for name in ("a2", "b2", "c1"))
    for name in REMOVED_NAMES:
        arguments = ("node", "remove", cluster[name].id, "--yes", "--timeout", "20s")
        cluster.run_logged_command(*arguments, endpoints=endpoints, check=True)
    time.sleep(3)
    successor.start_process().wait_until_ready()
    time.sleep(3)
    predecessor.stop_process()
    predecessor.delete_data()
    cluster.run_command("feed", "create", "billing", endpoints=endpoints, check=True)
    member.restore_data()
    time.sleep(8)
    cluster.set_partitions((["pa", "pb", *REMOVED_NAMES], REMAINING_NAMES))
    if not IS_CONTROL:
        predecessor.start_process()
    member.start_process()
    time.sleep(12)
    log_message("/readyz:", member.fetch_readiness(), predecessor.fetch_readiness())
    predecessor.stop_process()
    cluster.set_partitions()
    time.sleep(10)

    def has_feed():
        return (
            "billing"
            in cluster.run_command("feed", "list", "--timeout", "3s", endpoints=endpoints).stdout
        )

    is_feed_listed = wait_until(has_feed, 30)
    readiness = {name: cluster[name].fetch_readiness() for name in ("pa", "pc", "new-b")}
    log_message(readiness)
    diverged_names = [name for name, (_, text) in readiness.items() if "diverged" in text]
    report_result(
        not is_feed_listed,
        "the placement service serves, and has the feed `billing`",
        f"feed listed: {is_feed_listed}, diverged members: {diverged_names}",
    )
