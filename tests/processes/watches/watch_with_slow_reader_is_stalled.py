"""A watch says `stalled` before it delivers a change that has waited for its reader, and `synced` after the last one.

Trigger: the reader takes the first of 5 changes, and pauses for 8 s. With `--control`, it does not pause.
"""

import sys
import time

from harness import Cluster, finish
from torpor import Client

IS_CONTROL = "--control" in sys.argv

with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    client, is_stalled, marks = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60), False, []
    client.put("shipment/17", "created")
    with client.watch(["shipment/17"]) as watch:
        next(it for it in watch if it.kind == "synced")
        last_ts = [client.put("shipment/17", str(index)) for index in range(5)][-1]
        time.sleep(1)
        for event in watch:
            if event.kind != "txn":
                is_stalled = event.kind != "synced"
                continue
            marks.append(is_stalled)
            if event.transaction.commit_ts == last_ts:
                break
            if len(marks) == 1 and not IS_CONTROL:
                time.sleep(8)
        synced_ts = (
            next(it for it in watch if it.kind == "synced").synced_ts if is_stalled else last_ts
        )
finish(
    marks[1:] == [not IS_CONTROL] * 4 and synced_ts >= last_ts,
    f"expected: stalled is {not IS_CONTROL} after the first change; actual: {marks}",
)
