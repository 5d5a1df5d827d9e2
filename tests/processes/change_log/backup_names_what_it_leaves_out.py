"""A backup's first timestamp has its feeds and settings, a log names the feeds that it cannot restore,
and an application cannot put the key that a restore would leave out."""

import re

from harness import finish
from support import URL, BackupCluster, Bucket
from torpor import InvalidArgumentError

MARKER_KEY = b"\xff\xfftorpor/restore"

bucket, actual = Bucket(), {}
with BackupCluster() as cluster, BackupCluster("--base-port", "8400") as target:
    client = cluster.connect_client()
    settings = cluster.run_command("settings", "--history-retention", "2days")
    early_ts = client.put("charge/1", "100")
    client.create_feed("billing")
    try:
        client.put(MARKER_KEY, "1")
    except InvalidArgumentError:
        # As an earlier release has allowed it.
        client.put(MARKER_KEY, "1", origin="restore")
        actual["is key refused"] = True
    summary, errors = cluster.try_command("backup", URL, "--continuous", "--timeout", "60s")
    actual["is key named"] = bool(summary) and "reserved" in errors
    client.delete(MARKER_KEY)
    cluster.run_backup("--continuous")

    client.create_feed("audit", after=early_ts)
    actual["omitted"] = [cluster.run_backup(*it)["omitted_feeds"] for it in ([], ["--stop"])]

    first_ts = re.search(r"it has (\d+)", target.try_command("restore", URL, "--at", 1)[1])[1]
    actual["feeds"] = list(target.run_command("restore", URL, "--at", first_ts)[0]["feeds"])
    actual["has settings"] = target.run_command("settings") == settings
expected = {
    "is key refused": True,
    "is key named": True,
    "omitted": [["audit"], ["audit"]],
    "feeds": ["billing"],
    "has settings": True,
}
finish(actual == expected, f"expected {expected}; actual {actual}")
