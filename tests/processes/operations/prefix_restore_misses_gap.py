"""A prefix restore does not succeed if a recovery has lost some of its rows meanwhile.

The restore is suspended after it has written its first region, which then loses the two stores with those rows.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, report_result, wait_until
from torpor import Client

# Each row has its own partition hash, and so takes a transaction.
ROW_COUNT = 8000


def suspend_restore(process, row_count):
    """Waits for the row of the first region, and for `row_count` rows of the second."""
    while process.poll() is None and not (
        client.get("target/a")
        and len(list(client.scan(prefix="target/z", limit=row_count))) == row_count
    ):
        pass
    process.send_signal(signal.SIGSTOP)
    assert process.poll() is None, "the restore has ended before its suspension"


with Cluster(("a1", "b1", "b2", "c1", "c2"), split_keys=["target/m"]) as cluster:
    cluster.run_command("settings", "--balancing", "off", check=True)
    for key, names in (("target/a", ("b1", "c1")), ("target/z", ("b2", "c2"))):
        for name in names:
            cluster.run_command("move", key, "--to", cluster[name].id, check=True)
    client = Client(cluster.format_endpoints(), timeout=60)
    keys = ["source/a", *(f"source/z{index:04}" for index in range(ROW_COUNT))]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda key: client.put(key, "1"), keys))
    backup = cluster.directory / "backup"
    cluster.run_command("backup", backup, check=True)
    cluster["a1"].stop_process()
    flags = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "120s")
    restore = cluster.start_command("restore", backup, *flags, stderr=subprocess.PIPE)
    # In the first suspension, the restore's feeds pass its first commit.
    suspend_restore(restore, 1)
    time.sleep(2)
    restore.send_signal(signal.SIGCONT)
    suspend_restore(restore, 1000)
    for name in ("b1", "c1"):
        cluster[name].stop_process()
    cluster["a1"].start_process()
    recover = ("recover", "--lost", f"{cluster['b1'].id},{cluster['c1'].id}", "--yes")
    wait_until(lambda: cluster.run_command(*recover).returncode == 0, 120, "the recovery")
    is_lost = client.get("target/a") is None
    restore.send_signal(signal.SIGCONT)
    errors = restore.communicate(timeout=180)[1]
    assert is_lost and (restore.returncode == 0 or "gap" in errors), (is_lost, errors)
    report_result(
        restore.returncode == 0, "the error gap", f"status {restore.returncode}, {errors!r}"
    )
