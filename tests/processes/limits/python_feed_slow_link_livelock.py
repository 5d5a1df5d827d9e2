"""Over a link of 2 Mbit/s, the billing example and a Python feed take a transfer for a hung store, and restart it for ever.

With --control, a Feed call without keepalive pings reads the same scan and transaction over the same link.
"""

import os
import subprocess
import sys
import time

from support import IS_CONTROL, Cluster, finish, limit_client_link
from torpor import Client

SOURCE = os.environ["TORPOR_SOURCE"]
RATE, TIMEOUT_S = os.environ.get("LINK_RATE", "2mbit"), 45


with Cluster(memory="512MB") as cluster, Client(cluster.endpoints) as client:
    commit_ts = client.commit(
        {f"charge/c{index % 9}/{index:0200d}": "1" for index in range(10_000)}
    ).commit_ts
    until_ts = client.create_feed("billing", ["charge/"], initial_scan=True).created_ts + 1
    large_ts = client.commit(
        {f"document/{index}": os.urandom(1_000_000) for index in range(4)}
    ).commit_ts
    limit_client_link(cluster, RATE)
    programs = {
        "billing, scan of 2.2 MB": [
            f"{SOURCE}/examples/billing/billing.py",
            "--database",
            cluster.directory / "billing.sqlite",
            "--until",
            str(until_ts),
        ],
        "Python feed, transaction of 4 MB": [
            "-c",
            f"import torpor; list(torpor.Client({cluster.endpoints}).subscribe(after={large_ts - 1}, until_ts={large_ts}))",
        ],
    }
    if IS_CONTROL:
        requests = [
            f"name='billing', until_ts={until_ts}",
            f"from_ts={large_ts - 1}, until_ts={large_ts}",
        ]
        programs = {
            request: [
                "-c",
                "import grpc; from torpor.v1 import torpor_pb2 as pb, torpor_pb2_grpc as stubs; "
                f"list(stubs.TorporStub(grpc.insecure_channel('127.0.0.1:7400')).Feed(pb.FeedRequest({request})))",
            ]
            for request in requests
        }
    results, has_bug = [], False
    for name, arguments in programs.items():
        start_time = time.time()
        result = subprocess.run(
            ["timeout", str(TIMEOUT_S), sys.executable, *arguments],
            env={**os.environ, "PYTHONPATH": f"{SOURCE}/clients/python/src"},
            capture_output=True,
            text=True,
        )
        has_bug |= result.returncode != 0
        results.append(
            f"{name}: exit {result.returncode} after {time.time() - start_time:.0f} s {result.stderr[-75:].strip()!r}"
        )
    finish(has_bug, "both exit with 0, after about 10 and 17 s", results)
