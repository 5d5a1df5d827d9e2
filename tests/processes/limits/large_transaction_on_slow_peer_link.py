"""A transaction of 2 MB across regions commits, although the stores share 4 Mbit/s, which its copies need for 11 s.

With --control, the links carry 400 Mbit/s.
"""

import os

from harness import format_key
from support import IS_CONTROL, Cluster, finish, limit_peer_links
from torpor import Client, OutcomeUnknownError

with Cluster(regions=6) as cluster, Client(cluster.endpoints, timeout=25) as client:
    client.put("key", "value")
    limit_peer_links(cluster, "400mbit" if IS_CONTROL else "4mbit")
    try:
        client.commit({format_key(index, "row"): os.urandom(350_000) for index in range(6)})
    except OutcomeUnknownError as error:
        finish(True, "a commit within 25 s", error)
    finish(False, "a commit within 25 s", "a commit")
