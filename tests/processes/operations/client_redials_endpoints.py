"""A running Rust client reaches its cluster again through endpoints whose nodes have new IDs.

All members are lost, and are recovered at their addresses.
The stores restart at other addresses meanwhile. --control keeps the stores' addresses.
"""

import subprocess
import time

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    addresses = ",".join(member.address for member in members)
    output_path = cluster.directory / "feed.jsonl"
    with output_path.open("w") as output_file:
        feed = subprocess.Popen(cluster.build_command(["feed"], addresses), stdout=output_file)
    cluster.client_processes.append(feed)
    time.sleep(2)
    for member in members:
        member.delete_data()
    for zone in "abc":
        store = cluster[f"{zone}1"]
        store.stop_process()
        if not IS_CONTROL:
            moved_store = cluster.add_node(f"{zone}2", "store", zone)
            store.data_directory.rename(moved_store.data_directory)
            store = moved_store
        store.start_process()
    for member in members:
        member.start_process()
    cluster.run_logged_command("recover", "--placement", addresses, "--yes", check=True)
    cluster.run_command("put", "key", "after", endpoints=addresses, check=True)
    has_reacted = wait_until(
        lambda: '"after"' in output_path.read_text() or feed.poll() is not None, 20
    )
report_result(
    not has_reacted,
    "the feed delivers the write or ends within 20 s",
    "it does" if has_reacted else "it runs, and prints nothing",
)
