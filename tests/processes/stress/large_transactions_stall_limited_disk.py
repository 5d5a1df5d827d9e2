"""Promise: an overloaded store keeps the feed fresh, and an idle region sends no messages.

Trigger: 32 callers commit transactions of 8 MB to 20 of 1,000 regions. Each store's disk writes 125
MB a second, like an entry-level cloud volume. There is no fault. `--control` gives the disks 2,500
MB a second.
"""

import os
import random
import uuid

from harness import Cluster, format_key, wait_until
from support import (
    IS_CONTROL,
    IS_SHORT,
    CoreLayout,
    LagMonitor,
    Timeline,
    choose_size,
    finish_short_form,
    finish_with_lag,
    limit_disks,
    run_clients,
    wait_for_lag_peak,
)

VALUE_BYTES = 1_000_000
RANDOM_BYTES = os.urandom(2 * VALUE_BYTES)
MAX_COMMIT_COUNT = choose_size(150, 20)


def commit_large_transaction(client):
    prefix = format_key(random.randrange(20), uuid.uuid4().hex)
    offsets = random.sample(range(VALUE_BYTES), 8)
    writes = {f"{prefix}/{it}": RANDOM_BYTES[it : it + VALUE_BYTES] for it in offsets}
    client.commit(writes, origin="large")


layout = CoreLayout()
with (
    limit_disks(2500 if IS_CONTROL else 125),
    Cluster(3, 1000, ["--workers", "1", "--memory", "1GB"]) as cluster,
):
    layout.pin_cluster(cluster)
    with (
        # Printing the values would saturate the consumer's core.
        LagMonitor(cluster, layout.feed_cores, "--skip-origin", "large") as monitor,
        Timeline(cluster, monitor) as timeline,
    ):
        with run_clients(
            cluster, layout.load_cores, choose_size(32, 4), commit_large_transaction
        ) as outcome_counts:

            def is_finished():
                return outcome_counts["served"] >= MAX_COMMIT_COUNT

            if IS_SHORT:
                assert wait_until(is_finished, 120), outcome_counts
            else:
                wait_for_lag_peak(monitor, 60, is_finished)
        if IS_SHORT:
            finish_short_form(cluster, monitor, timeline)
        finish_with_lag(
            monitor.get_max_lag_s(),
            f", with {timeline.totals['elections']} elections and {outcome_counts['served']} commits",
        )
