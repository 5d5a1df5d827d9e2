#!/usr/bin/env python3
"""An interrupted `recover --lost --yes` never prints its gap, and its repetition says that nothing is lost.

The first run gets SIGINT 0.6 s after its start. `--control` lets it finish.
"""

import signal
import subprocess
import time

from support import IS_CONTROL, Cluster, log_message, report_result

with Cluster() as cluster:
    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.run_command("put", "key", "old", check=True)
    for name in ("a2", "b2"):
        cluster.add_node(name, "store", name[0]).start_process().wait_until_ready()
    cluster["c1"].stop_process(signal.SIGTERM)
    cluster.run_command("put", "key", "acknowledged", check=True)
    for name in ("a1", "b1"):
        cluster[name].delete_data()
    cluster["c1"].start_process()
    time.sleep(17)
    arguments = ("recover", "--lost", f"{cluster['a1'].id},{cluster['b1'].id}", "--yes")
    first_run = cluster.start_command(*arguments, stdout=subprocess.PIPE)
    if not IS_CONTROL:
        time.sleep(0.6)
        first_run.send_signal(signal.SIGINT)
    first_output = first_run.communicate()[0]
    log_message("first run:", first_output.strip())
    second_output = cluster.run_logged_command(*arguments).stdout
    value = cluster.get_value("key")
    report_result(
        value != "acknowledged" and "--accept-gap" not in first_output + second_output,
        "one of the two runs prints the gap's ID",
        f"the value is {value!r}, the first run prints {'a' if '--accept-gap' in first_output else 'no'} gap, "
        f"and the second prints {second_output.strip()!r}",
    )
