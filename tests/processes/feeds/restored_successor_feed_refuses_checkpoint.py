"""A restored feed that was created at a checkpoint of another continues from that feed's later checkpoint.

--control passes the checkpoint of the creation.
"""

import subprocess
import sys

from harness import BINARY, Cluster, finish

OPTIONS = ("--memory", "256MB", "--workers", "1")


def put_key(cluster):
    return cluster.run_command("put", "charge", "1")[0]["commit_ts"]


def consume_first_feed(cluster, *flags):
    lines = cluster.run_command("feed", "--name", "first", "--until", put_key(cluster), *flags)
    return lines[-1]["checkpoint"]


with Cluster(3, 1, OPTIONS) as source:
    source.run_command("feed", "create", "first")
    checkpoint = consume_first_feed(source)
    source.run_command("feed", "create", "second", "--from", checkpoint)
    if "--control" not in sys.argv:
        checkpoint = consume_first_feed(source, "--from", checkpoint)
    source.run_command("backup", source.directory / "backup")
    with Cluster(3, 1, (*OPTIONS, "--base-port", "8400")) as target:
        target.run_command("restore", source.directory / "backup")
        flags = ("--name", "second", "--until", put_key(target), "--from", checkpoint)
        result = subprocess.run([BINARY, "feed", *flags], env=target.env, capture_output=True)
finish(result.returncode == 0, f"expected: no refusal; actual: {result.stderr[:160]!r}")
