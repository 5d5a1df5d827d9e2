"""The stores confirm a member while both other members are down, so members can be started one after another."""

from support import Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "old", check=True)
    for name in ("pa", "pb", "pc"):
        cluster[name].stop_process()
    first = cluster["pa"].start_process()
    is_ready = wait_until(lambda: first.fetch_readiness()[0] == 200, 20)
    if is_ready:
        cluster["pb"].start_process().wait_until_ready()
        cluster.run_command("put", "key", "new", "--timeout", "30s", check=True)
    report_result(not is_ready, "a ready member", first.fetch_readiness())
