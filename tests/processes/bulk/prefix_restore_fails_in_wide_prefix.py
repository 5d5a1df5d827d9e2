"""A restore into an empty prefix succeeds however many regions the prefix spans.

--control uses a prefix of 1,000 regions instead of 25,000.
"""

import subprocess
import sys

from harness import BINARY, Cluster, finish, format_key
from torpor import Client

REGION_COUNT = 1000 if "--control" in sys.argv else 25_000

with Cluster(regions=REGION_COUNT, options=("--memory", "512MB", "--workers", "1")) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    backup, key = cluster.directory / "backup", format_key(0, "key")
    client.put(key, "1")
    cluster.run_command("backup", backup, "--timeout", "60s")
    client.delete(key)
    command = [BINARY, "restore", backup, "--prefix", "bench/", "--timeout", "60s"]
    result = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    is_restored = client.get(key) is not None
finish(is_restored, f"expected: the restored row; actual: {is_restored}, {result.stderr[:240]!r}")
