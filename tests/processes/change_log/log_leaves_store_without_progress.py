"""Another store continues a log whose writer gets no response from the bucket, or is cut from the other
stores, although that writer still reaches the placement service."""

import time

from harness import finish
from support import BackupCluster, Bucket

# A request to the bucket times out after 120 s.
TIMEOUT_S = 90


def is_log_continued():
    return cluster.wait_for_backup_of(client.put("shipment/1", "loaded"), TIMEOUT_S)


bucket = Bucket()
with BackupCluster() as cluster:
    cluster.restart_stores()
    client = cluster.connect_client()
    cluster.run_backup("--continuous")
    failed_port = bucket.find_writer_port()
    bucket.intercept = lambda it: time.sleep(600 * (it.port == failed_port and it.command == "PUT"))
    results = [is_log_continued()]
    cluster.cut_store(bucket.find_writer_port())
    results.append(is_log_continued())
finish(all(results), f"expected a takeover after both faults; actual {results}")
