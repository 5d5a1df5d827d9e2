"""A suspended restore of a prefix adds no row once that has been emptied, and holds another restore.

Each row has its own partition hash, so one batch takes many transactions. --control kills the first restore.
"""

import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, Cluster, finish, wait_until
from torpor import Client

ROW_COUNT = 4000


def restore_into_emptied_prefix(cluster, backup):
    """Fails if a commit that was sent before the suspension follows the deletion."""
    cluster.run_command("delete", "--prefix", "b/", "--yes")
    arguments = ("restore", backup, "--prefix", "other/", "--into-prefix", "b/")
    return cluster.run_command(*arguments, check=False) is not None


with Cluster(regions=1, options=("--memory", "256MB", "--workers", "1")) as cluster:
    client, backup = (
        Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60),
        cluster.directory / "backup",
    )
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: client.put(f"a/{index:04}", "1"), range(ROW_COUNT)))
    client.put("other/key", "1")
    cluster.run_command("backup", backup)
    command = [BINARY, "restore", backup, "--prefix", "a/", "--into-prefix", "b/"]
    process = subprocess.Popen(command, env=cluster.env)
    try:
        while process.poll() is None and not list(client.scan(prefix="b/", limit=1)):
            pass
        process.send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        assert wait_until(lambda: restore_into_emptied_prefix(cluster, backup), 120)
        process.send_signal(signal.SIGCONT)
        process.wait(120)
    finally:
        process.kill()
    row_count = len(list(client.scan(prefix="b/")))
finish(row_count == 1, f"expected: only the row of the second restore; actual: {row_count} rows")
