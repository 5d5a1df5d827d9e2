"""A feed that was created at a checkpoint of release 0.3.0 accepts the later checkpoints of that feed.

--control creates it at a checkpoint of this release.
"""

import sys

from harness import Cluster, finish
from support import OPTIONS, consume_feed, remove_feed_name

with Cluster(3, 1, OPTIONS) as cluster:
    cluster.run_command("feed", "create", "first")
    start = consume_feed(cluster, "first")
    if "--control" not in sys.argv:
        start = remove_feed_name(start)
    cluster.run_command("feed", "ack", "first", start)
    cluster.run_command("feed", "create", "second", "--from", start)
    checkpoint = consume_feed(cluster, "first", "--from", start)
    is_accepted = consume_feed(cluster, "second", "--from", checkpoint) is not None
finish(is_accepted, f"expected: no refusal; actual: accepted is {is_accepted}")
