"""A checkpoint of release 0.3.0 continues its own feed and that feed's successor, but not a twin.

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
    checkpoint = remove_feed_name(consume_feed(cluster, "audit", "--from", start))
    consume_feed(cluster, "earlier-twin")
    # The second start of `audit` passes the checkpoint of a consumer that has been replaced.
    names = ["earlier-twin", "later-twin", "successor", "audit", "audit"]
    accepted = [name for name in names if consume_feed(cluster, name, "--from", checkpoint)]
finish(accepted == names[2:], f"expected: accepted by {names[2:]}; actual: {accepted}")
