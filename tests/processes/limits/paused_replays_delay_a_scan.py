"""An initial scan and a replay finish promptly beside fifty paused replays that began together.

With --control, no replay is paused.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import format_key
from support import IS_CONTROL, Cluster, finish, pb

REGION_COUNT = 20

with Cluster(regions=REGION_COUNT) as cluster, ThreadPoolExecutor(32) as pool:
    stub = cluster.create_stub()
    rows = {format_key(it % REGION_COUNT, it).encode(): os.urandom(3000) for it in range(8000)}
    puts = (pb.PutRequest(key=key, value=value) for key, value in rows.items())
    timestamps = [response.commit_ts for response in pool.map(stub.Put, puts)]
    replay = pb.FeedRequest(from_ts=min(timestamps) - 1, until_ts=max(timestamps))
    time.sleep(3.5)
    paused_calls = [cluster.create_stub().Feed(replay) for _ in range(0 if IS_CONTROL else 50)]
    time.sleep(3)

    start_time, scanned_rows = time.time(), {}
    for response in stub.Feed(pb.FeedRequest(initial_scan=True), timeout=60):
        scanned_rows |= {it.row.key: it.row.value for it in response.events if it.HasField("row")}
        if any(event.scan_progress.complete for event in response.events):
            break
    scan_s, start_time = time.time() - start_time, time.time()
    events = [event for response in stub.Feed(replay, timeout=60) for event in response.events]
    replay_s = time.time() - start_time
    assert scanned_rows == rows, "the scan has other rows"
    changes = [(it.key, it.value) for event in events for it in event.txn.changes]
    assert sorted(changes) == sorted(rows.items()), "the replay has other changes"
    finish(
        max(scan_s, replay_s) > 4,
        "a scan and a replay of 24 MB in under 4 s each",
        f"{scan_s:.1f} s and {replay_s:.1f} s, with {max(cluster.list_store_memory_mib())} MiB",
    )
