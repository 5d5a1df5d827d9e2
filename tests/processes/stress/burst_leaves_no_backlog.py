"""Promise: an overload ends with its cause, and meanwhile a light client is served.

Trigger: 360 clients send the Remora mix at half the capacity, and ten times as much for 8 s.
"""

from harness import finish, wait_until
from overload_cluster import (
    LightClient,
    Load,
    average_samples,
    find_recovery_s,
    format_seconds,
    run_cluster,
)

WORKLOAD = 'burst = { period = "22s", duration = "8s", factor = 10 }'
RATE, MAX_RECOVERY_S = 8_000, 3

with (
    run_cluster() as cluster,
    LightClient(cluster) as light_client,
    Load(cluster, WORKLOAD, "--rate", RATE, "--duration", "170s", timeout_s=10) as load,
):
    wait_until(lambda: len(load.samples) >= 14, 40)
    light_client.start_measurement()
    wait_until(lambda: len(load.samples) >= 35, 60)
    light_error_count, description = light_client.finish_measurement()
burst = average_samples(load.samples[18:22])
recovery_s = find_recovery_s(load.samples[22:35], load.samples[21].time, RATE)
finish(
    recovery_s is not None and recovery_s <= MAX_RECOVERY_S and light_error_count == 0,
    f"expected: a recovery within {MAX_RECOVERY_S} s, and no error of the light client; actual:"
    f" {format_seconds(recovery_s)}, and {description}; {burst.get_goodput():.0f} a second in the burst",
)
