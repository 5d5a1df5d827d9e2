"""A prefix restore over a slow link must succeed while an application keeps updating a restored row.

Trigger: the command's links have 1.5 Mbit/s, two rows have 1 MB, and the first restored row is updated every
2 s. `--control` updates it once.
"""

import random
import time

from support import IS_CONTROL, Cluster, report_result, run_tool, wait_until
from torpor import Client

MAX_DURATION_S = 40

with Cluster(split_keys=["target/m"]) as cluster:
    client, location = Client(cluster.format_endpoints(), timeout=60), cluster.directory / "backup"
    for key in ("source/a", "source/z"):
        client.put(key, random.randbytes(1_000_000))
    cluster.run_command("backup", location, check=True)
    for index in range(1, len(cluster.nodes) + 1):
        commands = (
            f"qdisc add dev node{index} root handle 1: htb\n"
            f"class add dev node{index} parent 1: classid 1:1 htb rate 1500kbit\n"
            f"filter add dev node{index} parent 1: u32 match u8 1 0xff at 15 flowid 1:1\n"
        )
        run_tool("tc", "-batch", "-", stdin=commands)
    options = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "30s")
    process = cluster.start_command("restore", location, *options)
    key = wait_until(lambda: list(client.scan(prefix="target/")), 90, "the first row")[0].key
    client.put(key, "updated")
    deadline = time.monotonic() + MAX_DURATION_S
    while process.poll() is None and time.monotonic() < deadline:
        time.sleep(2)
        if not IS_CONTROL:
            client.put(key, "updated")
    row_count = len(list(client.scan(prefix="target/")))
    report_result(
        process.returncode != 0 or row_count != 2,
        f"status 0, and 2 rows within {MAX_DURATION_S} s",
        f"status {process.returncode}, {row_count} rows",
    )
