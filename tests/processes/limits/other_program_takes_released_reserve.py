"""Another program takes the last byte while full stores compact. Deletes must still free the disks."""

import time

from support import Cluster, finish

with Cluster(store_disk_size="200M") as cluster:
    cluster.write_large_rows(40)
    cluster.fill_disks()
    time.sleep(6)
    cluster.run_command("delete", "large/0")
    deadline = time.time() + 12
    while time.time() < deadline:
        cluster.fill_disks()
        time.sleep(0.005)
    actual = (cluster.delete_large_rows(20), cluster.list_stopped_nodes())
    finish(actual != (True, []), "freed disks and no exit", actual)
