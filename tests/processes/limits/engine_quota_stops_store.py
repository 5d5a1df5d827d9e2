"""A store must wait for space while the syncs of its table files fail with EDQUOT.

--control fails them with ENOSPC instead.
"""

import errno
import os

from harness import wait_until
from support import IS_CONTROL, Cluster, finish

FAILING_SYNC_SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") && !access(FLAG_PATH, F_OK)) {
        errno = ERROR_NUMBER;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
"""

with Cluster() as cluster:
    error_number = errno.ENOSPC if IS_CONTROL else errno.EDQUOT
    flag_path = cluster.preload_library(FAILING_SYNC_SOURCE, f"-DERROR_NUMBER={error_number}")
    cluster.move_to_small_disk(cluster.list_nodes("store")[0], "engine", "200M")
    flag_path.touch()

    def write_and_check_failure():
        value = os.urandom(250_000).hex()
        result = cluster.run_command("put", value[:8], "--value-file", "-", stdin=value)
        return "disk_full" in result.stderr or cluster.list_stopped_nodes()

    assert wait_until(write_and_check_failure, 60), "no flush has failed"
    print(*cluster.list_log_lines("fatal"), sep="\n")
    finish(bool(cluster.list_stopped_nodes()), "no exit", cluster.list_stopped_nodes())
