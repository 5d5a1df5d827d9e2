"""A feed that was created at a checkpoint accepts the later ones of that feed, and none of its other copies.

One copy's consumer starts at its stored position, another's passes the checkpoint, and a third starts earlier.
"""

from harness import Cluster, finish


def consume_feed(cluster, name, *flags):
    """Returns the last checkpoint, or None after a refusal."""
    until_ts = cluster.run_command("put", "charge", "1")[0]["commit_ts"]
    lines = cluster.run_command("feed", "--name", name, "--until", until_ts, *flags, check=False)
    return lines and lines[-1]["checkpoint"]


with Cluster(regions=1, options=("--memory", "256MB", "--workers", "1")) as cluster:
    cluster.run_command("feed", "create", "first")
    earlier_start = consume_feed(cluster, "first")
    cluster.run_command("feed", "create", "earlier", "--from", earlier_start)
    start = consume_feed(cluster, "first", "--from", earlier_start)
    for name in ("billing", "stored", "explicit"):
        cluster.run_command("feed", "create", name, "--from", start)
    checkpoints = {
        "stored": consume_feed(cluster, "stored"),
        "explicit": consume_feed(cluster, "explicit", "--from", start),
        "earlier": consume_feed(cluster, "earlier"),
        "first": consume_feed(cluster, "first", "--from", start),
    }
    assert all(checkpoints.values()), checkpoints
    names = [
        it for it in checkpoints if consume_feed(cluster, "billing", "--from", checkpoints[it])
    ]
finish(names == ["first"], f"expected: only the checkpoint of first is accepted; actual: {names}")
