"""With 180 ms between zones, a seek succeeds at every store while a consumer acknowledges.

No fault. --control uses 10 ms.
"""

import os
import subprocess
import sys
import time

from harness import finish
from support import IS_CONTROL, Cluster

ROUND_TRIP_S = 0.01 if IS_CONTROL else float(os.environ.get("ROUND_TRIP_S", 0.18))
CONSUMER = """
client.create_feed(name)
with client.consume_feed(name) as feed:
    for batch in feed:
        feed.acknowledge()
        print(flush=True)
"""
OPERATION = os.environ.get("OPERATION", "client.seek_feed(name, after=client.put('a', '1'))")


def start_program(source, store, name):
    source = f"import torpor\nclient, name = torpor.Client({store.address!r}), {name!r}\n{source}"
    return subprocess.Popen(
        [sys.executable, "-c", source], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


with Cluster() as cluster:
    cluster.set_links(ROUND_TRIP_S)
    time.sleep(3)
    leader_zone, errors = (
        next(it["zone"] for it in cluster.get_status()["placement"] if it["leader"]),
        [],
    )
    for store in cluster.stores:
        consumer = start_program(
            CONSUMER, next(it for it in cluster.stores if it.zone == leader_zone), store.name
        )
        try:
            assert consumer.stdout.readline(), consumer.stderr.read()
            start_time = time.time()
            error = start_program(OPERATION, store, store.name).communicate()[1].splitlines()[-1:]
        finally:
            consumer.kill()
        errors += error
        print(
            f"zone {store.zone}, leader in {leader_zone}: {error or 'success'} after {time.time() - start_time:.1f} s"
        )
finish(not errors, f"expected 3 successful requests; actual {len(errors)} failed: {errors[:1]}")
