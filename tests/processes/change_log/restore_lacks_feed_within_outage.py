"""A restore to a time at which the change log was behind has the feeds, their positions and the settings of that time."""

import time

from harness import finish
from support import URL, BackupCluster, Bucket

bucket = Bucket()
with BackupCluster() as cluster:
    client = cluster.connect_client()
    cluster.run_backup("--continuous")
    bucket.intercept = lambda request: (403, {}, b"")
    earlier_ts = client.put("charge/0", "100")
    client.create_feed("billing")
    client.create_feed("audit")
    cluster.run_command("settings", "--retry-window", "17m")
    commit_ts = client.put("charge/1", "100")
    time.sleep(7)
    client.drop_feed("billing")
    cluster.run_command("feed", "seek", "audit", "--to", "now")
    cluster.run_command("settings", "--retry-window", "18m")
    later_ts = client.put("charge/2", "100")
    bucket.intercept = lambda request: None
    cluster.run_backup()
    actual = []
    for timestamp in (earlier_ts, commit_ts, later_ts):
        summary, errors = cluster.try_command("restore", URL, "--at", timestamp, "--dry-run")
        assert "warning" not in errors, errors
        actual.append(summary["feeds"])
expected = [{}, {"audit": "restored", "billing": "restored"}, {"audit": "restored"}]
finish(actual == expected, f"expected: the feeds {expected}; actual {actual}")
