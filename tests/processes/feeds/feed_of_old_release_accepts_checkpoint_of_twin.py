"""A feed that release 0.3.0 has created at a plain timestamp refuses the checkpoint of a twin.

The twin's consumer has started before that timestamp.
"""

from fixture_cluster import FixtureCluster
from harness import finish
from support import consume_feed

with FixtureCluster() as cluster:
    cluster.run_command("feed", "create", "twin", "--from", cluster.first_ts - 1)
    # The digest of an early checkpoint begins at its consumer's start.
    checkpoint = cluster.run_command("feed", "--name", "twin", "--until", cluster.first_ts + 1)[-1]
    is_accepted = consume_feed(cluster, "audit", "--from", checkpoint["checkpoint"]) is not None
finish(not is_accepted, f"expected: a refusal; actual: accepted is {is_accepted}")
