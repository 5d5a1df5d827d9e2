"""A prefix restore that succeeds in an empty prefix has written every row of the backup.

Trigger: during its verification, a second run restores the same prefix, and an operator empties the prefix again.
File leases block the first run when it opens a chunk, and it is suspended there. --control omits the second run.
"""

import contextlib
import fcntl
import signal
import subprocess
import sys

from harness import BINARY, Cluster, finish, wait_until
from torpor import Client


def has_blocked_reader(files):
    return any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files)


signal.signal(signal.SIGIO, signal.SIG_IGN)
with contextlib.ExitStack() as stack:
    cluster = stack.enter_context(Cluster(3, 1, ("--memory", "512MB", "--workers", "1")))
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    backup = cluster.directory / "backup"
    client.commit({f"source/{index}": "value" for index in range(100)})
    cluster.run_command("backup", backup, "--timeout", "60s")
    arguments = (
        "restore",
        backup,
        "--into-prefix",
        "target/",
        "--prefix",
        "source/",
        "--timeout",
        "60s",
    )
    with contextlib.ExitStack() as leases:
        files = [leases.enter_context(path.open("rb")) for path in backup.glob("chunk-*")]
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = subprocess.Popen([BINARY, *arguments], env=cluster.env)
        stack.callback(process.kill)
        assert wait_until(lambda: has_blocked_reader(files), 60)
        process.send_signal(signal.SIGSTOP)
    if "--control" not in sys.argv:
        cluster.run_command(*arguments)
    cluster.run_command("delete", "--prefix", "target/", "--yes")
    process.send_signal(signal.SIGCONT)
    status = process.wait(120)
    row_count = len(list(client.scan(prefix="target/")))
finish(
    status == 0 and row_count == 100,
    f"expected: 100 rows; actual: exit status {status} and {row_count} rows",
)
