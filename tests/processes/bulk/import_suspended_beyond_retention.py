"""An import of new keys completes, although it was suspended for longer than the history retention.

Another key of its region is deleted and collected meanwhile. --control keeps the default retention.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, Cluster, finish, wait_until

is_control = "--control" in sys.argv
with Cluster(3, 1, ("--memory", "128MB", "--workers", "1")) as cluster:
    if not is_control:
        cluster.run_command("settings", "--history-retention", "2s")
    importer = subprocess.Popen(
        [BINARY, "import", "-", "--format", "jsonl"],
        env=cluster.env,
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        # This exceeds the pipe's buffer, so the import has started afterwards.
        importer.stdin.write("\n" * (1 << 20))
        importer.stdin.flush()
        time.sleep(1)
        importer.send_signal(signal.SIGSTOP)
        cluster.run_command("put", "other", "value")
        delete_ts = cluster.run_command("delete", "other")[0]["commit_ts"]
        is_collected = wait_until(
            lambda: cluster.run_command("scan", "--at", delete_ts, check=False) is None,
            5 if is_control else 60,
        )
        assert is_collected != is_control
        importer.send_signal(signal.SIGCONT)
        error = importer.communicate('{"key": "new", "value": ""}\n', timeout=60)[1]
    finally:
        importer.kill()
    actual = "conflict" if "the import was suspended" in error else " ".join(error.split())
    finish(importer.returncode == 0, f"expected a complete import, actual {actual}")
