"""A zone returns to a block-level snapshot, while the only zone that saw its writes is down.

No protocol can tell this from a restart (journal/bugs/recent-disk-copy.md).
"""

from support import Cluster, Node, report_result

with Cluster() as cluster:
    cluster.restore_zone_behind_writes(Node.restore_snapshot)
    value = cluster.get_value("key", "--timeout", "15s")
    report_result(value == "old", "'acknowledged' or an error", repr(value))
