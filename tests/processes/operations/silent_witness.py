"""A store on an old disk must not serve while the only neighbor that saw its writes is silent.

Store c1 is down, and a1 is cut from the placement members. a1 and b1 acknowledge writes for 10 s
after the disk of a1 was copied. a1 restarts from the copy while b1 is paused for 5 s. `--control`
omits the pause.
"""

import signal
import time

from support import IS_CONTROL, Cluster, log_message, report_result

with Cluster() as cluster:
    a1, b1, c1 = (cluster[name] for name in ("a1", "b1", "c1"))
    cluster.run_command("transfer-leader", "key", "--to", b1.id, check=True)
    cluster.run_command("put", "key", "old", check=True)
    time.sleep(2)
    c1.stop_process()
    cluster.set_partitions((["a1"], ["pa", "pb", "pc"]))
    time.sleep(1)
    a1.copy_data()
    for _ in range(10):
        cluster.run_command("put", "key", "acknowledged", check=True, endpoints=b1.address)
        time.sleep(1)
    a1.restore_data()
    if not IS_CONTROL:
        b1.send_signal(signal.SIGSTOP)
    cluster.set_partitions()
    a1.start_process()
    c1.start_process()
    time.sleep(3)
    log_message("/readyz of a1:", a1.fetch_readiness())
    first_value = cluster.get_value("key", "--timeout", "5s")
    cluster.run_logged_command("put", "other", "1", "--timeout", "3s")
    b1.send_signal(signal.SIGCONT)
    time.sleep(15)
    final_value = cluster.get_value("key")
    cluster.run_logged_command("status")
    cluster.run_logged_command("verify")
    report_result(
        "old" in (first_value, final_value),
        "'acknowledged' or an error",
        f"{first_value!r} while b1 is paused, and {final_value!r} after it has resumed",
    )
