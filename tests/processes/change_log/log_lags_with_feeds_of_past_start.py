"""A change log writes a segment about every 2 s, also beside feeds that start in the past and have no consumer yet.

Trigger: 60 such feeds, and a round trip of 100 ms between nodes. With `--control`, the feeds start at their creation.
"""

import sys
import tempfile
import time

import delay_proxy
from harness import finish
from support import BackupCluster, Bucket

FEED_COUNT, DURATION_S, MAX_LAG_S = 60, 15, 9

bucket = Bucket()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with BackupCluster("--config", config.name) as cluster:
        client = cluster.connect_client()
        start_ts = None if "--control" in sys.argv else client.put("charge", "1")
        for index in range(FEED_COUNT):
            client.create_feed(f"feed-{index}", after=start_ts)
        cluster.run_backup("--continuous")
        delay_proxy.round_trips_s["peer"] = 0.1
        time.sleep(8)
        lags_s, segment_count = [], len(bucket.list_segments())
        for _ in range(DURATION_S):
            time.sleep(1)
            lags_s.append(time.time() - (cluster.read_restorable_ts() >> 18) / 1000)
        segment_count = len(bucket.list_segments()) - segment_count
finish(
    max(lags_s) <= MAX_LAG_S,
    f"expected: a lag of at most {MAX_LAG_S} s; actual: {max(lags_s):.1f} s, {segment_count} segments",
)
