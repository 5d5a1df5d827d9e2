"""The successor of a placement member must detect a store's old disk.

Zone c is down. a1 and b1 acknowledge writes for 6 s after the disk of a1 was copied. Both stop.
Member pc returns, and member pa is replaced. Zone b is then down, while a1 starts on its copy and
c1 on its own disk. --control replaces no member.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:
    a1, b1, c1 = (cluster[name] for name in ("a1", "b1", "c1"))
    cluster.run_command("put", "key", "old", check=True)
    time.sleep(2)
    c1.stop_process()
    cluster["pc"].stop_process()
    time.sleep(1)
    a1.copy_data()
    for _ in range(6):
        cluster.run_command("put", "key", "acknowledged", check=True)
        time.sleep(1)
    a1.restore_data()
    b1.stop_process()
    cluster["pc"].start_process().wait_until_ready()
    if not IS_CONTROL:
        cluster.add_node(
            "new-a", "placement", "a", ["--replaces", cluster["pa"].id]
        ).start_process()
        wait_until(lambda: not cluster["pa"].is_running(), 20, "the exit of the replaced member")
    time.sleep(2)
    cluster["pb"].stop_process()
    a1.start_process()
    c1.start_process()
    time.sleep(4)
    log_message("/readyz of a1:", a1.fetch_readiness())
    first_value = cluster.get_value("key", "--timeout", "3s")
    cluster.run_logged_command("put", "other", "1", "--timeout", "3s")
    cluster["pb"].start_process()
    b1.start_process()
    time.sleep(12)
    final_values = [
        cluster.get_value("key", "--store", store.id, "--timeout", "3s")[:60] for store in (b1, c1)
    ]
    cluster.run_logged_command("status")
    cluster.run_logged_command("verify", "--timeout", "3s")
report_result(
    "old" in (first_value, *final_values),
    "'acknowledged' or an error",
    f"{first_value[:60]!r} before b1 starts, and {final_values} at b1 and c1 afterwards",
)
