"""A checkpoint of release 0.3.0 passes the stored position of no feed, and continues its own after a seek to it.

The checkpoint is from the latest consumer of its feed. The twins were created before and after that consumer's start.
"""

from harness import Cluster, finish
from support import OPTIONS, consume_feed, remove_feed_name

with Cluster(3, 1, OPTIONS) as cluster:
    for name in ("earlier-twin", "audit"):
        cluster.run_command("feed", "create", name)
    start = remove_feed_name(consume_feed(cluster, "audit"))
    cluster.run_command("feed", "create", "successor", "--from", start)
    cluster.run_command("feed", "create", "later-twin")
    cluster.run_command("feed", "seek", "audit", "--to", start)
    checkpoint = remove_feed_name(consume_feed(cluster, "audit", "--from", start))
    consume_feed(cluster, "earlier-twin")
    names = ["earlier-twin", "later-twin", "successor", "audit"]
    accepted = [name for name in names if consume_feed(cluster, name, "--from", checkpoint)]
    cluster.run_command("feed", "seek", "audit", "--to", checkpoint)
    for _ in range(2):
        checkpoint = consume_feed(cluster, "audit", "--from", checkpoint)
        assert checkpoint, "the seek has not helped"
finish(not accepted, f"expected: accepted by no feed; actual: {accepted}")
