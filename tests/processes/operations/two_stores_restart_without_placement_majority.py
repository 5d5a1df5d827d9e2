"""Without a placement majority a get works while all three replicas run, also after two have restarted.

--control restarts only one.
"""

import time

from support import IS_CONTROL, Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    time.sleep(2)
    stores = [cluster["a1"]] if IS_CONTROL else [cluster["a1"], cluster["b1"]]
    for node in (cluster["pb"], cluster["pc"], *stores):
        node.stop_process()
    for store in stores:
        store.start_process()
    has_value = wait_until(lambda: cluster.get_value("key", "--timeout", "2s") == "value", 8)
report_result(not has_value, "the value", "the value" if has_value else "only errors for 8 s")
