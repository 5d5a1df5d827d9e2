"""A segment has every change that has arrived, also if the previous one took longer than the interval."""

import time

from harness import finish, wait_until
from support import BackupCluster, Bucket


def wait_for_segments(count):
    min_count = len(bucket.list_segments()) + count
    assert wait_until(lambda: len(bucket.list_segments()) >= min_count, 120), "the log has stalled"


bucket = Bucket()
with BackupCluster() as cluster:
    cluster.run_backup("--continuous")
    bucket.intercept = lambda request: time.sleep(1.1 * (request.command == "PUT"))
    wait_for_segments(3)
    commit_ts, segment_count = cluster.connect_client().put("shipment/1", "loaded"), 0
    while cluster.read_restorable_ts() < commit_ts and segment_count < 10:
        wait_for_segments(1)
        segment_count += 1
finish(segment_count < 10, f"expected a commit within 9 segments; actual {segment_count}")
