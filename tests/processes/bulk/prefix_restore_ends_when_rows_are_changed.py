"""A prefix restore completes although an application updates, or deletes, each row that it has restored so far.

The command pauses for 2 s before each change. With --control the application changes no row.
"""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, Cluster, finish
from torpor import Client

ROW_COUNT = 4000


def count_restored_rows(cluster, client, backup, prefix, new_value):
    """A `new_value` of None deletes the rows."""
    command = [BINARY, "restore", backup, "--prefix", "a/", "--into-prefix", prefix]
    process = subprocess.Popen([*command, "--timeout", "60s"], env=cluster.env)
    try:
        while process.poll() is None and not list(client.scan(prefix=prefix, limit=1)):
            pass
        process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        keys = {row.key for row in client.scan(prefix=prefix)}
        if "--control" not in sys.argv:
            client.commit(dict.fromkeys(keys, new_value))
        process.send_signal(signal.SIGCONT)
        process.wait(120)
    finally:
        process.kill()
    return process.returncode, len(keys | {row.key for row in client.scan(prefix=prefix)})


with Cluster(regions=1, options=("--memory", "256MB", "--workers", "1")) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    backup = cluster.directory / "backup"
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda index: client.put(f"a/{index:04}", "new"), range(ROW_COUNT)))
    cluster.run_command("backup", backup)
    results = [
        count_restored_rows(cluster, client, backup, prefix, new_value)
        for prefix, new_value in (("updated/", "processed"), ("deleted/", None))
    ]
expected = [(0, ROW_COUNT)] * 2
finish(results == expected, f"expected exit codes and row counts: {expected}; actual: {results}")
