"""A restore has a feed that existed at its timestamp, although the log wrote that segment only after
the feed's drop."""

import time

from harness import finish
from support import URL, BackupCluster, Bucket

bucket = Bucket()
with BackupCluster() as cluster:
    client = cluster.connect_client()
    client.create_feed("billing")
    cluster.run_backup("--continuous")
    bucket.intercept = lambda request: (403, {}, b"")
    commit_ts = client.put("charge/1", "100")
    time.sleep(7)
    client.drop_feed("billing")
    bucket.intercept = lambda request: None
    cluster.run_backup()
    summary, errors = cluster.try_command("restore", URL, "--at", commit_ts, "--dry-run")
finish(
    summary["feeds"] == {"billing": "restored"} and "warning" not in errors,
    f"expected the feed and no warning; actual {summary['feeds']}, {errors!r}",
)
