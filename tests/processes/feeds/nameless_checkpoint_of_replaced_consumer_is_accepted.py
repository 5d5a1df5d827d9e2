"""A feed refuses a twin's checkpoint of release 0.3.0, also if the twin has had a further consumer.

--control leaves that consumer out.
"""

import sys

from harness import Cluster, finish
from support import OPTIONS, consume_feed, remove_feed_name

with Cluster(3, 1, OPTIONS) as cluster:
    for name in ("billing", "audit"):
        cluster.run_command("feed", "create", name)
    checkpoint = remove_feed_name(consume_feed(cluster, "audit"))
    consume_feed(cluster, "billing")
    if "--control" not in sys.argv:
        consume_feed(cluster, "audit")
    is_accepted = consume_feed(cluster, "billing", "--from", checkpoint) is not None
finish(not is_accepted, f"expected: a refusal; actual: accepted is {is_accepted}")
