"""`import --if-absent` ends a repeated key with its last row, also if that row's deadline has passed.

Trigger: two exports, given oldest first. The second one has the key with an overdue deadline, and 300 MB lie between
the two rows. `--control` omits `--if-absent`.
"""

import json
import sys
import time

from harness import Cluster, finish, wait_until
from torpor import Client

OPTIONS, FILLER_ROW_COUNT = () if "--control" in sys.argv else ("--if-absent",), 300

with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    client, path = Client(cluster.env["TORPOR_ENDPOINTS"]), cluster.directory / "rows.jsonl"
    with open(path, "w") as file:
        print(json.dumps({"key": "session", "value": "old"}), file=file)
        for index in range(FILLER_ROW_COUNT):
            print(json.dumps({"key": f"filler/{index}", "value": "v" * 1_000_000}), file=file)
        deadline_ms = int(time.time() - 60) * 1000
        print(
            json.dumps({"key": "session", "value": "new", "expires_at_ms": deadline_ms}), file=file
        )
    cluster.run_command("import", path, *OPTIONS)
    wait_until(lambda: client.get("session") is None, 10)
    [row] = client.get_many(["session"])
finish(row is None, f"expected: an absent key; actual: {row}, deadline {row and row.expires_at_ms}")
