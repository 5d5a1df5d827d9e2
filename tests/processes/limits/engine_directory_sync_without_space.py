"""A store must resume, and lose no row, after syncs of its `engine` directory failed with ENOSPC."""

import errno
import time

from harness import wait_until
from support import Cluster, finish

with Cluster() as cluster:
    flag_path = cluster.fail_engine_syncs("*/engine", errno.ENOSPC)
    # RocksDB tries to resume every 5 s, so one such try fails too.
    time.sleep(6)
    flag_path.unlink()
    # These exceed the write buffer, so they need complete flushes.
    cluster.write_large_rows(40)
    assert not cluster.list_stopped_nodes()
    for action in ("kill", "start"):
        cluster.control_node(action, "store-1").check_returncode()
    is_verified = wait_until(lambda: cluster.run_command("verify").returncode == 0, 60)
    finish(not is_verified, "equal replicas", f"{is_verified=}")
