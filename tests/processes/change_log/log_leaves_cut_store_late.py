"""If the writer of a log fails, another store continues about 10 s later.

Trigger: the writer is cut from the other stores, and reaches the members. With --control, it is killed.
"""

import sys
import time

from harness import finish, wait_until
from support import STORE_PORTS, BackupCluster, Bucket

MAX_TAKEOVER_S = 12

bucket = Bucket()
with BackupCluster() as cluster:
    cluster.restart_stores()
    cluster.run_backup("--continuous")
    writer_port, put_ports = bucket.find_writer_port(), set()
    bucket.intercept = lambda it: put_ports.add(it.port) if it.command == "PUT" else None
    if "--control" in sys.argv:
        cluster.control_node("kill", cluster.list_nodes("store")[STORE_PORTS.index(writer_port)])
    else:
        cluster.cut_store(writer_port)
    start_time = time.time()
    assert wait_until(lambda: put_ports - {writer_port}, 90), "no other store writes the log"
    takeover_s = time.time() - start_time
finish(
    takeover_s <= MAX_TAKEOVER_S,
    f"expected: a takeover within {MAX_TAKEOVER_S} s; actual: {takeover_s:.1f} s",
)
