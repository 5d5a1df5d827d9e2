"""Another program takes the last byte while full stores compact. Deletes must still free the disks."""

import shutil
import time

from harness import wait_until
from support import MIB, Cluster, finish

# Holds each flush and compaction at its first file, so that the released reserve stays visible.
BLOCKING_OPEN_SOURCE = r"""
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char *path, int flags, int mode) {
    while (flags & O_CREAT && strstr(path, ".sst") && !access(FLAG_PATH, F_OK)) usleep(1000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, int mode) { return open(path, flags, mode); }
"""


def find_released_mounts(cluster):
    return {it for it in cluster.mounts if shutil.disk_usage(it).free > 15 * MIB}


with Cluster(store_disk_size="200M") as cluster:
    flag_path = cluster.preload_library(BLOCKING_OPEN_SOURCE)
    for store in cluster.list_nodes("store"):
        for action in ("stop", "start"):
            cluster.control_node(action, store["name"]).check_returncode()
    cluster.write_large_rows(40)
    cluster.fill_disks()
    time.sleep(6)
    flag_path.touch()
    assert wait_until(lambda: cluster.run_command("delete", "large/0").returncode == 0, 60)
    is_released = wait_until(lambda: len(find_released_mounts(cluster)) >= 2, 60)
    assert is_released, "the stores have not released their reserves"
    filled_mounts, deadline = set(), time.time() + 10
    while time.time() < deadline:
        # The program begins on each disk when its store has released the reserve.
        filled_mounts |= find_released_mounts(cluster)
        cluster.fill_disks(filled_mounts)
        flag_path.unlink(missing_ok=True)
        time.sleep(0.005)
    actual = (cluster.delete_large_rows(20), cluster.list_stopped_nodes())
    print([(path / "TORPOR-RESERVE").stat().st_size for path in cluster.mounts], "bytes of reserve")
    finish(actual != (True, []), "freed disks and no exit", actual)
