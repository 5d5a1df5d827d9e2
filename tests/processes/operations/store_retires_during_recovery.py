"""`recover --restored` stops no store if the only old one retires and rejoins after the survey."""

from support import BlockedCommand, Cluster, report_result, wait_until

with Cluster() as cluster:
    store = cluster["a1"]
    cluster.run_command("put", "key", "old", check=True)
    store.copy_data()
    cluster.run_command("put", "key", "new", check=True)
    # A store's start certifies its stamp, so the members then know that its copy is old.
    store.stop_process()
    store.start_process().wait_until_ready()
    store.restore_data()
    # The store waits for as long as its region has no majority without it.
    cluster.set_partitions((["b1"], ["c1"]))
    store.start_process()
    wait_until(lambda: "old" in store.fetch_readiness()[1], 30, "the refusal of the disk")
    command = BlockedCommand(cluster, "recover", "--restored", "--yes", "--timeout", "20s")
    command.wait_for_blocked_output()
    cluster.set_partitions()
    store.wait_until_ready()
    command.unblock_output()
    error = command.wait_for_error()
    value = cluster.get_value("key")
    report_result(
        value != "new" or "nothing has changed" not in str(error),
        "a refusal, and the value 'new'",
        f"{error!r}, and {value!r}",
    )
