"""A commit after `recover --placement` is above every resolved timestamp, whatever the clocks did.

An idle cluster publishes a resolved timestamp. Every process is then killed, all members lose their
disks, and every clock steps back by an hour.
"""

import json
import shutil
import subprocess

from harness import BINARY, finish
from support import Cluster

with Cluster() as cluster:

    def run_command(*arguments):
        """Returns the last line of the output."""
        endpoints = ",".join(node.address for node in cluster.nodes)
        options = ["--json", "--timeout", "60s", "--endpoints", endpoints]
        output = subprocess.check_output([BINARY, *map(str, arguments), *options])
        return json.loads(output.splitlines()[-1])

    start_ts = int(run_command("put", "key", "old")["commit_ts"])
    resolved_ts = int(
        run_command("feed", "--from", start_ts, "--until", start_ts + (6000 << 18))["ts"]
    )
    for node in cluster.nodes:
        cluster.kill_node(node)
    for member in cluster.members:
        shutil.rmtree(cluster.directory / member.name)
    for node in cluster.nodes:
        cluster.set_clock_offset(node, -3600)
        cluster.start_node(node)
    run_command("recover", "--placement", cluster.endpoints, "--yes")
    commit_ts = int(run_command("put", "key", "new")["commit_ts"])
    finish(commit_ts > resolved_ts, f"expected a commit above {resolved_ts}, actual {commit_ts}")
