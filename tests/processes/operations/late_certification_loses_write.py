"""A leader's certification reaches the members after its follower has started from an old disk.

--control restarts the follower with its current disk.
"""

import signal
import subprocess
import time

from support import IS_CONTROL, Cluster, log_message, report_result, run_tool, wait_until

MEMBERS = ["pa", "pb", "pc"]

with Cluster() as cluster:
    cluster.run_command("put", "key", "old", check=True)
    time.sleep(3)
    leader_id = cluster.run_json_command("region", "key")[0]["leader"]
    stores = sorted(
        (cluster[name] for name in cluster.store_names), key=lambda it: it.id != leader_id
    )
    leader, follower, lagging = stores
    for store in (follower, lagging):
        run_tool("ip", "rule", "add", "iif", "lo", "to", store.host, "dport", 7400, "prohibit")
    partitions = [([leader.name], [lagging.name]), ([follower.name], [*MEMBERS, lagging.name])]

    # The append waits in the socket of the paused follower, until the leader has lost the members.
    follower.send_signal(signal.SIGSTOP)
    leader.send_signal(signal.SIGSTOP)
    lagging.send_signal(signal.SIGSTOP)
    run_tool("cp", "-a", follower.data_directory, f"{follower.data_directory}.copy")
    cluster.set_partitions(*partitions)
    leader.send_signal(signal.SIGCONT)
    put = subprocess.Popen(
        cluster.build_command(["put", "key", "new", "--timeout", "5s"], leader.address),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    cluster.client_processes.append(put)
    time.sleep(0.12)
    leader.send_signal(signal.SIGSTOP)
    cluster.set_partitions(*partitions, ([leader.name], MEMBERS))
    leader.send_signal(signal.SIGCONT)
    follower.send_signal(signal.SIGCONT)
    put.send_signal(signal.SIGSTOP)
    time.sleep(0.06)
    leader.send_signal(signal.SIGSTOP)

    follower.stop_process() if IS_CONTROL else follower.restore_snapshot()
    cluster.set_partitions(([leader.name], [*MEMBERS, follower.name, lagging.name]))
    lagging.send_signal(signal.SIGCONT)
    follower.start_process()
    is_serving = wait_until(lambda: follower.log_path.read_text().count("INFO serving") == 2, 4)
    log_message("the follower serves:", is_serving)
    time.sleep(0.1)
    follower.send_signal(signal.SIGSTOP)
    cluster.set_partitions(
        ([leader.name], [follower.name, lagging.name]), ([follower.name], MEMBERS)
    )
    # TCP retransmits the certification request while the leader is still paused.
    time.sleep(1)
    leader.send_signal(signal.SIGCONT)
    time.sleep(0.02)
    put.send_signal(signal.SIGCONT)
    log_message("put:", put.communicate()[0].strip()[:300], put.returncode)
    log_message(leader.log_path.read_text()[-400:], follower.log_path.read_text()[-400:])
    leader.stop_process()
    follower.stop_process()
    cluster.set_partitions()
    follower.start_process()
    for store in (follower, lagging):
        run_tool("ip", "rule", "del", "iif", "lo", "to", store.host, "dport", 7400, "prohibit")
    value = cluster.get_value("key", "--timeout", "5s")
    report_result(
        put.returncode == 0 and value == "old",
        "'new', or no acknowledgement",
        (put.returncode, value),
    )
