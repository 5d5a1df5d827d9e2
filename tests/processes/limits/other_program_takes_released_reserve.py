"""Another program takes the last byte while full stores compact. Deletes must still free the disks."""

import shutil
import time

from support import MIB, Cluster, finish

with Cluster(store_disk_size="200M") as cluster:
    cluster.write_large_rows(40)
    cluster.fill_disks()
    time.sleep(6)
    cluster.run_command("delete", "large/0")
    filled_mounts, deadline = set(), time.time() + 12
    while time.time() < deadline:
        # The program begins on each disk when its store has released the reserve.
        filled_mounts |= {it for it in cluster.mounts if shutil.disk_usage(it).free > 15 * MIB}
        cluster.fill_disks(filled_mounts)
        time.sleep(0.005)
    assert len(filled_mounts) >= 2, "the stores have not released their reserves"
    actual = (cluster.delete_large_rows(20), cluster.list_stopped_nodes())
    print([(path / "TORPOR-RESERVE").stat().st_size for path in cluster.mounts], "bytes of reserve")
    finish(actual != (True, []), "freed disks and no exit", actual)
