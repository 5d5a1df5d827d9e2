"""A store with an unsealed, old engine has compared its replicas, and the other holder then fails.

The two remaining stores both lack the acknowledged write, so they must elect nobody.
"""

import shutil
import tempfile
import time

from support import Cluster, report_result, wait_until


def start_without_seals(node, *options):
    for path in node.data_directory.glob("*/SEAL"):
        path.unlink()
    node.start_process(*options)


def wait_until_awaited(node, absent_node):
    text = f"Start stores {absent_node.id}."
    wait_until(lambda: text in node.fetch_readiness()[1], 60, f"{text!r} at {node.name}")


with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print("[tuning]\ncheckpoint_bytes = '1B'", file=config, flush=True)
    with Cluster(store_options=["--config", config.name]) as cluster:
        a1, b1, c1 = (cluster[name] for name in ("a1", "b1", "c1"))
        cluster.run_command("put", "key", "old", check=True)
        time.sleep(2)
        c1.stop_process()
        a1.copy_data()
        cluster.run_command("split", "k", check=True)
        cluster.run_command("put", "key", "acknowledged", check=True)
        # Checkpoints remove the split and the write from the log.
        time.sleep(5)
        for node in (a1, b1):
            node.stop_process()
        shutil.rmtree(a1.data_directory / "engine")
        shutil.copytree(f"{a1.data_directory}.copy/engine", a1.data_directory / "engine")

        # b1 and c1 never run together, so b1 answers the comparison and replicates nothing.
        c1.start_process()
        start_without_seals(a1)
        wait_until_awaited(a1, b1)
        c1.stop_process()
        start_without_seals(b1)
        wait_until_awaited(b1, c1)
        a1.wait_until_ready()
        for node in (a1, b1):
            node.stop_process()
        for node in (a1, c1):
            node.start_process()
            node.wait_until_ready()
        early_value = cluster.get_value("key", "--timeout", "4s")

        b1.start_process("--trust-unsealed-engine")
        b1.wait_until_ready()
        value = cluster.get_value("key", "--timeout", "30s")
        report_result(
            early_value == "old" or value != "acknowledged",
            "an error without b1, and then 'acknowledged'",
            (early_value, value),
        )
