"""A placement member whose `log/` is an empty mount point starts instead of exiting.

Case 1: all three members start so, before the stores. Case 2: one member does. --control keeps the logs.
"""

import shutil
import time

from operations.support import IS_CONTROL, Cluster, log_message, report_result, wait_until


def unmount_log(node):
    if not IS_CONTROL:
        (node.data_directory / "log").rename(f"{node.data_directory}.volume")
        (node.data_directory / "log").mkdir()


def mount_log(node):
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory / "log")
        shutil.move(f"{node.data_directory}.volume", node.data_directory / "log")


def restart_nodes(nodes, prepare_node):
    for node in nodes:
        node.stop_process()
        prepare_node(node)
    for node in nodes:
        node.start_process()


with Cluster() as cluster:
    members, stores = ([cluster[name.format(zone)] for zone in "abc"] for name in ("p{}", "{}1"))
    cluster.run_command("feed", "create", "billing", check=True)
    time.sleep(3)
    for store in stores:
        store.stop_process()
    restart_nodes(members, unmount_log)
    time.sleep(4)
    result = cluster.run_logged_command(
        "feed", "list", "--timeout", "2s", endpoints=cluster.format_endpoints()
    )
    is_feed_missing = result.returncode == 0 and "billing" not in result.stdout
    restart_nodes(members, mount_log)
    for store in stores:
        store.start_process()
    cluster.wait_until_healthy()

    restart_nodes(members[:1], unmount_log)
    time.sleep(7)
    restart_nodes(members[:1], mount_log)
    is_serving = wait_until(lambda: members[0].fetch_readiness()[0] == 200, 8)
    log_message(members[0].log_path.read_text().splitlines()[-1])
report_result(
    is_feed_missing or not is_serving,
    "`feed list` fails or lists billing, and the member serves once its log is mounted",
    f"`feed list` succeeds without billing: {is_feed_missing}, the member serves: {is_serving}",
)
