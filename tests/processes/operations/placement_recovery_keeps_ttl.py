"""After `recover --placement` without a survivor, a key expires neither early nor after its whole TTL again.

Trigger: all three members are lost shortly before one key's deadline. With `--control`, one survives.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

TTL_S = 25
AGE_AT_LOSS_S = 22
# The key has 3 s left, and the stores' record can be 3 s old.
MAX_DELAY_S = 20

with Cluster() as cluster:
    cluster.run_command("put", "due", "value", "--ttl", f"{TTL_S}s", check=True)
    cluster.run_command("put", "later", "value", "--ttl", "1h", check=True)
    time.sleep(AGE_AT_LOSS_S)
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    lost_members = members[:2] if IS_CONTROL else members
    for member in lost_members:
        member.delete_data()
    for member in lost_members:
        member.start_process()
    addresses = ",".join(member.address for member in members)
    cluster.run_logged_command(
        "recover", "--placement", addresses, "--yes", "--timeout", "60s", check=True
    )
    cluster.run_command("put", "other", "value", "--timeout", "60s", check=True)
    wait_until(lambda: cluster.get_value("due") is None, MAX_DELAY_S)
    values = [cluster.get_value(key) for key in ("due", "later")]
    report_result(
        values != [None, "value"],
        f"[None, 'value'] within {MAX_DELAY_S} s of the recovery",
        f"{values}",
    )
