"""A prefix restore writes nothing into a prefix that another restore has filled during its verification.

The first restore has two windows. File leases block it when it opens a chunk, and it is suspended there.
"""

import contextlib
import fcntl
import os
import signal
import subprocess

from harness import BINARY, Cluster, finish, wait_until
from torpor import Client


def has_blocked_reader(files):
    return any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files)


signal.signal(signal.SIGIO, signal.SIG_IGN)
with contextlib.ExitStack() as stack:
    cluster = stack.enter_context(Cluster(3, 1, ("--memory", "512MB", "--workers", "1")))
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    backup = cluster.directory / "backup"
    for batch in range(40):
        client.commit({f"first/a{batch:02}{index}": os.urandom(100_000) for index in range(10)})
    client.put("second/z", "1")
    cluster.run_command("backup", backup, "--timeout", "60s")
    arguments = ("restore", backup, "--into-prefix", "target/", "--timeout", "60s", "--prefix")
    with contextlib.ExitStack() as leases:
        files = [leases.enter_context(path.open("rb")) for path in backup.glob("chunk-*")]
        for file in files:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = subprocess.Popen([BINARY, *arguments, "first/"], env=cluster.env)
        stack.callback(process.kill)
        assert wait_until(lambda: has_blocked_reader(files), 60)
        process.send_signal(signal.SIGSTOP)
    cluster.run_command(*arguments, "second/")
    process.send_signal(signal.SIGCONT)
    process.wait(120)
    row_count = len(list(client.scan(prefix="target/")))
finish(row_count == 1, f"expected: only the row of the second restore; actual: {row_count} rows")
