"""A named feed skips no change for the checkpoint of another feed with the same keys and sharding.

Both feeds exist together, and the first has had a consumer since the second's. --control leaves that consumer out.
"""

import sys

from harness import Cluster, finish


def put_key(cluster, key):
    return cluster.run_command("put", key, "1")[0]["commit_ts"]


with Cluster(regions=1, options=("--memory", "256MB", "--workers", "1")) as cluster:
    cluster.run_command("feed", "create", "billing")
    put_key(cluster, "charge")
    cluster.run_command("feed", "create", "audit")
    end_ts = put_key(cluster, "end")
    checkpoint = cluster.run_command("feed", "--name", "audit", "--until", end_ts)[-1]["checkpoint"]
    consume = ("feed", "--name", "billing", "--until", end_ts)
    if "--control" not in sys.argv:
        cluster.run_command(*consume)
    lines = cluster.run_command(*consume, "--from", checkpoint, check=False)
keys = lines and [change["key"] for line in lines for change in line.get("changes", [])]
finish(keys is None or "charge" in keys, f"expected: a refusal or 'charge'; actual: {keys}")
