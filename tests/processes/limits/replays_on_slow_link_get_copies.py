"""Feeds of one client that replay over its slow link get each change about once."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Client, Cluster, finish, limit_client_link, pb

FEED_COUNT, VALUE_COUNT, VALUE_BYTES = 20, 12, 100_000
LINK_RATE = "1gbit" if IS_CONTROL else "30mbit"


def count_link_bytes():
    output = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"])
    return next(qdisc["bytes"] for qdisc in json.loads(output) if qdisc["kind"] == "tbf")


with Cluster() as cluster, ThreadPoolExecutor(FEED_COUNT) as pool:
    stub = cluster.create_stub()
    start_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    for index in range(VALUE_COUNT):
        request = pb.PutRequest(key=b"key/%d" % index, value=os.urandom(VALUE_BYTES))
        end_ts = stub.Put(request, timeout=30).commit_ts
    time.sleep(3)
    limit_client_link(cluster, LINK_RATE)
    client = Client(cluster.endpoints, timeout=60)

    def count_transactions(_):
        with client.subscribe(["key/"], after=start_ts, until_ts=end_ts) as feed:
            return sum(len(batch.transactions) for batch in feed)

    assert set(pool.map(count_transactions, range(FEED_COUNT))) == {VALUE_COUNT}
    copy_count = round(count_link_bytes() / (FEED_COUNT * VALUE_COUNT * VALUE_BYTES), 2)
    finish(copy_count >= 1.5, "fewer than 1.5 copies of each change", copy_count)
