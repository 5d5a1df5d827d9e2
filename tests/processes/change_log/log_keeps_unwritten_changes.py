"""`--keep-history` changes the hold of a running log, and the stop of a stalled log keeps holding the
changes that the log has not written."""

from harness import finish
from support import STORE_PORTS, URL, BackupCluster, Bucket


def list_hold_hours():
    return [int(feed["max_hold_ms"]) // 3_600_000 for feed in cluster.list_feeds()]


bucket = Bucket()
with BackupCluster() as cluster:
    cluster.run_backup("--continuous", "--keep-history", "2h")
    hold_hours = []
    for options in (["--keep-history", "5h"], [], ["--keep-history", "3h"]):
        cluster.run_backup(*options)
        hold_hours.append(list_hold_hours())

    # Only the command below uses that port.
    bucket.intercept = lambda request: request.port != STORE_PORTS[0] and (403, {}, b"")
    endpoint = f"http://127.0.0.1:{STORE_PORTS[0]}"
    _, errors = cluster.try_command("backup", URL, "--stop", AWS_ENDPOINT_URL=endpoint)
    hold_hours.append(list_hold_hours())
expected = [[5], [5], [3], [3]]
finish(
    hold_hours == expected and "stalled" in errors,
    f"expected holds of {expected} hours, and a warning; actual {hold_hours}, {errors!r}",
)
