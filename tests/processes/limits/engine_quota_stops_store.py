"""A store must wait for space while the syncs of its table files fail with EDQUOT.

--control fails them with ENOSPC instead.
"""

import errno

from support import IS_CONTROL, Cluster, finish

with Cluster() as cluster:
    cluster.fail_engine_syncs("*.sst*", errno.ENOSPC if IS_CONTROL else errno.EDQUOT)
    print(*cluster.list_log_lines("fatal"), sep="\n")
    finish(bool(cluster.list_stopped_nodes()), "no exit", cluster.list_stopped_nodes())
