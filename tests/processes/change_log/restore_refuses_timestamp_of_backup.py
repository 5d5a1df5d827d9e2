"""`restore --until` restores the newest timestamp that the backup has, up to that one.

Trigger: before the finalization, the log is over 5 s behind at that timestamp. With --control, it is current.
"""

import sys
import time

from harness import finish
from support import URL, Bucket, UnfinalizedCluster

bucket = Bucket()
with UnfinalizedCluster() as cluster:
    client = cluster.connect_client()
    cluster.drop_feeds()
    cluster.run_backup("--continuous")
    if "--control" not in sys.argv:
        bucket.intercept = lambda request: (403, {}, b"")
    commit_ts = client.put("charge/1", "100")
    time.sleep(7)
    bucket.intercept = lambda request: None
    cluster.run_backup()
    summary, errors = cluster.try_command("restore", URL, "--until", commit_ts, "--dry-run")
actual = int(summary["ts"]) if summary else " ".join(errors.split())
finish(actual == commit_ts, f"expected: the timestamp {commit_ts}; actual: {actual}")
