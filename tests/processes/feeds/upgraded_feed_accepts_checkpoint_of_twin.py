"""In an upgraded cluster, a feed that starts at a plain timestamp refuses the checkpoint of a twin.

The twin's consumer has started before that timestamp. A successor still accepts the checkpoint.
"""

from fixture_cluster import FixtureCluster
from harness import finish
from support import consume_feed, put_key

with FixtureCluster() as cluster:
    cluster.run_command("feed", "create", "twin")
    start = consume_feed(cluster, "twin")
    cluster.run_command("feed", "create", "successor", "--from", start)
    timestamp = put_key(cluster)
    cluster.run_command("feed", "create", "created", "--from", timestamp)
    cluster.run_command("feed", "create", "moved")
    cluster.run_command("feed", "seek", "moved", "--to", timestamp)
    checkpoint = consume_feed(cluster, "twin", "--from", start)
    names = ["created", "moved", "successor"]
    accepted = [name for name in names if consume_feed(cluster, name, "--from", checkpoint)]
finish(accepted == ["successor"], f"expected: accepted by the successor; actual: {accepted}")
