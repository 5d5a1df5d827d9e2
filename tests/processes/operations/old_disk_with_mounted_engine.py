"""A store on an old copy must rejoin, also if `engine/` is a mount point."""

import os
import sys
import time

from support import Cluster, report_result, run_tool, wait_until

if not os.environ.get("SCRIPT_IN_MOUNT_NAMESPACE"):
    environment = {**os.environ, "SCRIPT_IN_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], environment)

with Cluster() as cluster:
    store = cluster["a1"]
    store.copy_data()
    time.sleep(3)
    store.restore_data()
    engine_path = store.data_directory / "engine"
    run_tool("mount", "--bind", engine_path, engine_path)
    store.start_process()
    wait_until(lambda: not store.is_running() or store.fetch_readiness()[0] == 200, 60)
    status = store.fetch_readiness()[0]
    run_tool("umount", "--lazy", engine_path)
    last_line = (cluster.directory / "a1.log").read_text().splitlines()[-1]
    report_result(status != 200, "the store rejoins", last_line)
