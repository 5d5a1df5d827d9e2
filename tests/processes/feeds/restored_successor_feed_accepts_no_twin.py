"""A restored feed that was created at a checkpoint continues only the chain of that checkpoint.

It refuses the checkpoints of a copy, and a restored feed that began at a plain timestamp refuses all.
"""

from harness import Cluster, finish
from support import OPTIONS, consume_feed, put_key

with Cluster(3, 1, OPTIONS) as source:
    source.run_command("feed", "create", "first")
    start = consume_feed(source, "first")
    for name in ("second", "copy"):
        source.run_command("feed", "create", name, "--from", start)
    source.run_command("feed", "create", "plain", "--from", put_key(source))
    checkpoints = {name: consume_feed(source, name, "--from", start) for name in ("copy", "first")}
    source.run_command("backup", source.directory / "backup")
    with Cluster(3, 1, (*OPTIONS, "--base-port", "8400")) as target:
        target.run_command("restore", source.directory / "backup")
        accepted = [
            (name, issuer)
            for name in ("second", "plain")
            for issuer, checkpoint in checkpoints.items()
            if consume_feed(target, name, "--from", checkpoint)
        ]
finish(accepted == [("second", "first")], f"expected: second accepts first; actual: {accepted}")
