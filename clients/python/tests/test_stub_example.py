"""examples/feed, which uses only the generated stubs."""

import os
import subprocess
import sys

from local_cluster import REPOSITORY


def test_example_prints_each_change_once_and_leaves_a_hung_store(cluster, client, prefix):
    start_ts = client.put(prefix, "earlier")
    script = REPOSITORY / "examples/feed/follow_feed.py"
    command = [sys.executable, script, ",".join(cluster.stores.values()), prefix, str(start_ts)]
    environment = {
        **os.environ,
        "PYTHONPATH": str(REPOSITORY / "clients/python/src"),
        "no_grpc_proxy": "127.0.0.1",
    }
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            client.put(prefix, "first")
            assert process.stdout.readline() == f"{prefix} b'first'\n"
            cluster.run_command("pause", "store-1")
            client.delete(prefix)
            assert process.stdout.readline() == f"{prefix} None\n"
        finally:
            process.kill()
            cluster.run_command("resume", "store-1")
