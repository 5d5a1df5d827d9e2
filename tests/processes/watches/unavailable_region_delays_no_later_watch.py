"""Watches that are added after a region has lost its majority get their snapshots and changes.

One has the prefix of a watch in a stalled feed. The other follows many prefixes of such regions in its call.
"""

import torpor
from harness import Cluster, finish
from support import TwoRegions, WatchReader

# Eight reads at a time would take 50 s even if each gave up after one second.
CLOSED_PREFIX_COUNT = 400

with Cluster(stores=5, regions=1) as cluster:
    regions = TwoRegions(cluster)
    for index in range(8, CLOSED_PREFIX_COUNT, 8):
        cluster.run_command("split", f"closed/{index:03}")
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], zone=regions.zone)
    earlier = WatchReader(client, ["closed/", "open/"])
    assert all(earlier.wait_for_kind(it, "synced") for it in ("closed/", "open/")), "no snapshot"
    regions.close_region()
    assert earlier.wait_for_kind("closed/", "stalled"), "the watch has not stalled"
    crowded = WatchReader(client, [f"closed/{index:03}" for index in range(CLOSED_PREFIX_COUNT)])
    crowded.watch.add_prefix("open/17")
    views = {"open/": WatchReader(client, ["open/"]), "open/17": crowded}
    actual = [view.wait_for_kind(prefix, "synced") for prefix, view in views.items()]
    client.put("open/17", "loaded")
    actual += [view.wait_for_kind(prefix, "txn") for prefix, view in views.items()]
    actual.append(crowded.wait_for_kind(f"closed/{CLOSED_PREFIX_COUNT - 1}", "stalled"))
    finish(all(actual), f"expected: two snapshots, two changes and a stall; actual: {actual}")
