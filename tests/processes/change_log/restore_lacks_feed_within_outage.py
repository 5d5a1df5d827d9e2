"""A restore has a feed that was both created and dropped while the change log was behind. That is an
open bug, but a missing warning is an unexpected failure."""

import time

from harness import finish
from support import URL, BackupCluster, Bucket

bucket = Bucket()
with BackupCluster() as cluster:
    client = cluster.connect_client()
    cluster.run_backup("--continuous")
    bucket.intercept = lambda request: (403, {}, b"")
    client.create_feed("billing")
    commit_ts = client.put("charge/1", "100")
    time.sleep(7)
    client.drop_feed("billing")
    bucket.intercept = lambda request: None
    cluster.run_backup()
    summary, errors = cluster.try_command("restore", URL, "--at", commit_ts, "--dry-run")
    assert "billing" in summary["feeds"] or "was behind" in errors, f"no warning in {errors!r}"
finish("billing" in summary["feeds"], f"expected: the feed billing; actual {summary['feeds']}")
