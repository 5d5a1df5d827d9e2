"""A suspended restore adds no row to a cluster that has been emptied, and holds another backup.

Each row has its own partition hash, so one batch takes many transactions. --control kills the first restore.
"""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, Cluster, finish, wait_until
from torpor import Client

OPTIONS = ("--memory", "256MB", "--workers", "1")
MARKER_KEY = b"\xff\xfftorpor/restore"
ROW_COUNT = 4000


def restore_into_emptied_cluster(cluster, client, backup):
    """Fails if a commit that was sent before the suspension follows the deletion."""
    client.delete(MARKER_KEY)
    cluster.run_command("delete", "--prefix", "a/", "--yes")
    return cluster.run_command("restore", backup, check=False) is not None


with (
    Cluster(regions=1, options=OPTIONS) as source,
    Cluster(regions=1, options=(*OPTIONS, "--base-port", "8400")) as target,
):
    source_client, client = (
        Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60) for cluster in (source, target)
    )
    empty_backup, full_backup = source.directory / "empty", source.directory / "full"
    source.run_command("backup", empty_backup)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: source_client.put(f"a/{index:04}", "1"), range(ROW_COUNT)))
    source.run_command("backup", full_backup)
    process = subprocess.Popen([BINARY, "restore", full_backup], env=target.env)
    try:
        while process.poll() is None and not list(client.scan(prefix="a/", limit=1)):
            pass
        process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        assert wait_until(lambda: restore_into_emptied_cluster(target, client, empty_backup), 120)
        process.send_signal(signal.SIGCONT)
        process.wait(120)
    finally:
        process.kill()
    row_count = len(list(client.scan(prefix="a/")))
finish(row_count == 0, f"expected: no row of the suspended restore; actual: {row_count}")
