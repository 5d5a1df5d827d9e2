"""A prefix restore of a large row succeeds over a link on which a put of such a row succeeds.

Trigger: the command's link to each node has 1.5 Mbit/s, the row has 1 MB, and the prefix has two regions.
`--control` has 20 Mbit/s.
"""

import random

from support import IS_CONTROL, Cluster, report_result, run_tool
from torpor import Client

RATE = "20mbit" if IS_CONTROL else "1500kbit"
VALUE_BYTES = 1_000_000

with Cluster(split_keys=["target/m"]) as cluster:
    cluster.run_command("settings", "--merging", "off", check=True)
    client, location = Client(cluster.format_endpoints(), timeout=60), cluster.directory / "backup"
    client.put("source/a", random.randbytes(VALUE_BYTES))
    cluster.run_command("backup", location, check=True)
    # Only the packets of this namespace are limited, and not those between nodes.
    for index in range(1, len(cluster.nodes) + 1):
        commands = (
            f"qdisc add dev node{index} root handle 1: htb\n"
            f"class add dev node{index} parent 1: classid 1:1 htb rate {RATE}\n"
            f"filter add dev node{index} parent 1: u32 match u8 1 0xff at 15 flowid 1:1\n"
        )
        run_tool("tc", "-batch", "-", stdin=commands)
    options = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "60s")
    result = cluster.run_logged_command("restore", location, *options)
    row_count = len(list(client.scan(prefix="target/")))
    report_result(
        result.returncode != 0 or row_count != 1,
        "status 0, and 1 row",
        f"status {result.returncode}, {row_count} rows, {result.stderr[-200:]!r}",
    )
