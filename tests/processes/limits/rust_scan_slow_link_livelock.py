"""Over a link of 2 Mbit/s, the Rust client must complete a page of 2 MB, which takes 8.5 s."""

import json
import subprocess

from support import Cluster, finish, limit_client_link
from torpor import Client

with Cluster(memory="512MB") as cluster, Client(cluster.endpoints) as client:
    client.commit({f"row/{index:05d}": "x" * 200 for index in range(9000)})
    limit_client_link(cluster, "2mbit")
    result = cluster.run_command("scan", "--timeout", "40s")
    row_count = result.stdout.count("row/")
    queues = json.loads(
        subprocess.check_output(["tc", "-json", "-stats", "qdisc", "show", "dev", "lo"])
    )
    sent_mb = next(queue["bytes"] for queue in queues if queue["kind"] == "tbf") / 1e6
    actual = f"{row_count} rows in {sent_mb:.1f} MB {result.stderr[:90]}"
    finish(row_count != 9000 or sent_mb > 5, "9000 rows in at most two copies", actual)
