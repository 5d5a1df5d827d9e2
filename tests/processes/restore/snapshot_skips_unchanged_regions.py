"""After a change of 1% of the regions, a snapshot uploads at most 3%, and wakes no unchanged region."""

import os
import time
import urllib.request

from harness import finish, format_key, wait_until
from support import URL, BackupCluster, BlankNodes, hash_export, start_minio

# Regions of 200 KB. Those under 128 KiB share a chunk with their neighbors.
REGION_COUNT, ROW_COUNT, MAX_UPLOADED_FRACTION = 300, 60_000, 0.03
# The changed regions and the keys around them, on three replicas.
MAX_WAKEUP_COUNT = 3 * 2 * REGION_COUNT // 100


def sum_metric(name):
    addresses = (node["http_address"] for node in source.list_nodes("store"))
    pages = (urllib.request.urlopen(f"http://{it}/metrics").read().decode() for it in addresses)
    lines = (line for page in pages for line in page.splitlines() if line.startswith(name))
    return sum(float(line.split()[-1]) for line in lines)


def import_rows(indexes):
    keys = (format_key(index * REGION_COUNT // ROW_COUNT, index) for index in indexes)
    rows = "".join(f"{key},{os.urandom(500).hex()}\n" for key in keys)
    source.run_command("import", "-", "--timeout", "60s", stdin=f"key,value\n{rows}")


def measure_backup():
    """Returns the bytes of the written files outside the log, and the count of wake-ups."""
    assert wait_until(lambda: sum_metric("torpor_awake_replicas") <= 9, 120), "regions stay awake"
    start_time, initial_count = time.time(), sum_metric("torpor_wakeups_total")
    source.run_backup("--continuous", "--snapshot")
    files = (it for it in bucket_directory.rglob("*") if "/log-" not in str(it) and it.is_file())
    byte_count = sum(it.st_size for it in map(os.stat, files) if it.st_mtime >= start_time)
    return byte_count, sum_metric("torpor_wakeups_total") - initial_count


with start_minio() as bucket_directory:
    source = BackupCluster()
    source.regions = REGION_COUNT
    with source:
        import_rows(range(ROW_COUNT))
        full_bytes, _ = measure_backup()
        import_rows([it for it in range(ROW_COUNT) if it * REGION_COUNT // ROW_COUNT % 100 == 7])
        added_bytes, wakeup_count = measure_backup()
        expected_export = hash_export(source, "--at", source.run_backup("--stop")["ts"])
        pruned = source.run_command("backup", "prune", URL, "--keep", "0s")[0]
        assert pruned["snapshots"] == 1 and pruned["deleted_files"] >= 3, pruned
    with BlankNodes() as target:
        target.start_stores()
        target.run_restore(URL)
        target.check_replicas(expected_export)
fraction = added_bytes / full_bytes
finish(
    fraction <= MAX_UPLOADED_FRACTION and wakeup_count <= MAX_WAKEUP_COUNT,
    f"expected: at most {MAX_UPLOADED_FRACTION:.0%} and {MAX_WAKEUP_COUNT} wake-ups; "
    f"actual: {fraction:.1%} and {wakeup_count:.0f}",
)
