"""A directory without seals, as release 0.1.0 wrote it, starts with an older copy of its engine.

Nothing in those files ties the log to the engine (journal/bugs/unsealed-old-engine.md).
"""

import shutil
import tempfile
import time

from support import Cluster, report_result, wait_until

with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print("[tuning]\ncheckpoint_bytes = '1B'", file=config, flush=True)
    with Cluster(store_options=["--config", config.name]) as cluster:
        a1, b1, c1 = (cluster[name] for name in ("a1", "b1", "c1"))
        cluster.run_command("put", "key", "old", check=True)
        time.sleep(2)
        c1.stop_process()
        a1.copy_data()
        cluster.run_command("put", "key", "acknowledged", check=True)
        # Checkpoints remove the write from the log.
        time.sleep(5)
        for node in (a1, b1):
            node.stop_process()
        shutil.rmtree(a1.data_directory / "engine")
        shutil.copytree(f"{a1.data_directory}.copy/engine", a1.data_directory / "engine")
        for path in a1.data_directory.glob("*/SEAL"):
            path.unlink()
        for node in (a1, c1):
            node.start_process()
        wait_until(lambda: not a1.is_running() or a1.fetch_readiness()[0] == 200, 20)
        value = cluster.get_value("key", "--timeout", "8s")
        report_result(value == "old", "'acknowledged' or an error", repr(value))
