"""A store with --memory 256MB stays within it while hundreds of feeds cover 18,000 awake regions.

With --control, there is one feed.
"""

import subprocess
import time

from support import BINARY, IS_CONTROL, MIB, Cluster, finish

MAX_STORE_MIB = 256_000_000 // MIB
REGION_COUNT, CONSUMER_COUNT = 18_000, 200

with Cluster(regions=REGION_COUNT, config='[tuning]\nhibernation_delay = "60s"') as cluster:
    # The preload writes to every region.
    arguments = ("bench", "--preload", "18MB", "--rate", 1, "--duration", "1s")
    print(cluster.run_command(*arguments, timeout_s=200).stderr)
    print(f"before the feeds: {cluster.list_store_memory_mib()} MiB")
    command = [BINARY, "feed", "--zone", "zone-a", "--timeout", "60s"]
    for _ in range(1 if IS_CONTROL else CONSUMER_COUNT):
        cluster.children.append(
            subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL)
        )
    time.sleep(12)
    peaks_mib = cluster.list_store_memory_mib()
    has_failed = not all(0 < peak_mib <= MAX_STORE_MIB for peak_mib in peaks_mib)
    finish(has_failed, f"at most {MAX_STORE_MIB} MiB", f"{peaks_mib} MiB")
