"""An export, a replay, an initial scan, a backup and a verification leave a working set in the block cache.

Each reads 120 MB, and the cache has about 25 MB. The measure is the number of file bytes that one pass of
short scans reads afterwards. --control runs `status` instead of each.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

from harness import BINARY, Cluster, finish, wait_until
from torpor import Client

GROUP_COUNT, ARCHIVE_TXN_COUNT, MAX_EVICTED_FRACTION = 400, 600, 0.25
WORKING_SET_BYTES = GROUP_COUNT * 10 * 1000
# An idle store keeps a log of up to 1 MiB, and does not flush for it.
MAX_BUFFER_BYTES = 2 << 20


def count_read_bytes(stores):
    """Counts read calls on files and pipes. Sockets use recv, which this counter omits."""
    return sum(int(Path(f"/proc/{store['pid']}/io").read_text().split()[1]) for store in stores)


def is_settled(store):
    """A flush or a compaction replaces the working set's files, and reads files itself."""
    with urlopen(f"http://{store['http_address']}/metrics") as response:
        lines = response.read().decode().splitlines()
    gauges = dict(line.rsplit(" ", 1) for line in lines if line.startswith("torpor_engine_"))
    return (
        float(gauges["torpor_engine_buffer_bytes"]) < MAX_BUFFER_BYTES
        and float(gauges["torpor_engine_running_compactions"]) == 0
        and float(gauges["torpor_engine_pending_compaction_bytes"]) == 0
    )


def wait_until_settled(stores):
    """Requires several samples, because the gauges are not read together."""

    def is_still_settled():
        time.sleep(0.3)
        return all(map(is_settled, stores))

    assert wait_until(lambda: all(is_still_settled() for _ in range(10)), 180), "a store is busy"


def measure_working_set(client, stores):
    initial_bytes = count_read_bytes(stores)
    for group in range(GROUP_COUNT):
        assert len(list(client.scan(f"active/{group:04d}/"))) == 10
    return count_read_bytes(stores) - initial_bytes


def commit_rows(client, prefix, row_count):
    rows = {f"{prefix}/{row}": os.urandom(500).hex() for row in range(row_count)}
    return client.commit(rows).commit_ts


with Cluster(regions=1, options=["--memory", "256MB", "--workers", "1"]) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], zone="zone-a", timeout=60)
    stores = cluster.list_nodes("store")
    cluster.run_command("split", "archive/")
    start_ts = max(commit_rows(client, f"active/{it:04d}", 10) for it in range(GROUP_COUNT))
    with ThreadPoolExecutor(4) as pool:
        prefixes = (f"archive/{index:04d}" for index in range(ARCHIVE_TXN_COUNT))
        end_ts = max(pool.map(lambda prefix: commit_rows(client, prefix, 200), prefixes))
    wait_until_settled(stores)
    cold_bytes = measure_working_set(client, stores)
    assert cold_bytes > WORKING_SET_BYTES / 2, (
        f"the cold working set has read only {cold_bytes} bytes"
    )
    archive = ["--prefix", "archive/"]
    read_bytes = {}
    for name, arguments in {
        "export": ["export", *archive],
        "replay": ["feed", *archive, "--from", start_ts, "--until", end_ts],
        "initial scan": ["feed", *archive, "--initial-scan", "--from", end_ts, "--until", end_ts],
        "backup": ["backup", cluster.directory / "backup"],
        "verify": ["verify"],
    }.items():
        warm_bytes = min(measure_working_set(client, stores) for _ in range(2))
        assert warm_bytes < WORKING_SET_BYTES / 10, (
            f"the warm working set has read {warm_bytes} bytes"
        )
        command = ["status"] if "--control" in sys.argv else map(str, arguments)
        subprocess.run(
            [BINARY, *command, "--zone", "zone-a"],
            env=cluster.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            check=True,
        )
        read_bytes[name] = measure_working_set(client, stores)
max_bytes = int(MAX_EVICTED_FRACTION * WORKING_SET_BYTES)
finish(
    max(read_bytes.values()) <= max_bytes, f"expected: at most {max_bytes}; actual: {read_bytes}"
)
