"""Before the finalization, a restore to a time at which the change log was behind is refused.

The backup has no record of a feed that existed only in that time. Two flags restore that timestamp anyway.
"""

import time

from harness import finish
from support import URL, Bucket, UnfinalizedCluster

bucket = Bucket()
with UnfinalizedCluster() as cluster:
    client = cluster.connect_client()
    cluster.drop_feeds()
    cluster.run_backup("--continuous")
    bucket.intercept = lambda request: (403, {}, b"")
    client.create_feed("billing")
    commit_ts = client.put("charge/1", "100")
    time.sleep(7)
    client.drop_feed("billing")
    bucket.intercept = lambda request: None
    cluster.run_backup()
    restore = ("restore", URL, "--at", commit_ts, "--dry-run")
    summary, errors = cluster.try_command(*restore)
    if summary is None:
        assert "was behind" in errors, errors
        cluster.run_command(*restore, "--rows-only")
        estimate, warnings = cluster.try_command(*restore, "--accept-uncertain-feeds")
        assert estimate and "warning: the backup has only earlier" in warnings, warnings
finish(
    summary is None or "billing" in summary["feeds"],
    f"expected: a refusal, or the feed; actual: {summary}",
)
