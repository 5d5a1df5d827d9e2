"""A sink of a restored feed continues its topic if the old sink stops before the applications write to the new cluster.

Trigger: the old sink's last resolved timestamp lies between the two clusters' expiries of a row. The test writes that
record itself. With `--control`, it precedes both.
"""

import json
import sys
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, Record, run_sink
from torpor import Client

with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
):
    client, kafka = Client(source.env["TORPOR_ENDPOINTS"], timeout=60), Kafka()
    client.create_feed("billing", ["session/"])
    put_ts = client.put("session/1", "1", ttl=8)
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    client = Client(target.env["TORPOR_ENDPOINTS"], timeout=60)
    assert wait_until(lambda: client.get("session/1") is None, 60)
    # The delete follows the deadline.
    time.sleep(3)
    until_ts = client.put("other", "1")
    control = {"type": "resolved", "ts": str(put_ts if "--control" in sys.argv else until_ts)}
    headers = {b"torpor-control": json.dumps(control).encode()}
    kafka.partitions[0].append(Record(b"__torpor/resolved/billing/0", control, headers))
    status, errors = run_sink(target, "billing", kafka, "--until", until_ts)
finish(status == 0, f"expected: status 0; actual: status {status}, {errors!r}")
