"""A disk copy from just before a store's last write must be detected.

Store c1 is down. The disk of a1 is copied, a1 and b1 acknowledge a write, and both crash. a1
restarts from the copy, and elects a leader with c1 while b1 is still down. `--control` waits 4 s
before the crash.
"""

import time

from support import IS_CONTROL, Cluster, log_message, report_result

with Cluster() as cluster:
    a1, b1, c1 = (cluster[name] for name in ("a1", "b1", "c1"))
    cluster.run_command("transfer-leader", "key", "--to", b1.id, check=True)
    cluster.run_command("put", "key", "old", check=True)
    time.sleep(2)
    c1.stop_process()
    time.sleep(2.3)
    a1.copy_data()
    cluster.run_command("put", "key", "acknowledged", check=True, endpoints=b1.address)
    time.sleep(4 if IS_CONTROL else 0)
    a1.stop_process()
    b1.stop_process()
    a1.restore_data()
    a1.start_process()
    c1.start_process()
    time.sleep(5)
    log_message("/readyz of a1:", a1.fetch_readiness())
    first_value = cluster.get_value("key", "--timeout", "3s")
    log_message("value while b1 is down:", first_value)
    cluster.run_logged_command("put", "other", "1", "--timeout", "3s")
    b1.start_process()
    time.sleep(12)
    final_value = cluster.get_value("key")
    cluster.run_logged_command("status")
    cluster.run_logged_command("verify")
    report_result(
        "old" in (first_value, final_value),
        "'acknowledged' or an error",
        f"{first_value!r} while b1 is down, and {final_value!r} after its return",
    )
