"""A recovery of the placement service does not start a stopped change log again.

The cluster is not finalized, and the surviving member has missed the stop. --control finalizes the upgrade first.
"""

import shutil
import sys
import time

from fixture_cluster import NODE_NAMES, format_address
from harness import finish, wait_until
from support import Bucket, UnfinalizedCluster

bucket = Bucket()
with UnfinalizedCluster() as cluster:
    if "--control" in sys.argv:
        assert wait_until(lambda: cluster.run_command("upgrade", "finalize", check=False), 60)
    cluster.drop_feeds()
    cluster.run_backup("--continuous")
    cluster.kill_process(2)
    stop_ts = int(cluster.run_backup("--stop")["ts"])
    # The stores copy the list of feeds every second.
    time.sleep(3)
    for index in (0, 1):
        cluster.kill_process(index)
        shutil.rmtree(cluster.directory / NODE_NAMES[index])
    for index in range(3):
        cluster.start_process(index)
    members = ",".join(map(format_address, range(3)))
    recover = ("recover", "--placement", members, "--yes", "--timeout", "60s")
    assert wait_until(lambda: cluster.run_command(*recover, check=False), 120)
    names = [feed["name"] for feed in cluster.list_feeds() if "torpor-backup-" in feed["name"]]
    assert cluster.read_restorable_ts() == stop_ts
finish(not names, f"expected: no feed of the change log; actual: {names}")
