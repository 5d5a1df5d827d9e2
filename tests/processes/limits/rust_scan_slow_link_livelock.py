"""Over a link of 2 Mbit/s, the Rust client must complete a page of 2 MB, which takes 8.5 s."""

import time

from support import Cluster, finish, limit_client_link
from torpor import Client

with Cluster(memory="512MB") as cluster, Client(cluster.endpoints) as client:
    client.commit({f"row/{index:05d}": "x" * 200 for index in range(9000)})
    limit_client_link(cluster, "2mbit")
    start_time = time.time()
    result = cluster.run_command("scan", "--timeout", "40s")
    row_count = result.stdout.count("row/")
    actual = f"{row_count} rows after {time.time() - start_time:.1f} s {result.stderr[:90]}"
    finish(row_count != 9000, "9000 rows", actual)
