"""The subscriptions of many consumers to the same idle regions take little of a store's memory."""

import subprocess
import time

from support import BINARY, Cluster, finish

REGION_COUNT, CONSUMER_COUNT = 50_000, 40
# An entry of 80 bytes for each region and consumer would take 152 MiB.
MAX_GROWTH_MIB = 75

with Cluster(regions=REGION_COUNT, memory="512MB") as cluster:
    initial_mib, consumers = cluster.list_store_memory_mib("VmRSS"), []

    def measure_growth_mib():
        current_mib = cluster.list_store_memory_mib("VmRSS")
        return max(
            current - initial for current, initial in zip(current_mib, initial_mib, strict=True)
        )

    try:
        for _ in range(CONSUMER_COUNT):
            command = [BINARY, "feed", "--json", "--zone", "zone-a", "--timeout", "60s"]
            consumers.append(subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE))
            assert b"resolved" in consumers[-1].stdout.readline()
        # The allocator returns its free pages after about 10 s.
        deadline = time.monotonic() + 15
        while (growth_mib := measure_growth_mib()) > MAX_GROWTH_MIB and time.monotonic() < deadline:
            time.sleep(0.2)
    finally:
        for consumer in consumers:
            consumer.kill()
finish(
    growth_mib > MAX_GROWTH_MIB, f"a growth of at most {MAX_GROWTH_MIB} MiB", f"{growth_mib} MiB"
)
